package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.command.Command;
import dev.spillway.simulator.environment.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  private final LogCluster cluster = new LogCluster(3, 1);

  @Test
  void entriesCommitBetweenWritingTheStateAndTakingTheSnapshot() {
    List<String> syncedPaths = new ArrayList<>();
    cluster
        .disks
        .get(0)
        .setObserver(
            new SimulatedDisk.Observer() {
              @Override
              public void onSynced(String path, ByteBuffer bytes) {
                if (path.startsWith("raft")) {
                  syncedPaths.add(path);
                }
              }

              @Override
              public void onDeleted(String path) {}
            });

    cluster.append(200);

    List<Integer> stateIndexes =
        IntStream.range(1, syncedPaths.size() - 1)
            .filter(index -> syncedPaths.get(index).contains("snapshot-"))
            .boxed()
            .toList();
    assertThat(stateIndexes)
        .hasSizeGreaterThan(1)
        .allSatisfy(
            index -> assertThat(syncedPaths.get(index + 1)).isEqualTo(syncedPaths.get(index - 1)));
  }

  @Test
  void largeCommandsDoNotAccumulateInTheLog() {
    for (int index = 0; index < 40; index++) {
      Command write = new Command.PutValues(Map.of("key", index + "x".repeat(1 << 20)));
      assertThat(cluster.await(cluster.getAnyLog().submit(write))).isTrue();

      assertThat(cluster.disks.get(0).getUsedBytes()).isLessThan(10 << 20);
    }
  }

  @Test
  void resumesFromSnapshotsAndKeepsOneOfThem() throws IOException {
    cluster.append(200);
    cluster.cutAllPower();
    IntStream.range(0, 3).forEach(cluster::start);
    cluster.append(1);

    cluster.assertNothingLost();
    assertThat(cluster.disks.get(0).mount(cluster.processes.get(0), "raft").listFiles())
        .filteredOn(name -> name.startsWith("snapshot-"))
        .hasSize(1);
  }
}
