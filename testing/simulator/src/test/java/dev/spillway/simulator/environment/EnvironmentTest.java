package dev.spillway.simulator.environment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.spillway.transport.Address;
import dev.spillway.transport.DiskFile;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Scheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EnvironmentTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final DelayDistribution TASK_DELAY = DelayDistribution.uniform(0, 1_000_000);

  private final VirtualTime time = new VirtualTime();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedNetwork network = new SimulatedNetwork(time, random);

  @Test
  void pausedProcessRunsItsTasksInOrderAfterResume() {
    SimulatedProcess process = createProcess();
    Scheduler scheduler = process.createScheduler(TASK_DELAY);
    List<Integer> order = new ArrayList<>();
    scheduler.schedule(1000, () -> order.add(3));
    scheduler.schedule(1000, () -> order.add(4)).cancel();
    scheduler.execute(() -> order.add(1));
    scheduler.execute(() -> order.add(2));

    process.pause();
    time.runFor(SECOND_NANOS);
    assertThat(order).isEmpty();

    process.resume();
    time.runFor(SECOND_NANOS);
    assertThat(order).containsExactly(1, 2, 3);
  }

  @Test
  void partitionBlocksOneDirectionOnly() {
    List<Integer> senders = new ArrayList<>();
    PeerNetwork first = attachNode(0, senders);
    PeerNetwork second = attachNode(1, senders);

    network.blockLink(0, 1);
    first.send(1, PeerChannel.EXCHANGE, ByteBuffer.allocate(1));
    second.send(0, PeerChannel.EXCHANGE, ByteBuffer.allocate(1));
    time.runFor(SECOND_NANOS);

    assertThat(senders).containsExactly(1);
  }

  @Test
  void powerLossKeepsSyncedBytesAndLosesOrTearsTheRest() throws IOException {
    Set<Long> sizes = new HashSet<>();
    for (int run = 0; run < 100; run++) {
      SimulatedDisk disk = new SimulatedDisk(random);
      SimulatedProcess process = createProcess();
      DiskFile file = disk.mount(process, "data").open("file");
      file.write(0, ByteBuffer.allocate(8).putLong(0, 42));
      file.sync();
      file.write(8, ByteBuffer.allocate(200));
      process.cutPower();

      DiskFile recovered = disk.mount(createProcess(), "data").open("file");
      assertThat(recovered.read(0, 8).getLong()).isEqualTo(42);
      sizes.add(recovered.getSize());
    }
    assertThat(sizes).contains(8L, 128L, 208L);
  }

  @Test
  void fullDiskFailsTheWrite() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(random);
    disk.setCapacityBytes(10);
    DiskFile file = disk.mount(createProcess(), "data").open("file");

    assertThatIOException().isThrownBy(() -> file.write(0, ByteBuffer.allocate(11)));
    assertThat(file.getSize()).isEqualTo(10);
  }

  private SimulatedProcess createProcess() {
    return new SimulatedProcess("test", time, random);
  }

  private PeerNetwork attachNode(int nodeId, List<Integer> senders) {
    SimulatedProcess process = createProcess();
    PeerNetwork peers = network.attachNode(nodeId, process);
    peers.setAddress(1 - nodeId, new Address("peer", 1));
    peers.listen(
        PeerChannel.EXCHANGE,
        process.createScheduler(TASK_DELAY),
        (senderId, _) -> senders.add(senderId));
    return peers;
  }
}
