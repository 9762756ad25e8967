package dev.spillway.server.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.ProducerKey;
import dev.spillway.log.state.SourceRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Batches whose records carry their offsets in another Kafka cluster. */
@Timeout(60)
class SourceOffsetTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @BeforeEach
  void startNode() throws IOException {
    cluster.startNode(0);
  }

  @Test
  void appendsEachSourceAloneAndSplitsAnOverlappingBatch() throws IOException {
    ProducerKey overlapping = ProducerKey.forSource(1, new SourceRange(0, 10, 21, 0, 21));
    cluster.sequencer =
        batch ->
            completedFuture(
                batch.key().equals(overlapping)
                    ? new AppendResult(AppendResult.Status.OVERLAP, -1, -1, "", 5, 0)
                    : FakeCluster.commitAt(0));

    assertThat(
            sendRecords(
                createRecord(1, 0, 10, "a"),
                createRecord(2, 7, 7, "b"),
                createRecord(1, 11, 14, "c"),
                createRecord(1, 15, 15, "d"),
                createRecord(1, 16, 20, "e")))
        .isEqualTo(Errors.NONE);
    assertThat(cluster.appends)
        .map(append -> append.batch().key())
        .containsExactly(
            overlapping,
            ProducerKey.forSource(2, new SourceRange(7, 7, 8, 7, 8)),
            ProducerKey.forSource(1, new SourceRange(0, 10, 15, 0, 15)),
            ProducerKey.forSource(1, new SourceRange(15, 15, 21, 15, 21)));
    assertThat(MemoryRecords.readableRecords(cluster.appends.getLast().batch().batch()).records())
        .map(record -> Utils.utf8(record.value()))
        .containsExactly("d", "e");
  }

  @Test
  void appendsEachLeaderEpochAlone() throws IOException {
    assertThat(
            sendRecords(
                addEpoch(createRecord(1, 0, 5, "a"), 1), addEpoch(createRecord(1, 0, 3, "b"), 2)))
        .isEqualTo(Errors.NONE);
    assertThat(cluster.appends)
        .map(append -> append.batch().key().getSourceRange())
        .containsExactly(new SourceRange(0, 5, 6, 0, 6, 1), new SourceRange(0, 3, 4, 0, 4, 2));
    assertThat(sendRecords(addEpoch(createRecord(1, 0, 5, "a"), -2)))
        .isEqualTo(Errors.INVALID_RECORD);
  }

  @Test
  void batchIsRetriedIfAnyOfItsSourcesIsRefused() throws IOException {
    cluster.sequencer =
        batch ->
            completedFuture(
                batch.key().producerId() == 2
                    ? AppendResult.refuseFor(0, "full")
                    : FakeCluster.commitAt(0));
    assertThat(sendRecords(createRecord(1, 0, 0, "a"), createRecord(2, 0, 0, "b")))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void storesNothingOfAMalformedOrOversizedBatch() throws IOException {
    SimpleRecord valid = createRecord(1, 0, 5, "a");
    assertThat(sendRecords(valid, new SimpleRecord(1, Utils.utf8("b"))))
        .isEqualTo(Errors.INVALID_RECORD);
    Header[] headers =
        Collections.nCopies(3_000_000, new RecordHeader("", new byte[0])).toArray(Header[]::new);
    assertThat(
            sendRecords(new SimpleRecord(valid.timestamp(), valid.key(), valid.value(), headers)))
        .isEqualTo(Errors.INVALID_RECORD);
    assertThat(sendRecords(valid, valid)).isEqualTo(Errors.INVALID_RECORD);
    assertThat(sendRecords(valid, createRecord(2, -1, 0, "b"))).isEqualTo(Errors.INVALID_RECORD);
    assertThat(sendRecords(valid, createRecord(2, 0, 0, "b".repeat(16 << 20))))
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(cluster.appends).isEmpty();
  }

  private Errors sendRecords(SimpleRecord... records) throws IOException {
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(
          RawClient.createProduce(
              MemoryRecords.withIdempotentRecords(
                  Compression.zstd().build(), 1, (short) 0, 0, records)),
          9);
      return Errors.forCode(client.receiveProduce().getFirst().errorCode());
    }
  }

  private static SimpleRecord addEpoch(SimpleRecord record, int leaderEpoch) {
    byte[] offsets =
        ByteBuffer.allocate(36).put(record.headers()[0].value()).putInt(leaderEpoch).array();
    return new SimpleRecord(
        record.timestamp(),
        record.key(),
        record.value(),
        new Header[] {new RecordHeader("offsets", offsets)});
  }

  private static SimpleRecord createRecord(
      long sourceId, long requiredOffset, long offset, String value) {
    byte[] offsets =
        ByteBuffer.allocate(32)
            .putLong(requiredOffset)
            .putLong(offset)
            .putLong(requiredOffset)
            .putLong(offset + 1)
            .array();
    return new SimpleRecord(
        ByteBuffer.wrap(Utils.utf8("SPILLWAY")).getLong(),
        ByteBuffer.allocate(8).putLong(sourceId).array(),
        Utils.utf8(value),
        new Header[] {new RecordHeader("offsets", offsets)});
  }
}
