package dev.spillway.testkit.generator;

import static java.util.Objects.requireNonNull;

import dev.spillway.testkit.workload.EventEncoder;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.Schedule;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * The compressed batches of one producer. Each batch size has a ring with 1 s of events from the
 * part of the schedule that first needs it, so a window has as many keys as with new events. Sizes
 * above that of the linger time serve a backlog, which a stock producer also sends in larger
 * batches. Not thread-safe.
 */
final class BatchPool {
  // The positions of fields in the header of a Kafka batch.
  private static final int ATTRIBUTES_POSITION = 21;
  private static final int PRODUCER_ID_POSITION = 43;
  private static final int BASE_SEQUENCE_POSITION = 53;

  /** The most linger times of the peak rate that one batch holds. */
  private static final int MAX_BACKLOG_FACTOR = 8;

  /** Bounds the uncompressed size of a batch that serves a backlog. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final EventGenerator generator;
  private final EventEncoder encoder;
  private final Compression compression;
  private final long stride;
  private final long lingerMicros;
  private final int maxCount;
  private final int maxBacklogCount;
  private final int ringLength;
  private final NavigableMap<Integer, Queue<Batch>> ringsByCount = new TreeMap<>();

  /** The encoding of {@code events}, without a producer's id and sequence. */
  record Batch(EventRange events, ByteBuffer bytes) {
    MemoryRecords createRecords(long producerId, short epoch, int sequence) {
      ByteBuffer copy = ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
      copy.putLong(PRODUCER_ID_POSITION, producerId)
          .putShort(PRODUCER_ID_POSITION + Long.BYTES, epoch);
      copy.putInt(BASE_SEQUENCE_POSITION, sequence);
      CRC32C checksum = new CRC32C();
      checksum.update(copy.duplicate().position(ATTRIBUTES_POSITION));
      return MemoryRecords.readableRecords(
          copy.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue()));
    }
  }

  /** Encodes all batches that the producer's schedule needs. */
  BatchPool(EventGenerator generator, int producerIndex) {
    this.generator = generator;
    LoadSpec spec = generator.getSpec();
    encoder = new EventEncoder(spec.events(), System.currentTimeMillis());
    compression =
        switch (spec.producers().compression()) {
          case ZSTD -> Compression.zstd().level(1).build();
          case GZIP -> Compression.gzip().level(1).build();
          default ->
              Compression.of(spec.producers().compression().name().toLowerCase(Locale.ROOT))
                  .build();
        };
    stride = spec.producers().count();
    lingerMicros = 1000L * Math.max(1, spec.producers().lingerMillis());
    maxCount =
        (int) Math.max(1, spec.rates().burstRate() * (double) lingerMicros / 1e6 / (double) stride);
    int fullCount = MAX_BATCH_BYTES / encoder.encodeEvent(generator.generateEvent(0)).length;
    maxBacklogCount = Math.clamp(fullCount, maxCount, MAX_BACKLOG_FACTOR * maxCount);
    ringLength = (int) Math.ceilDiv(1_000_000, lingerMicros);
    fillRings(producerIndex);
  }

  /** Returns the largest batch of at most {@code dueCount} events, which must be positive. */
  Batch takeBatch(int dueCount) {
    Queue<Batch> ring = requireNonNull(ringsByCount.floorEntry(dueCount)).getValue();
    ring.add(ring.element());
    return ring.remove();
  }

  /** Returns {@link #maxCount}, halved until that many events are due within the linger time. */
  int computeCount(long firstIndex) {
    Schedule schedule = generator.getSchedule();
    long endIndex = schedule.countDueEvents(schedule.getScheduledMicros(firstIndex) + lingerMicros);
    int count = maxCount;
    while (count > 1 && firstIndex + (count - 1) * stride >= endIndex) {
      count /= 2;
    }
    return count;
  }

  private void fillRings(int producerIndex) {
    NavigableMap<Integer, Long> firstIndexByCount = new TreeMap<>();
    long index = producerIndex;
    do {
      int count = computeCount(index);
      firstIndexByCount.putIfAbsent(count, index);
      index += count * stride;
    } while (index < generator.getSchedule().getEventCount());
    long peakIndex = firstIndexByCount.lastEntry().getValue();
    for (int count = maxCount; count > 0; count /= 2) {
      fillRing(firstIndexByCount.getOrDefault(count, peakIndex), count, ringLength);
    }
    for (int factor = 2; factor * maxCount <= maxBacklogCount; factor *= 2) {
      fillRing(peakIndex, factor * maxCount, Math.ceilDiv(ringLength, factor));
    }
  }

  private void fillRing(long firstIndex, int count, int length) {
    Queue<Batch> ring = new ArrayDeque<>();
    while (ring.size() < length) {
      ring.add(encodeBatch(new EventRange(firstIndex + stride * count * ring.size(), count)));
    }
    ringsByCount.put(count, ring);
  }

  private Batch encodeBatch(EventRange events) {
    SimpleRecord[] records = new SimpleRecord[events.count()];
    Arrays.setAll(
        records,
        offset ->
            new SimpleRecord(
                0,
                encoder.encodeEvent(
                    generator.generateEvent(events.firstIndex() + offset * stride))));
    ByteBuffer bytes = MemoryRecords.withRecords(compression, records).buffer();
    // The builder's buffer has the uncompressed size.
    return new Batch(events, ByteBuffer.allocate(bytes.remaining()).put(bytes).flip());
  }
}
