package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.ClusterSettings;
import dev.spillway.log.state.NodeAddresses;
import dev.spillway.log.state.ProposalId;
import dev.spillway.log.state.ProposalKind;
import dev.spillway.log.storage.ChunkStore;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.SimulatedClock;
import dev.spillway.simulator.environment.SimulatedDisk;
import dev.spillway.simulator.environment.SimulatedNetwork;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.simulator.environment.VirtualTime;
import dev.spillway.transport.Address;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultSegmentTest {
  private static final int SEGMENT_BYTES = 1 << 20;
  private static final int CHUNK_BYTES = 200_000;
  private static final int CHUNK_COUNT = 360;

  private final VirtualTime time = new VirtualTime();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedDisk disk = new SimulatedDisk(random.split());
  private final List<DiskRecord> chunks = new ArrayList<>();
  private SimulatedProcess process;
  private ChunkStore store;

  @Test
  void oneRetainedChunkPerSegmentDoesNotKeepTheSegments() throws IOException {
    writeChunks();
    long usedBytes = disk.getUsedBytes();

    store.removeResultsIf(ResultSegmentTest::isGarbage);
    runForMillis(5_000);

    // Up to 24 empty segments are kept for reuse.
    assertThat(disk.getUsedBytes()).isLessThan(usedBytes * 6 / 10);
    assertRetainedChunksAreReadable();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 10, 11, 12, 30, 31, 32})
  void aPowerLossDuringAMoveLosesNoChunk(int operationCount) throws IOException {
    writeChunks();
    disk.cutPowerAfterOperations(operationCount);
    store.removeResultsIf(ResultSegmentTest::isGarbage);
    runForMillis(5_000);
    assertThat(process.isAlive()).isFalse();

    startStore();
    store.removeResultsIf(ResultSegmentTest::isGarbage);
    runForMillis(5_000);

    assertRetainedChunksAreReadable();
  }

  @Test
  void aDamagedChunkIsFoundAfterTheStartWithoutAReader() throws IOException {
    writeChunks();
    process.kill();
    disk.flipBit();

    startStore();
    store.removeResultsIf(_ -> false);
    runForMillis(5_000);

    assertThat(chunks).filteredOn(chunk -> !store.contains(chunk.getKey())).hasSize(1);
  }

  private static boolean isGarbage(long chunkId) {
    return ProposalId.getCounter(chunkId) % 6 != 0;
  }

  private void writeChunks() throws IOException {
    startStore();
    for (int counter = 1; counter <= CHUNK_COUNT; counter++) {
      byte[] content = new byte[CHUNK_BYTES];
      random.nextBytes(content);
      chunks.add(
          DiskRecord.create(
              ProposalId.create(1, ProposalKind.RESULT, counter),
              List.of(ByteBuffer.wrap(content))));
      store.write(chunks.getLast(), () -> {});
      runForMillis(10);
    }
  }

  private void assertRetainedChunksAreReadable() {
    List<DiskRecord> expected =
        chunks.stream().filter(chunk -> !isGarbage(chunk.getKey())).toList();
    Set<DiskRecord> actual = new HashSet<>();
    expected.forEach(
        chunk ->
            store.read(chunk.getKey(), chunk.getChecksum(), found -> found.ifPresent(actual::add)));
    runForMillis(1_000);
    assertThat(actual).containsExactlyInAnyOrderElementsOf(expected);
  }

  private void startStore() throws IOException {
    process = new SimulatedProcess("node", time, random.split());
    DelayDistribution delay = DelayDistribution.uniform(0, 1_000_000);
    Address address = new Address("node", 1);
    store =
        new ChunkStore(
            new LogConfig(
                0,
                new NodeAddresses(address, address, address),
                Map.of(0, address),
                ClusterSettings.forNodeCount(1),
                LogConfig.Timing.DEFAULT,
                0,
                0,
                SEGMENT_BYTES,
                64,
                false),
            new LogEnvironment(
                new SimulatedClock(time, 0),
                new SimulatedNetwork(time, random.split()).attachNode(0, process),
                random.split(),
                process.createScheduler(delay),
                process.createScheduler(delay),
                process.createScheduler(delay),
                process.createScheduler(delay),
                process.createScheduler(delay),
                process.createScheduler(delay),
                disk.mount(process, "raft"),
                disk.mount(process, "chunks"),
                new PrometheusRegistry()));
    store.start();
  }

  private void runForMillis(long millis) {
    time.runFor(TimeUnit.MILLISECONDS.toNanos(millis));
  }
}
