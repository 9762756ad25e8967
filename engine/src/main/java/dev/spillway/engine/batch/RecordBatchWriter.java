package dev.spillway.engine.batch;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.spillway.codec.BatchFormat;
import dev.spillway.codec.FormatException;
import dev.spillway.engine.vector.ByteArena;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Packs record values into consecutive zstd Kafka record batches, with offsets from 0. */
public final class RecordBatchWriter {
  /** A batch ends with the record that takes it past this uncompressed size. */
  private static final int TARGET_BATCH_BYTES = 128 << 10;

  /** A longer record is compressed from its source, because two more copies might not fit. */
  private static final int MAX_COPIED_RECORD_BYTES = 2 << 20;

  private static final int MAX_RECORD_OVERHEAD = 24;
  private static final ByteArena NO_KEY = new ByteArena(0);
  private static final int COMPRESSION_LEVEL = 1;

  /** A hash table of 256 positions finds only matches in the last few records. */
  private static final int NEAR_MATCH_HASH_LOG = 8;

  private static final ThreadLocal<ZstdCompressCtx> ZSTD_CONTEXT =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL));

  /** Has space for a batch that does not compress, which is 20 times the size of a usual one. */
  private static final ThreadLocal<ByteArena> ZSTD_OUTPUT =
      ThreadLocal.withInitial(() -> new ByteArena(0));

  private final long timestampMillis;
  private final int targetBytes;
  private final ByteArena records = new ByteArena(256);
  private final ByteArena batches = new ByteArena(256);
  private int pendingCount;
  private int flushedCount;

  /** The default of the compression level if it is 0. */
  private int hashLog;

  public RecordBatchWriter(long timestampMillis) {
    this(timestampMillis, Integer.MAX_VALUE);
  }

  /** The writer is full once its complete batches have {@code targetBytes}. */
  public RecordBatchWriter(long timestampMillis, int targetBytes) {
    this.timestampMillis = timestampMillis;
    this.targetBytes = targetBytes;
  }

  /**
   * Tunes the compression for records that differ only in numbers. Their distant matches are short
   * and cost more than they save: without those, batches are a tenth smaller.
   */
  public void preferNearMatches() {
    hashLog = NEAR_MATCH_HASH_LOG;
  }

  /** Appends a record without key or headers, whose value is the content of {@code value}. */
  public void appendRecord(ByteArena value) {
    appendRecord(NO_KEY, value);
  }

  /** As {@link #appendRecord(ByteArena)}, with the content of {@code key} unless that is empty. */
  public void appendRecord(ByteArena key, ByteArena value) {
    int keyLength = key.getSize();
    int length = value.getSize();
    boolean isCopied = keyLength + length <= MAX_COPIED_RECORD_BYTES;
    byte[] bytes = records.reserve((isCopied ? keyLength + length : 0) + MAX_RECORD_OVERHEAD);
    int bodyLength =
        3
            + getVarIntSize(pendingCount)
            + getVarIntSize(keyLength)
            + keyLength
            + getVarIntSize(length)
            + length;
    int position = writeVarInt(bytes, records.getSize(), bodyLength);
    bytes[position++] = 0; // attributes
    bytes[position++] = 0; // timestamp delta
    position = writeVarInt(bytes, position, pendingCount++);
    if (keyLength == 0) {
      bytes[position++] = 1; // key length -1
    } else {
      position = writeVarInt(bytes, position, keyLength);
    }
    if (!isCopied) {
      records.setSize(position);
      flushWithLongRecord(key, value);
      return;
    }
    System.arraycopy(key.getArray(), 0, bytes, position, keyLength);
    position += keyLength;
    position = writeVarInt(bytes, position, length);
    System.arraycopy(value.getArray(), 0, bytes, position, length);
    bytes[position + length] = 0; // header count
    records.setSize(position + length + 1);
    if (records.getSize() >= Math.min(TARGET_BATCH_BYTES, targetBytes)) {
      flush();
    }
  }

  /**
   * Appends another writer's batches, with new offsets and timestamps but without recompression,
   * until this writer is full. Advances {@code source}, and returns true if no batch remains.
   */
  public boolean appendBatches(ByteBuffer source) {
    flush();
    while (source.hasRemaining() && !isFull()) {
      appendBatch(source);
    }
    return !source.hasRemaining();
  }

  /** Returns an empty writer with a {@code partCount}th of the target size. Any thread may call. */
  public RecordBatchWriter createPart(int partCount) {
    var part = new RecordBatchWriter(timestampMillis, Math.ceilDiv(targetBytes, partCount));
    // A part has many rows, and growing its buffer step by step would allocate twice as much.
    var _ = part.records.reserve(TARGET_BATCH_BYTES + TARGET_BATCH_BYTES / 16);
    return part;
  }

  /** Appends all records of {@code part} without recompression, even if this writer is full. */
  public void appendPart(RecordBatchWriter part) {
    flush();
    for (ByteBuffer source = part.finish(); source.hasRemaining(); ) {
      appendBatch(source);
    }
  }

  private void appendBatch(ByteBuffer source) {
    int start = batches.getSize();
    int length = BatchFormat.LEADER_EPOCH + source.getInt(source.position() + BatchFormat.LENGTH);
    source.get(batches.reserve(length), start, length);
    batches.setSize(start + length);
    sealBatch(batches.toBuffer().slice(start, length));
  }

  /**
   * Returns the record count of {@code source} without decompressing it.
   *
   * @throws FormatException unless it is valid input for {@link #appendBatches}
   */
  public static long validateBatches(ByteBuffer source) {
    long recordCount = 0;
    for (int start = source.position(); start < source.limit(); ) {
      ByteBuffer batch = source.slice(start, source.limit() - start);
      int length =
          batch.limit() < BatchFormat.HEADER_BYTES
              ? 0
              : BatchFormat.LEADER_EPOCH + batch.getInt(BatchFormat.LENGTH);
      if (length < BatchFormat.HEADER_BYTES || length > batch.limit()) {
        throw new FormatException("the batch at position " + start + " has an invalid length");
      }
      batch.limit(length);
      int count = batch.getInt(BatchFormat.RECORD_COUNT);
      if (count <= 0
          || batch.get(BatchFormat.MAGIC) != BatchFormat.MAGIC_VALUE
          || batch.getInt(BatchFormat.CHECKSUM) != BatchFormat.computeChecksum(batch)) {
        throw new FormatException(
            "the batch at position " + start + " has an invalid header or checksum");
      }
      recordCount += count;
      start += length;
    }
    return recordCount;
  }

  public int getRecordCount() {
    return flushedCount + pendingCount;
  }

  public long getMemoryBytes() {
    return (long) records.getArray().length + batches.getArray().length;
  }

  public boolean isFull() {
    return batches.getSize() >= targetBytes;
  }

  /** Removes all records, and keeps the buffers. It invalidates the result of {@link #finish}. */
  public void clear() {
    records.setSize(0);
    batches.setSize(0);
    pendingCount = 0;
    flushedCount = 0;
  }

  /** Ends the current batch and returns a view of all batches. */
  public ByteBuffer finish() {
    flush();
    return batches.toBuffer();
  }

  private void flush() {
    if (pendingCount == 0) {
      return;
    }
    int capacity = (int) Zstd.compressBound(records.getSize());
    ByteArena output = ZSTD_OUTPUT.get();
    byte[] payload = output.reserve(capacity);
    int payloadLength =
        ZSTD_CONTEXT
            .get()
            .setHashLog(hashLog)
            .compressByteArray(payload, 0, capacity, records.getArray(), 0, records.getSize());
    output.clearAndTrim();
    byte[] bytes = batches.reserve(BatchFormat.HEADER_BYTES + payloadLength);
    System.arraycopy(
        payload, 0, bytes, batches.getSize() + BatchFormat.HEADER_BYTES, payloadLength);
    finishBatch(payloadLength);
  }

  /** Ends the batch with a record of which {@link #records} has the part before the key. */
  private void flushWithLongRecord(ByteArena key, ByteArena value) {
    int start = batches.getSize();
    batches.append(new byte[BatchFormat.HEADER_BYTES]);
    OutputStream payload =
        new OutputStream() {
          @Override
          public void write(int nextByte) {
            batches.appendByte(nextByte);
          }

          @Override
          public void write(byte[] source, int offset, int length) {
            batches.append(source, offset, length);
          }
        };
    try (var stream = new ZstdOutputStreamNoFinalizer(payload, COMPRESSION_LEVEL)) {
      stream.write(records.getArray(), 0, records.getSize());
      stream.write(key.getArray(), 0, key.getSize());
      stream.write(records.getArray(), 0, writeVarInt(records.getArray(), 0, value.getSize()));
      stream.write(value.getArray(), 0, value.getSize());
      stream.write(0); // header count
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int payloadLength = batches.getSize() - start - BatchFormat.HEADER_BYTES;
    batches.setSize(start);
    finishBatch(payloadLength);
  }

  /** Writes the header before a payload that follows the complete batches. */
  private void finishBatch(int payloadLength) {
    byte[] bytes = batches.getArray();
    int start = batches.getSize();
    int payload = start + BatchFormat.HEADER_BYTES;
    // The leader epoch, producer id, producer epoch and base sequence stay at -1.
    Arrays.fill(bytes, start, payload, (byte) -1);
    ByteBuffer batch = ByteBuffer.wrap(bytes, start, payload - start + payloadLength).slice();
    batch.putInt(BatchFormat.LENGTH, batch.limit() - BatchFormat.LEADER_EPOCH);
    batch.put(BatchFormat.MAGIC, BatchFormat.MAGIC_VALUE);
    batch.putShort(BatchFormat.ATTRIBUTES, (short) BatchFormat.CODEC_ZSTD);
    batch.putInt(BatchFormat.LAST_OFFSET_DELTA, pendingCount - 1);
    batch.putInt(BatchFormat.RECORD_COUNT, pendingCount);
    sealBatch(batch);
    batches.setSize(payload + payloadLength);
    records.setSize(0);
    pendingCount = 0;
  }

  private void sealBatch(ByteBuffer batch) {
    batch.putLong(BatchFormat.BASE_OFFSET, flushedCount);
    batch.putLong(BatchFormat.BASE_TIMESTAMP, timestampMillis);
    batch.putLong(BatchFormat.MAX_TIMESTAMP, timestampMillis);
    batch.putInt(BatchFormat.CHECKSUM, BatchFormat.computeChecksum(batch));
    flushedCount = Math.addExact(flushedCount, batch.getInt(BatchFormat.RECORD_COUNT));
  }

  private static int getVarIntSize(int nonNegativeValue) {
    return (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(nonNegativeValue << 1 | 1)) / 7;
  }

  private static int writeVarInt(byte[] bytes, int start, int nonNegativeValue) {
    int position = start;
    int rest = nonNegativeValue << 1;
    for (; (rest & ~0x7F) != 0; rest >>>= 7) {
      bytes[position++] = (byte) (rest | 0x80);
    }
    bytes[position] = (byte) rest;
    return position + 1;
  }
}
