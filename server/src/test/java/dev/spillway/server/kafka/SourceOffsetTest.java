package dev.spillway.server.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.SourcePosition;
import dev.spillway.log.state.command.SourceRange;
import dev.spillway.log.state.producer.AppendResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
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
  void appendsEachSourceAloneAndCutsAnOverlappingBatch() throws IOException {
    ProducerKey overlapping = createKey(1, 0, 10, 20);
    cluster.sequencer =
        batch ->
            completedFuture(
                batch.key().equals(overlapping)
                    ? AppendResult.forOverlap(15)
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
        .containsExactly(overlapping, createKey(2, 7, 7, 7), createKey(1, 15, 15, 20));
    assertThat(MemoryRecords.readableRecords(cluster.appends.getLast().batch().batch()).records())
        .map(record -> Utils.utf8(record.value()))
        .containsExactly("d", "e");
  }

  @Test
  void givesATablesPositionsAsTheOffsetsOfAGroup() throws Exception {
    cluster.sourcePositions = Map.of(-2L, new SourcePosition(1, 21, 3, 77));
    var known = new TopicPartition("fffffffffffffffe", 0);
    var unknown = new TopicPartition("0000000000000005", 0);
    var request = new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(known, unknown));
    try (var admin = Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + cluster.getPort(0)))) {
      assertThat(
              admin
                  .listConsumerGroupOffsets(
                      Map.of("__spillway_sources:" + FakeCluster.TABLE, request))
                  .partitionsToOffsetAndMetadata()
                  .get())
          .containsEntry(known, new OffsetAndMetadata(21, Optional.of(3), "1,77"))
          .containsEntry(unknown, null);
      assertThatThrownBy(
              admin.listConsumerGroupOffsets(Map.of("__spillway_sources:absent", request)).all()
                  ::get)
          .hasCauseInstanceOf(GroupIdNotFoundException.class);
    }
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

  @Test
  void tombstoneIsStoredWithItsOwnKeyOrWithNone() throws IOException {
    SimpleRecord first = createRecord(1, 0, 0, "");
    SimpleRecord second = createRecord(1, 1, 1, "");
    Header[] headers = {first.headers()[0], new RecordHeader("key", Utils.utf8("7"))};

    assertThat(
            sendRecords(
                new SimpleRecord(first.timestamp(), first.key(), null, headers),
                new SimpleRecord(second.timestamp(), second.key(), null, second.headers())))
        .isEqualTo(Errors.NONE);
    assertThat(cluster.appends)
        .singleElement()
        .satisfies(
            append ->
                assertThat(MemoryRecords.readableRecords(append.batch().batch()).records())
                    .map(record -> record.hasKey() ? Utils.utf8(record.key()) : null)
                    .containsExactly("7", null));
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

  private static ProducerKey createKey(
      long sourceId, long requiredOffset, long firstOffset, long lastOffset) {
    var end = new SourcePosition(1, lastOffset + 1, 3, 0xFFFF_FFFFL);
    return ProducerKey.forSource(sourceId, new SourceRange(requiredOffset, firstOffset, end));
  }

  private static SimpleRecord createRecord(
      long sourceId, long requiredOffset, long offset, String value) {
    byte[] offsets =
        ByteBuffer.allocate(28)
            .putLong(requiredOffset)
            .putLong(offset)
            .putInt(1)
            .putInt(3)
            .putInt(-1)
            .array();
    return new SimpleRecord(
        ByteBuffer.wrap(Utils.utf8("SPILLWAY")).getLong(),
        ByteBuffer.allocate(8).putLong(sourceId).array(),
        Utils.utf8(value),
        new Header[] {new RecordHeader("offsets", offsets)});
  }
}
