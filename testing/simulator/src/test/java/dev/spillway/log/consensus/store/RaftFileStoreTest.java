package dev.spillway.log.consensus.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.SimulatedClock;
import dev.spillway.simulator.environment.SimulatedDisk;
import dev.spillway.simulator.environment.SimulatedNetwork;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.simulator.environment.SimulatedScheduler;
import dev.spillway.simulator.environment.VirtualTime;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RaftFileStoreTest {
  private static final long SYNCED_ENTRY_COUNT = 5;

  private final VirtualTime time = new VirtualTime();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedProcess process = new SimulatedProcess("node", time, random.split());

  @Test
  void noFlippedBitGivesAShorterLog() throws IOException {
    SimulatedDisk device = new SimulatedDisk(random);
    Disk disk = device.mount(process, "raft");
    writeEntries(disk, SYNCED_ENTRY_COUNT);
    String path = device.listPaths().getFirst();
    assertThat(loadLastIndex(disk)).contains(SYNCED_ENTRY_COUNT);

    for (int position = 0; position < device.getUsedBytes(); position++) {
      device.flipBit(path, position);
      assertThat(loadLastIndex(disk))
          .as("damage at byte %d", position)
          .isIn(Optional.empty(), Optional.of(SYNCED_ENTRY_COUNT));
      device.flipBit(path, position);
    }
  }

  @Test
  void aFileThatIsCutWithinItsSyncedSizeIsDamaged() throws IOException {
    Disk disk = new SimulatedDisk(random).mount(process, "raft");
    writeEntries(disk, SYNCED_ENTRY_COUNT);
    String name = disk.listFiles().getFirst();
    ByteBuffer start = disk.open(name).read(0, 600);

    disk.delete(name);
    disk.open(name).write(0, start);

    assertThat(loadLastIndex(disk)).isEmpty();
  }

  @Test
  void aZeroedTailOfAnyLengthGivesNoShorterLog() throws IOException {
    Disk disk = new SimulatedDisk(random).mount(process, "raft");
    writeEntries(disk, SYNCED_ENTRY_COUNT);
    DiskFile file = disk.open(disk.listFiles().getFirst());

    for (long position = file.getSize() - 1; position >= 0; position--) {
      file.write(position, ByteBuffer.allocate(1));
      assertThat(loadLastIndex(disk)).isIn(Optional.empty(), Optional.of(SYNCED_ENTRY_COUNT));
    }
  }

  @Test
  void unsyncedEntriesThatAreTornInAnyOrderAreNoDamage() throws IOException {
    for (int round = 0; round < 500; round++) {
      SimulatedDisk device = new SimulatedDisk(random);
      Disk disk = device.mount(process, "raft");
      writeEntries(disk, SYNCED_ENTRY_COUNT + 4);

      device.losePower();

      assertThat(loadLastIndex(disk).orElse(0L)).isGreaterThanOrEqualTo(SYNCED_ENTRY_COUNT);
    }
  }

  private static Optional<Long> loadLastIndex(Disk disk) throws IOException {
    return RaftFileStore.load(disk).map(image -> image.getLastPosition().index());
  }

  private void writeEntries(Disk disk, long entryCount) throws IOException {
    SimulatedScheduler loop = process.createScheduler(DelayDistribution.uniform(0, 1));
    LogEnvironment environment =
        new LogEnvironment(
            new SimulatedClock(time, 0),
            new SimulatedNetwork(time, random).attachNode(0, process),
            random,
            loop,
            loop,
            loop,
            loop,
            loop,
            loop,
            loop,
            disk,
            disk,
            new PrometheusRegistry());
    RaftFileStore store =
        new RaftFileStore(
            disk, new SnapshotFiles(environment, random), new RaftImage(VoterId.create(0, 1, 1)));
    for (long index = 1; index <= entryCount; index++) {
      store.persistLogEntries(
          List.of(
              new DefaultRaftModelFactory()
                  .createLogEntryBuilder()
                  .setIndex(index)
                  .setTerm(1)
                  .setOperation(ByteBuffer.allocate(100).putLong(50, -index))
                  .build()));
      if (index <= SYNCED_ENTRY_COUNT) {
        store.flush();
      }
    }
  }
}
