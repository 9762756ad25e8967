package dev.spillway.engine.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.BatchFormat;
import dev.spillway.engine.vector.ByteArena;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xerial.snappy.Snappy;

class RecordBatchTest {
  private final ByteArena arena = new ByteArena(0);
  private final RecordBatchReader reader = new RecordBatchReader(arena);

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void readsARangeOfWhatTheKafkaClientWrote(String codec) {
    ByteBuffer batch = encodeBatch(codec, 5000);
    ByteBuffer embedded =
        ByteBuffer.allocate(batch.remaining() + 9).position(9).slice().put(batch).flip();

    reader.read(embedded, 5000, 100, 4000);

    for (int index = 0; index < 4000; index++) {
      long value = reader.getValue(index);
      assertThat(value == RecordBatchReader.NULL_VALUE ? null : arena.getString(value))
          .isEqualTo(getExpectedValue(100 + index));
    }
    assertThat(embedded.position()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void boundsTheDecompressedSize(String codec) {
    for (int recordCount : new int[] {1, 50, 20_000}) {
      ByteBuffer batch = encodeBatch(codec, recordCount);
      long expectedBytes = getPayload(encodeBatch("none", recordCount)).length;

      assertThat(DecompressedSize.readFormatBound(batch.asReadOnlyBuffer()))
          .isGreaterThanOrEqualTo(expectedBytes);
    }
    SimpleRecord zeros = new SimpleRecord(new byte[20 << 20]);
    ByteBuffer bomb = MemoryRecords.withRecords(Compression.of(codec).build(), zeros).buffer();
    assertThat(DecompressedSize.readFormatBound(bomb)).isBetween(20L << 20, 64L << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void copiesARangeIntoABatchOfItsOwn(String codec) {
    ByteBuffer batch = encodeBatch(codec, 500);
    IndexedBatch indexed = IndexedBatch.tryCreate(batch, 500, 1 << 20).orElseThrow();

    for (int firstRecord = 0; firstRecord < 500; firstRecord += 50) {
      reader.read(indexed.copyRange(firstRecord, 50), 50, 0, 50);
      for (int index = 0; index < 50; index++) {
        long value = reader.getValue(index);
        assertThat(value == RecordBatchReader.NULL_VALUE ? null : arena.getString(value))
            .isEqualTo(getExpectedValue(firstRecord + index));
      }
    }
    assertThat(IndexedBatch.tryCreate(batch, 499, 1 << 20)).isEmpty();
    assertThat(IndexedBatch.tryCreate(batch, 500, 10_000)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\n\nbb\r\nc", "a\n\nbb\r\nc\n", "\n\n\n\n\n"})
  void copiesEachRangeOfLines(String text) {
    ByteBuffer batch = BatchFuzzTarget.createBatch(BatchFormat.LINES_FLAG, text.getBytes(UTF_8));
    IndexedBatch indexed = IndexedBatch.tryCreate(batch, 5, 1 << 20).orElseThrow();
    String[] lines = text.split("[\r\n]", -1);

    for (int first = 0; first < 5; first++) {
      for (int count = 1; first + count <= 5; count++) {
        reader.read(indexed.copyRange(first, count), count, 0, count);
        for (int index = 0; index < count; index++) {
          assertThat(arena.getString(reader.getValue(index))).isEqualTo(lines[first + index]);
        }
      }
    }
  }

  @Test
  void readsRawSnappyFromAReadOnlyBuffer() throws IOException {
    byte[] payload = Snappy.compress(getPayload(encodeBatch("none", 9)));

    reader.read(
        BatchFuzzTarget.createBatch(BatchFormat.CODEC_SNAPPY, payload).asReadOnlyBuffer(), 9, 8, 1);

    assertThat(arena.getString(reader.getValue(0))).isEqualTo(getExpectedValue(8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void rejectsMoreThan64MibOfRecords(String codec) {
    SimpleRecord record = new SimpleRecord(new byte[Decompressor.MAX_BYTES]);
    ByteBuffer batch = MemoryRecords.withRecords(Compression.of(codec).build(), record).buffer();

    assertThatThrownBy(() -> reader.read(batch, 1, 0, 1))
        .hasMessage("batch exceeds 67108864 bytes when decompressed");
  }

  @Test
  void readsAHighlyCompressedBatchJustBelowTheLimit() {
    int length = Decompressor.MAX_BYTES - 100;
    SimpleRecord record = new SimpleRecord(new byte[length]);

    reader.read(MemoryRecords.withRecords(Compression.zstd().build(), record).buffer(), 1, 0, 1);

    assertThat(ByteArena.getLength(reader.getValue(0))).isEqualTo(length);
  }

  @Test
  void rejectsAWrongCountChecksumOrCodec() {
    ByteBuffer batch = encodeBatch("zstd", 10);
    assertThatThrownBy(() -> reader.read(batch, Integer.MAX_VALUE, 0, Integer.MAX_VALUE))
        .hasMessage("batch declares 2147483647 records but holds 10");
    assertThatThrownBy(() -> reader.read(batch, 9, 0, 1)).hasMessageContaining("holds 10");
    batch.put(BatchFormat.HEADER_BYTES, (byte) 0);
    assertThatThrownBy(() -> reader.read(batch, 10, 0, 1)).hasMessageContaining("CRC-32C");
    assertThatThrownBy(() -> reader.read(batch.limit(20), 10, 0, 1))
        .hasMessageContaining("magic 2");
    assertThat(BatchFuzzTarget.checkPayload(5, 1, new byte[9]))
        .contains("unknown compression codec 5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void mutatedPayloadsGetOneVerdictForEveryRange(String codec) {
    ByteBuffer batch = encodeBatch(codec, 8);
    byte[] payload = getPayload(batch);
    SplittableRandom random = new SplittableRandom(codec.hashCode());
    int rejectedCount = 0;
    for (int round = 0; round < 3000; round++) {
      byte[] mutant =
          Arrays.copyOf(
              payload, round % 4 == 0 ? 1 + random.nextInt(payload.length) : payload.length);
      mutant[random.nextInt(mutant.length)] = (byte) random.nextInt();
      String verdict =
          BatchFuzzTarget.checkPayload(batch.getShort(BatchFormat.ATTRIBUTES), 8, mutant);
      rejectedCount += verdict.isEmpty() ? 0 : 1;
    }
    assertThat(rejectedCount).isBetween(700, 2999);
  }

  @Test
  void theKafkaClientReadsWrittenAndAppendedBatches() {
    RecordBatchWriter first = new RecordBatchWriter(1);
    RecordBatchWriter writer = new RecordBatchWriter(999);
    for (int index = 0; index < 30_000; index++) {
      arena.setSize(0);
      arena.append(("x".repeat(index % 200) + index).getBytes(UTF_8));
      if (index == 20_000) {
        writer.appendBatches(first.finish());
      }
      (index >= 10_000 && index < 20_000 ? first : writer).appendRecord(arena);
    }

    int index = 0;
    for (RecordBatch batch : MemoryRecords.readableRecords(writer.finish()).batches()) {
      batch.ensureValid();
      assertThat(batch.lastOffset() - batch.baseOffset()).isLessThan(6000);
      for (var record : batch) {
        assertThat(record.offset()).isEqualTo(index);
        assertThat(record.timestamp()).isEqualTo(999);
        assertThat(Utils.utf8(record.value())).isEqualTo("x".repeat(index % 200) + index);
        index++;
      }
    }
    assertThat(index).isEqualTo(30_000).isEqualTo(writer.getRecordCount());
  }

  @Test
  void readsAnyNumberOfEmptyGzipMembers() throws IOException {
    reader.read(createGzipBatch(new byte[0], 100_000), 9, 8, 1);

    assertThat(arena.getString(reader.getValue(0))).isEqualTo(getExpectedValue(8));
  }

  @Test
  void theLastGzipTrailerDoesNotHideTheSizeOfEarlierMembers() throws IOException {
    assertThat(DecompressedSize.mayExceedLimit(createGzipBatch(new byte[1 << 20], 100))).isTrue();
  }

  /** Returns {@code memberCount} members with {@code content}, and then one with nine records. */
  private static ByteBuffer createGzipBatch(byte[] content, int memberCount) throws IOException {
    var member = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(member)) {
      output.write(content);
    }
    var payload = new ByteArrayOutputStream();
    for (int count = 0; count < memberCount; count++) {
      member.writeTo(payload);
    }
    payload.write(getPayload(encodeBatch("gzip", 9)));
    return BatchFuzzTarget.createBatch(BatchFormat.CODEC_GZIP, payload.toByteArray());
  }

  private static String getExpectedValue(int index) {
    return index % 7 == 3 ? null : ("value " + index).repeat(index % 11);
  }

  private static byte[] getPayload(ByteBuffer batch) {
    return Utils.toArray(batch.duplicate().position(BatchFormat.HEADER_BYTES));
  }

  private static ByteBuffer encodeBatch(String codec, int recordCount) {
    SimpleRecord[] records = new SimpleRecord[recordCount];
    for (int index = 0; index < recordCount; index++) {
      byte[] key = index % 2 == 0 ? null : new byte[index % 100];
      Header[] headers = index % 3 == 0 ? new Header[] {new RecordHeader("h", key)} : new Header[0];
      String value = getExpectedValue(index);
      records[index] =
          new SimpleRecord(
              1000L * index, key, value == null ? null : value.getBytes(UTF_8), headers);
    }
    return MemoryRecords.withRecords(Compression.of(codec).build(), records).buffer();
  }
}
