package dev.spillway.systemtest.kafka;

import static dev.spillway.systemtest.kafka.EventTable.createEvent;
import static dev.spillway.systemtest.kafka.EventTable.sumMember;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdOutputStream;
import dev.spillway.codec.BatchFormat;
import dev.spillway.systemtest.FrameSocket;
import dev.spillway.systemtest.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A batch with a valid header and invalid content is rejected, or acknowledged and dead-lettered
 * whole.
 */
class KafkaPoisonBatchIT {
  private static final int BOMB_MEBIBYTES = 4096;

  /** Retriable errors that do not depend on a batch's content, unlike CORRUPT_MESSAGE. */
  private static final Set<Errors> TRANSIENT_ERRORS =
      Set.of(Errors.NOT_ENOUGH_REPLICAS, Errors.REQUEST_TIMED_OUT, Errors.NOT_LEADER_OR_FOLLOWER);

  @TempDir private Path directory;
  private long producerId;
  private int nextSequence;

  @Test
  void bombsAreRejectedFalseCountsBecomeDeadLettersAndTheirNeighborsAreCounted() throws Exception {
    try (LocalCluster cluster = EventTable.defineCluster(directory).start();
        var node = FrameSocket.connect(cluster.getKafkaPort(0))) {
      var init = new InitProducerIdRequestData().setTransactionalId(null);
      var header = new RequestHeader(ApiKeys.INIT_PRODUCER_ID, (short) 1, "test", 0);
      producerId = ((InitProducerIdResponseData) node.exchange(header, init)).producerId();
      String excluded = createEvent("poison", 99);

      sendBatch(node, createBatch(createEvent("poison", 0)), 1);
      assertBombRejected(node, BatchFormat.CODEC_GZIP, compressZeros());
      assertBombRejected(node, BatchFormat.CODEC_ZSTD, compressZerosWithZstd());
      // The node believes this trailer, so only the executor's limit stops the decompression.
      sendBatch(node, createBomb(BatchFormat.CODEC_GZIP, compressZerosWithFalseSize()), 3);
      sendBatch(node, createBatch(excluded, excluded), 1_000_000);
      sendBatch(node, createBatch(excluded, excluded, excluded), 2);
      sendBatch(node, replaceRecords(createBatch(excluded), "not zstd".getBytes(UTF_8)), 4);
      sendBatch(node, createBatch(createEvent("poison", 1)), 1);

      EventTable.assertCountedOnce(cluster, "poison", 2);
      List<JsonNode> deadLetters =
          EventTable.readRows(cluster, "dead_letters", rows -> rows.size() >= 4);
      assertThat(deadLetters.getFirst().path("reason").asText())
          .contains("exceeds " + (64 << 20) + " bytes when decompressed");
      assertThat(deadLetters)
          .map(row -> row.path("record_count").asInt())
          .containsExactly(3, 1_000_000, 2, 4);
      List<JsonNode> receipts = EventTable.readReceipts(cluster);
      assertThat(sumMember(receipts, "acknowledged_count")).isEqualTo(nextSequence);
      assertThat(sumMember(receipts, "dead_letter_count")).isEqualTo(nextSequence - 2);
      cluster.awaitStatus(
          status -> status.required("dead_letter_count").asLong() == nextSequence - 2);
    }
  }

  private ByteBuffer createBatch(String... events) {
    SimpleRecord[] records = new SimpleRecord[events.length];
    for (int index = 0; index < events.length; index++) {
      records[index] = new SimpleRecord(events[index].getBytes(UTF_8));
    }
    return MemoryRecords.withIdempotentRecords(
            Compression.zstd().build(), producerId, (short) 0, nextSequence, records)
        .buffer();
  }

  private static ByteBuffer replaceRecords(ByteBuffer batch, byte[] records) {
    return ByteBuffer.allocate(BatchFormat.HEADER_BYTES + records.length)
        .put(batch.limit(BatchFormat.HEADER_BYTES))
        .put(records)
        .flip();
  }

  /** Many gzip members, whose total size no header states. */
  private static byte[] compressZeros() throws IOException {
    var member = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(member)) {
      output.write(new byte[1 << 20]);
    }
    var compressed = new ByteArrayOutputStream();
    for (int count = 0; count < BOMB_MEBIBYTES; count++) {
      member.writeTo(compressed);
    }
    return compressed.toByteArray();
  }

  private static byte[] compressZerosWithZstd() throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new ZstdOutputStream(compressed, 1)) {
      byte[] zeros = new byte[1 << 20];
      for (int count = 0; count < BOMB_MEBIBYTES; count++) {
        output.write(zeros);
      }
    }
    return compressed.toByteArray();
  }

  /** One gzip member of 2 GiB, whose trailer states a size of 0. */
  private static byte[] compressZerosWithFalseSize() throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed, /* syncFlush= */ true)) {
      int headerLength = compressed.size();
      output.write(new byte[1 << 20]);
      output.flush();
      byte[] blocks = Arrays.copyOfRange(compressed.toByteArray(), headerLength, compressed.size());
      for (int count = 1; count < 2048; count++) {
        compressed.writeBytes(blocks);
      }
    }
    byte[] member = compressed.toByteArray();
    Arrays.fill(member, member.length - Integer.BYTES, member.length, (byte) 0);
    return member;
  }

  private ByteBuffer createBomb(int codec, byte[] records) {
    return replaceRecords(createBatch("{}"), records)
        .putShort(BatchFormat.ATTRIBUTES, (short) codec);
  }

  private void assertBombRejected(FrameSocket node, int codec, byte[] records) {
    assertThat(Errors.forCode(awaitOutcome(node, createBomb(codec, records), 3).errorCode()))
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  private void sendBatch(FrameSocket node, ByteBuffer batch, int declaredCount) {
    var response = awaitOutcome(node, batch, declaredCount);
    assertThat(response.baseOffset()).as(response.toString()).isEqualTo(nextSequence);
    nextSequence += declaredCount;
  }

  private static ProduceResponseData.PartitionProduceResponse awaitOutcome(
      FrameSocket node, ByteBuffer batch, int declaredCount) {
    batch.putInt(BatchFormat.LENGTH, batch.limit() - BatchFormat.LEADER_EPOCH);
    batch.putInt(BatchFormat.RECORD_COUNT, declaredCount);
    batch.putInt(BatchFormat.LAST_OFFSET_DELTA, declaredCount - 1);
    batch.putInt(BatchFormat.CHECKSUM, BatchFormat.computeChecksum(batch));
    var partition =
        new ProduceRequestData.PartitionProduceData()
            .setRecords(MemoryRecords.readableRecords(batch));
    var request = new ProduceRequestData().setAcks((short) -1);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(EventTable.TABLE)
                .setPartitionData(List.of(partition)));
    var header = new RequestHeader(ApiKeys.PRODUCE, (short) 9, "test", 0);
    var outcome =
        await("an outcome that is not transient")
            .atMost(LocalCluster.TIMEOUT)
            .until(
                () ->
                    ((ProduceResponseData) node.exchange(header, request))
                        .responses()
                        .iterator()
                        .next()
                        .partitionResponses()
                        .getFirst(),
                response -> !TRANSIENT_ERRORS.contains(Errors.forCode(response.errorCode())));
    return outcome;
  }
}
