package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.simulator.environment.NetworkConditions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chunk writes and reads in virtual time, while one replica does not answer. */
class SlowReplicaTest {
  private static final int NODE_COUNT = 8;
  private static final int CHUNK_BYTES = 100_000;

  private final LogCluster cluster = new LogCluster(NODE_COUNT, 1);
  private int originId;
  private int nextSequence;

  @BeforeEach
  void appendWithoutFaults() {
    originId = (cluster.getAnyLog().getLeaderId() + 1) % NODE_COUNT;
    for (int count = 0; count < 50; count++) {
      append();
    }
    cluster.runForMillis(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void readDoesNotWaitForASilentReplica(int replicaIndex) {
    ChunkDescriptor chunk = listChunks().getLast();
    int silentId = chunk.replicas().get(replicaIndex);
    ReplicatedLog reader = getLog(5);
    cluster.network.blockLink(silentId, reader.getNodeId());

    long millis = measureMillis(() -> reader.readChunk(chunk.chunkId()));

    // The origin is asked last, so its silence costs nothing.
    assertThat(millis).isLessThan(silentId == originId ? 5 : 20);
  }

  @Test
  void laterReadsSkipTheSilentReplica() {
    ReplicatedLog reader = getLog(5);
    cluster.network.blockLink(getLog(1).getNodeId(), reader.getNodeId());

    long totalMillis = 0;
    for (ChunkDescriptor chunk : listChunks()) {
      totalMillis += measureMillis(() -> reader.readChunk(chunk.chunkId()));
    }

    assertThat(totalMillis / listChunks().size()).isLessThan(5);
  }

  @Test
  void writesSkipASilentReplicaUntilItAnswersAgain() {
    int silentId = getLog(1).getNodeId();
    cluster.network.blockLink(silentId, originId);

    for (int count = 0; count < 50; count++) {
      assertThat(measureMillis(this::startAppend)).isLessThan(35);
    }
    assertThat(listChunks().subList(55, 100))
        .allSatisfy(chunk -> assertThat(chunk.replicas()).hasSize(3).doesNotContain(silentId));

    cluster.network.healPartitions();
    for (int count = 0; count < 150; count++) {
      append();
    }
    assertThat(listChunks().getLast().replicas()).contains(silentId);
  }

  @Test
  void writesSkipAReplicaThatSlowsDownGradually() {
    for (int delayMicros = 0; delayMicros < 60_000; delayMicros += 200) {
      cluster.network.setInputDelayNanos(
          getLog(1).getNodeId(), TimeUnit.MICROSECONDS.toNanos(delayMicros));

      assertThat(measureMillis(this::startAppend)).isLessThan(35);
    }
  }

  /** Their equal delays raise the hedge timeout, so neither of them ever counts as late. */
  @Test
  void writesGoPastTwoSuccessorsThatSlowDownTogether() {
    for (int delayMillis = 0; delayMillis < 400; delayMillis++) {
      for (int distance = 1; distance <= 2; distance++) {
        cluster.network.setInputDelayNanos(
            getLog(distance).getNodeId(), TimeUnit.MILLISECONDS.toNanos(delayMillis));
      }
      var _ = startAppend();
      cluster.runForMillis(10);
    }

    assertThat(measureMillis(this::startAppend)).isLessThan(100);
  }

  /** Such delays are below the hedge timeout, and leave no queue. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void writesPreferFasterPeersUntilTheSlowerOnesRecover(int slowCount) {
    List<Integer> slowIds =
        IntStream.rangeClosed(1, slowCount).mapToObj(index -> getLog(index).getNodeId()).toList();
    for (int delayMicros = 0; delayMicros <= 10_000; delayMicros += 50) {
      long delayNanos = TimeUnit.MICROSECONDS.toNanos(delayMicros);
      slowIds.forEach(nodeId -> cluster.network.setInputDelayNanos(nodeId, delayNanos));
      append();
    }

    assertThat(appendChunks(500))
        .filteredOn(ids -> !Collections.disjoint(ids, slowIds))
        .hasSizeLessThan(25);

    slowIds.forEach(nodeId -> cluster.network.setInputDelayNanos(nodeId, 0));
    assertThat(appendChunks(300).getLast()).contains(getLog(1).getNodeId(), getLog(2).getNodeId());
  }

  @Test
  void leaderStoresNoLargeInputOfItsPredecessors() {
    int leaderId = cluster.getAnyLog().getLeaderId();
    originId = Math.floorMod(leaderId - 1, NODE_COUNT);

    assertThat(appendChunks(50))
        .allSatisfy(ids -> assertThat(ids).hasSize(3).doesNotContain(leaderId));
  }

  @Test
  void lostMessagesDoNotRaiseTheHedgeTimeout() {
    cluster.network.setConditions(
        new NetworkConditions(NetworkConditions.RELIABLE.delay(), 0.15, 0, 0, 0));
    long[] millis = new long[400];
    Arrays.setAll(millis, _ -> measureMillis(this::startAppend));

    assertThat(Arrays.stream(millis).average().orElseThrow()).isLessThan(150);
  }

  private ReplicatedLog getLog(int distanceFromOrigin) {
    return cluster.logs.get((originId + distanceFromOrigin) % NODE_COUNT);
  }

  private List<ChunkDescriptor> listChunks() {
    return getLog(0).getState().getChunks().stream().toList();
  }

  /** Returns the replicas of each new chunk. */
  private List<List<Integer>> appendChunks(int chunkCount) {
    for (int count = 0; count < chunkCount; count++) {
      append();
    }
    List<ChunkDescriptor> chunks = listChunks();
    return chunks.stream().skip(chunks.size() - chunkCount).map(ChunkDescriptor::replicas).toList();
  }

  private void append() {
    cluster.await(startAppend());
  }

  private CompletableFuture<?> startAppend() {
    int sequence = nextSequence++;
    ProducerKey key = ProducerKey.forKafka(7, 0, sequence);
    return getLog(0)
        .append(new ProducerBatch(1, 0, key, 1, sequence, ByteBuffer.allocate(CHUNK_BYTES)))
        .thenAccept(result -> assertThat(result.isAcknowledged()).isTrue());
  }

  private long measureMillis(Supplier<CompletableFuture<?>> operation) {
    long startNanos = cluster.time.getNowNanos();
    cluster.await(operation.get());
    return TimeUnit.NANOSECONDS.toMillis(cluster.time.getNowNanos() - startNanos);
  }
}
