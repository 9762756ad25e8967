package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.Release;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.config.SoleNodePolicy;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResultSegmentTest {
  private static final int SEGMENT_BYTES = 1 << 20;
  private static final int CHUNK_BYTES = 200_000;
  private static final int CHUNK_COUNT = 360;
  private static final String FIRST_SEGMENT = "chunks/result-000000000000";

  private final VirtualTime time = new VirtualTime();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedDisk disk = new SimulatedDisk(random.split());
  private final List<DiskRecord> chunks = new ArrayList<>();
  private SimulatedProcess process;
  private ChunkStore store;
  private long reservedDiskBytes;

  @Test
  void oneRetainedChunkPerSegmentDoesNotKeepTheSegments() throws IOException {
    writeChunks();
    long usedBytes = disk.getUsedBytes();

    store.cleanResults(ResultSegmentTest::isGarbage, _ -> true);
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
    store.cleanResults(ResultSegmentTest::isGarbage, _ -> true);
    runForMillis(5_000);
    assertThat(process.isAlive()).isFalse();

    startStore();
    store.cleanResults(ResultSegmentTest::isGarbage, _ -> true);
    runForMillis(5_000);

    assertRetainedChunksAreReadable();
  }

  @Test
  void writesOverwritePreallocatedBlocksOnceTheLogIsInUse() throws IOException {
    startStore();
    runForMillis(2_000);
    assertThat(disk.getUsedBytes()).isZero();
    writeChunk(CHUNK_BYTES);
    runForMillis(2_000);
    long usedBytes = disk.getUsedBytes();

    // A larger chunk would start the preallocation of the next segment.
    writeChunk(1_000);

    assertThat(chunks).allMatch(this::isStored);
    assertThat(disk.getUsedBytes()).isEqualTo(usedBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
  void aPowerLossDuringPreallocationLosesNoChunk(int operationCount) throws IOException {
    startStore();
    writeChunk(CHUNK_BYTES);
    disk.cutPowerAfterOperations(operationCount);
    List<DiskRecord> synced = List.of();
    while (process.isAlive()) {
      runForMillis(500);
      writeChunk(CHUNK_BYTES);
      synced = chunks.stream().filter(this::isStored).toList();
    }

    startStore();

    assertThat(readChunks(chunks)).containsAll(synced).contains(chunks.getFirst());
  }

  @Test
  void aDamagedChunkIsFoundAfterTheStartWithoutAReader() throws IOException {
    writeChunks();
    process.kill();
    disk.flipBit();

    startStore();
    store.cleanResults(_ -> false, _ -> true);
    runForMillis(5_000);

    assertThat(chunks).filteredOn(chunk -> !isStored(chunk)).hasSize(1);
  }

  @Test
  void aReadErrorDeletesNoChunk() throws IOException {
    writeChunks();
    disk.setUnreadablePaths(_ -> true);
    assertThat(readChunks(chunks)).isEmpty();
    assertThat(chunks).noneMatch(this::isStored);

    disk.setUnreadablePaths(_ -> false);

    assertThat(readChunks(chunks)).hasSize(CHUNK_COUNT);
    assertThat(chunks).allMatch(this::isStored);
  }

  @Test
  void aSegmentThatIsUnreadableAtTheStartIsKeptAndReadLater() throws IOException {
    writeChunks();
    process.kill();
    disk.setUnreadablePaths(FIRST_SEGMENT::equals);

    startStore();
    runForMillis(5_000);
    assertThat(readChunks(chunks)).hasSize(CHUNK_COUNT - 6);
    disk.setUnreadablePaths(_ -> false);
    runForMillis(10_000);

    assertThat(readChunks(chunks)).hasSize(CHUNK_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 10, 18})
  void aDamagedHeaderLosesOnlyItsOwnChunk(int position) throws IOException {
    writeChunks();
    process.kill();
    disk.flipBit(FIRST_SEGMENT, position);

    startStore();

    assertThat(readChunks(chunks)).hasSize(CHUNK_COUNT - 1);
  }

  @Test
  void damageIsFoundWithoutARestartOrAReader() throws IOException {
    writeChunks();
    disk.flipBit(FIRST_SEGMENT, 100);

    for (int second = 0; second < 60; second++) {
      store.cleanResults(_ -> false, _ -> true);
      runForMillis(1_000);
    }

    assertThat(chunks).filteredOn(chunk -> !isStored(chunk)).containsExactly(chunks.getFirst());
  }

  @Test
  void aRecordWithTheSameIdAndAnotherChecksumIsNoCopy() throws IOException {
    writeChunks();
    DiskRecord other =
        DiskRecord.create(chunks.getFirst().getKey(), List.of(ByteBuffer.allocate(9)));
    store.cacheResult(chunks.getFirst());
    assertThat(readChunks(List.of(other))).isEmpty();

    store.write(other, process::cutPower);
    runForMillis(100);
    assertThat(process.isAlive()).isFalse();
    startStore();

    assertThat(readChunks(List.of(other, chunks.getFirst())))
        .containsExactlyInAnyOrder(other, chunks.getFirst());
  }

  @Test
  void onlyTheCurrentSegmentStaysOpen() throws IOException {
    writeChunks();
    assertRetainedChunksAreReadable();

    assertThat(disk.getOpenFileCount()).isOne();
  }

  /** Large results and temporary files wait on such a disk, although it still accepts input. */
  @ParameterizedTest
  @ValueSource(ints = {22, 30, 31})
  void emptySegmentsAreDeletedOnADiskAboveItsReserve(int freeSegmentCount) throws IOException {
    reservedDiskBytes = 20L * SEGMENT_BYTES;
    writeChunks();
    long freeBytes = (long) freeSegmentCount * SEGMENT_BYTES;
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);

    store.cleanResults(chunkId -> ProposalId.getCounter(chunkId) <= 60, _ -> true);
    runForMillis(1_000);

    assertThat(store.isFull()).isFalse();
    assertThat(store.getFreeBytes()).isGreaterThanOrEqualTo(freeBytes + 60L * CHUNK_BYTES);
  }

  @Test
  void expiredResultsFreeAFullDisk() throws IOException {
    reservedDiskBytes = 20L * SEGMENT_BYTES;
    writeChunks();
    disk.setCapacityBytes(disk.getUsedBytes() + reservedDiskBytes - 2L * SEGMENT_BYTES);
    runForMillis(1_000);
    assertThat(store.isFull()).isTrue();

    store.cleanResults(chunkId -> ProposalId.getCounter(chunkId) <= 60, _ -> true);
    runForMillis(1_000);

    assertThat(store.isFull()).isFalse();
    assertThat(store.getFreeBytes()).isGreaterThan(reservedDiskBytes);
  }

  @ParameterizedTest
  @CsvSource({"RESULT, 200000, 4", "INPUT, 200000, 4", "RESULT, 20000, 8"})
  void burstOfWritesLeavesSpaceForRaftAndSucceedsWhenSpaceReturns(
      ProposalKind kind, int chunkBytes, int reserveDivisor) throws IOException {
    reservedDiskBytes = 4L * SEGMENT_BYTES;
    long capacityBytes = reservedDiskBytes + SEGMENT_BYTES;
    disk.setCapacityBytes(capacityBytes);
    startStore();
    for (int counter = 1; counter <= 2 * capacityBytes / chunkBytes; counter++) {
      chunks.add(
          DiskRecord.create(
              ProposalId.create(1, kind, counter), List.of(ByteBuffer.allocate(chunkBytes))));
      store.write(chunks.getLast(), () -> {});
      runForMillis(5);
    }
    runForMillis(1_000);

    long minFreeBytes = reservedDiskBytes / reserveDivisor;
    assertThat(capacityBytes - disk.getUsedBytes())
        .isBetween(minFreeBytes, minFreeBytes + 2L * chunkBytes);
    assertThat(store.isFull()).isTrue();
    List<DiskRecord> confirmed = new ArrayList<>();
    chunks.forEach(chunk -> store.write(chunk, () -> confirmed.add(chunk)));
    runForMillis(1_000);
    assertThat(confirmed).isNotEmpty().isEqualTo(chunks.stream().filter(this::isStored).toList());

    disk.setCapacityBytes(4 * capacityBytes);
    runForMillis(1_000);
    chunks.forEach(chunk -> store.write(chunk, () -> {}));
    runForMillis(1_000);
    assertThat(chunks).allMatch(this::isStored);
  }

  private boolean isStored(DiskRecord chunk) {
    return store.contains(chunk.getKey(), chunk.getChecksum());
  }

  private static boolean isGarbage(long chunkId) {
    return ProposalId.getCounter(chunkId) % 6 != 0;
  }

  private void writeChunks() throws IOException {
    startStore();
    for (int count = 0; count < CHUNK_COUNT; count++) {
      writeChunk(CHUNK_BYTES);
    }
  }

  private void writeChunk(int byteCount) {
    byte[] content = new byte[byteCount];
    random.nextBytes(content);
    long chunkId = ProposalId.create(1, ProposalKind.RESULT, chunks.size() + 1);
    chunks.add(DiskRecord.create(chunkId, List.of(ByteBuffer.wrap(content))));
    store.write(chunks.getLast(), () -> {});
    runForMillis(10);
  }

  private void assertRetainedChunksAreReadable() {
    List<DiskRecord> expected =
        chunks.stream().filter(chunk -> !isGarbage(chunk.getKey())).toList();
    assertThat(readChunks(expected)).containsExactlyInAnyOrderElementsOf(expected);
  }

  private Set<DiskRecord> readChunks(List<DiskRecord> expected) {
    Set<DiskRecord> actual = new HashSet<>();
    expected.forEach(
        chunk ->
            store.read(chunk.getKey(), chunk.getChecksum(), found -> found.ifPresent(actual::add)));
    runForMillis(1_000);
    return actual;
  }

  private void startStore() throws IOException {
    process = new SimulatedProcess("node", time, random.split());
    DelayDistribution delay = DelayDistribution.uniform(0, 1_000_000);
    Address address = new Address("node", 1);
    store =
        new ChunkStore(
            new LogConfig(
                0,
                Release.CURRENT,
                new NodeAddresses(address, address, address),
                Map.of(0, address),
                ClusterSettings.forNodeCount(1),
                LogConfig.Timing.DEFAULT,
                reservedDiskBytes,
                0,
                SEGMENT_BYTES,
                64,
                SoleNodePolicy.FOLLOW_SEEDS,
                /* isAutoInitEnabled= */ true,
                /* isRecoveryForced= */ false),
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
