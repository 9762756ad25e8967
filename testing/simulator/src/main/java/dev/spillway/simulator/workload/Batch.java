package dev.spillway.simulator.workload;

import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.simulator.cluster.EventTimeView;
import dev.spillway.simulator.cluster.Schema;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * A producer's batch and the events in it. Batches are not compressed, and the key of the first
 * record holds the id, so that checkers can find a batch on a disk.
 */
public record Batch(int id, List<Event> events, ProducerBatch request) {

  private static final long MARKER = 0x7E42_4154_4348_237EL;
  private static final int MARKER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int MAX_EVENT_COUNT = 6;
  private static final int PRODUCT_COUNT = 12;

  /** The products of a keyed table. */
  static final int KEY_COUNT = 2 * PRODUCT_COUNT;

  /**
   * One event. Amounts are large random numbers, so a sum identifies the events that it covers.
   *
   * @param isMalformed whether the event is sent as invalid JSON, and so is a dead letter
   * @param timeMillis its event time, or {@link #NO_TIME}
   */
  public record Event(int product, long amount, boolean isMalformed, long timeMillis) {
    public static final long NO_TIME = -1;

    /** The amount of a tombstone, which deletes its product from a keyed table. */
    public static final long DELETED = -1;

    public Event(int product, long amount, boolean isMalformed) {
      this(product, amount, isMalformed, NO_TIME);
    }

    private SimpleRecord toRecord(byte @Nullable [] key) {
      return amount == DELETED
          ? new SimpleRecord(0, Integer.toString(product).getBytes(StandardCharsets.UTF_8), null)
          : new SimpleRecord(0, key, encode());
    }

    private byte[] encode() {
      String time = timeMillis == NO_TIME ? "" : ",\"millis\":" + timeMillis;
      String json =
          "{\"product\":" + product + ",\"amount\":" + amount + time + (isMalformed ? "" : "}");
      return json.getBytes(StandardCharsets.UTF_8);
    }
  }

  /** Only the first table gets several keys and malformed events. */
  public static Batch generate(
      int id, int tableId, ProducerKey key, int partition, RandomGenerator random) {
    List<Event> events = new ArrayList<>();
    for (int count = 1 + random.nextInt(MAX_EVENT_COUNT); count > 0; count--) {
      events.add(
          tableId == Schema.TABLE_ID
              ? new Event(
                  random.nextInt(PRODUCT_COUNT), random.nextLong(1L << 40), random.nextInt(40) == 0)
              : new Event(0, random.nextLong(1L << 40), false));
    }
    return create(id, tableId, key, partition, events);
  }

  /** Returns a copy whose events have times around {@code nowMillis}. A few are late or invalid. */
  Batch withEventTimes(long nowMillis, RandomGenerator random) {
    List<Event> timed = new ArrayList<>();
    for (Event event : events) {
      long timeMillis =
          switch (random.nextInt(60)) {
            case 0 -> Event.NO_TIME;
            case 1 -> nowMillis + 3_600_000;
            case 2 -> nowMillis + random.nextLong(random.nextInt(4) == 0 ? 12_000 : 1500);
            case 3, 4, 5, 6 -> nowMillis - random.nextLong(5000);
            default -> nowMillis - random.nextLong(EventTimeView.DELAY_MILLIS / 2);
          };
      timed.add(new Event(event.product, event.amount, event.isMalformed, timeMillis));
    }
    return create(id, getTableId(), request.key(), request.partition(), timed);
  }

  /** Returns changes of a keyed table. The first one, whose key is the marker, is no deletion. */
  static Batch generateChanges(
      int id, int tableId, ProducerKey key, int partition, RandomGenerator random) {
    List<Event> events = new ArrayList<>();
    for (int count = 1 + random.nextInt(MAX_EVENT_COUNT); count > 0; count--) {
      // Rare products keep a row or a deletion through several compactions.
      int product =
          random.nextInt(20) == 0 ? random.nextInt(KEY_COUNT) : random.nextInt(PRODUCT_COUNT / 2);
      boolean isDeletion = !events.isEmpty() && random.nextInt(3) == 0;
      events.add(new Event(product, isDeletion ? Event.DELETED : random.nextLong(1L << 40), false));
    }
    return create(id, tableId, key, partition, events);
  }

  /** Returns a batch of the first partition that has no dead letters. */
  static Batch generateWellFormed(
      int id, int tableId, ProducerKey key, int eventCount, RandomGenerator random) {
    List<Event> events = new ArrayList<>();
    while (events.size() < eventCount) {
      events.add(new Event(random.nextInt(PRODUCT_COUNT), random.nextLong(1L << 40), false));
    }
    return create(id, tableId, key, 0, events);
  }

  private static Batch create(
      int id, int tableId, ProducerKey key, int partition, List<Event> events) {
    SimpleRecord[] records = new SimpleRecord[events.size()];
    byte[] marker = ByteBuffer.allocate(MARKER_BYTES).putLong(MARKER).putInt(id).array();
    for (int index = 0; index < records.length; index++) {
      records[index] = events.get(index).toRecord(index == 0 ? marker : null);
    }
    ByteBuffer encoded = MemoryRecords.withRecords(Compression.NONE, records).buffer();
    ProducerBatch request = new ProducerBatch(tableId, partition, key, records.length, id, encoded);
    return new Batch(id, List.copyOf(events), request);
  }

  /** Returns the id of each batch that occurs in {@code bytes}, by its index in that buffer. */
  public static Map<Integer, Integer> findIds(ByteBuffer bytes) {
    Map<Integer, Integer> idsByIndex = new HashMap<>();
    for (int index = bytes.position(); index + MARKER_BYTES <= bytes.limit(); index++) {
      if (bytes.getLong(index) == MARKER) {
        idsByIndex.put(index, bytes.getInt(index + Long.BYTES));
      }
    }
    return idsByIndex;
  }

  public int getTableId() {
    return request.tableId();
  }

  @Override
  public String toString() {
    return "batch " + id + " " + request.key();
  }
}
