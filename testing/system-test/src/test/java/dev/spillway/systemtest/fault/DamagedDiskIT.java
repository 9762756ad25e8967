package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.ClusterProcess;
import dev.spillway.systemtest.ManualCluster;
import dev.spillway.systemtest.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that come back with an empty, old, torn or corrupt disk. */
class DamagedDiskIT {
  private interface Damage {
    void apply(Path dataDirectory) throws IOException;
  }

  @TempDir Path directory;
  private final Random random = new Random(1);

  /** Every original copy of the first results is destroyed, so they survive only by repair. */
  @Test
  void eachNodeInTurnRejoinsAndIsRepaired() throws Exception {
    try (FaultRun run = new FaultRun(directory, 3)) {
      run.start();
      ResultHistory history = new ResultHistory(run);
      history.assertSameOnEveryNode();
      Path oldCopy = run.getCluster().getNode(1).copyDisk();

      restart(run, 0, "an empty disk", DiskDamage::deleteFiles);
      restart(run, 1, "a torn disk", data -> DiskDamage.tearFiles(data, random));
      restart(run, 2, "flipped bits", data -> DiskDamage.flipBits(data, 50, random));
      restart(run, 1, "an old disk", data -> restoreCopy(oldCopy, data));
      history.assertSameOnEveryNode();

      run.killNodes(run.getRunningNodeIds());
      DiskDamage.flipBits(run.getCluster().getDataDirectory(0), 1, random);
      run.startNodes(List.of(0, 1, 2));
      run.awaitRecovery("SIGKILL of every node, one of which has flipped bits");

      // The restart has emptied the caches, so these reads meet the damage.
      ClusterProcess node = run.getCluster().getNode(1);
      node.pause();
      DiskDamage.flipBits(run.getCluster().getDataDirectory(1).resolve("chunks"), 50, random);
      node.resume();
      history.assertSameOnEveryNode();
      assertThat(node.readLog()).contains("is damaged");
      run.assertExact();
    }
  }

  /** The input of a committed pane is deleted, so only the other copies of the pane remain. */
  @Test
  void damagedPaneIsReadFromAnotherNode() throws Exception {
    try (FaultRun run = new FaultRun(directory, 3);
        ProbeTable probes = new ProbeTable(run, 20)) {
      run.startSeeds();
      run.awaitValue("the start of a window", Instant::now, now -> now.getEpochSecond() % 20 < 10);
      run.awaitValue(
          "an acknowledgement",
          () -> probes.sendRecords(0, 300, 0),
          reply -> reply.statusCode() == 200);
      Instant nextSecondEnd = Instant.now().plusSeconds(2);
      // The delay includes the dead letters of each second, which wait for its pane.
      run.awaitStatus(
          0,
          "a committed pane",
          status ->
              Instant.parse(status.path("time").asText())
                  .minusMillis(status.path("delay_ms").asLong())
                  .isAfter(nextSecondEnd));

      run.killNodes(run.getRunningNodeIds());
      DiskDamage.flipBits(run.getCluster().getDataDirectory(0).resolve("chunks"), 200, random);
      run.startNodes(List.of(0, 1, 2));

      probes.assertOnlyAcknowledgedAreCounted();
    }
  }

  /** A majority of a stale and a restored voter would elect a leader that lacks commits. */
  @Test
  void twoOutdatedNodesWaitForTheOneWithEveryCommit() throws Exception {
    try (FaultRun run = new FaultRun(directory, 3)) {
      ManualCluster cluster = run.getCluster();
      run.start();
      Path oldCopy = cluster.getNode(0).copyDisk();
      run.killNodes(List.of(1));
      run.awaitResults("SIGKILL of node 1");
      ResultHistory history = new ResultHistory(run);
      history.assertSameOnEveryNode();

      run.killNodes(List.of(0, 2));
      restoreCopy(oldCopy, cluster.getDataDirectory(0));
      run.startNodes(List.of(0, 1));
      for (int nodeId : List.of(0, 1)) {
        run.awaitStatus(nodeId, "the start of node " + nodeId, _ -> true);
      }
      await("neither outdated node serves")
          .during(Duration.ofSeconds(3))
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !isServing(cluster, 0) && !isServing(cluster, 1));

      run.startNodes(List.of(2));
      run.awaitRecovery("the start of the node with every commit");
      history.assertSameOnEveryNode();
      run.assertExact();
    }
  }

  private static boolean isServing(ManualCluster cluster, int nodeId) throws Exception {
    return cluster.getJson(nodeId, "/v1/status").path("serving").asBoolean();
  }

  private static void restart(FaultRun run, int nodeId, String description, Damage damage)
      throws IOException {
    run.killNodes(List.of(nodeId));
    damage.apply(run.getCluster().getDataDirectory(nodeId));
    run.startNodes(List.of(nodeId));
    run.awaitRecovery("a restart with " + description);
  }

  private static void restoreCopy(Path copy, Path dataDirectory) throws IOException {
    Files.move(dataDirectory, copy.resolve("replaced"));
    Files.move(copy.resolve(dataDirectory.getFileName()), dataDirectory);
  }
}
