package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.AppendResult.Status;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The histories of all producers of one kind, least recently used first. A history is kept for at
 * least {@code minAgeMillis}: while the table is full of younger ones, new producers are refused.
 */
final class ProducerTable {
  private record Key(long producerId, int tableId, int partition) {}

  private final ProducerKey.Kind kind;
  private final int capacity;
  private final long minAgeMillis;
  private final long maxAgeMillis;
  private final LinkedHashMap<Key, ProducerHistory> histories =
      new LinkedHashMap<>(16, 0.75f, true);
  private long highestExpiredId = Long.MIN_VALUE;

  ProducerTable(ProducerKey.Kind kind, int capacity, Duration minAge, Duration maxAge) {
    this.kind = kind;
    this.capacity = capacity;
    minAgeMillis = minAge.toMillis();
    maxAgeMillis = maxAge.toMillis();
  }

  /**
   * Judges {@code batch}, which {@code incarnation} has received, and records it at {@code
   * nextOffset} if it is new and not refused.
   */
  AppendResult sequence(BatchDescriptor batch, int incarnation, long nextOffset, long nowMillis) {
    boolean isKafka = kind == ProducerKey.Kind.KAFKA;
    Key key = new Key(batch.key().producerId(), batch.tableId(), isKafka ? batch.partition() : 0);
    ProducerHistory history = histories.get(key);
    if (history == null) {
      if (isKafka && batch.key().sequence() != 0 && key.producerId() <= highestExpiredId) {
        return AppendResult.reject(
            Status.UNKNOWN_PRODUCER, "the state of producer " + key.producerId() + " has expired");
      }
      if (histories.size() >= capacity && !removeOldest(nowMillis - minAgeMillis)) {
        return AppendResult.reject(
            Status.REFUSED,
            "the limit of "
                + capacity
                + " producer states or idempotency keys within "
                + minAgeMillis / 1000
                + " s is reached");
      }
      history = new ProducerHistory(kind);
      histories.put(key, history);
    }
    AppendResult verdict = history.judge(batch, nowMillis);
    if (verdict != null) {
      return verdict;
    }
    AppendResult result = admit(batch, nextOffset, nowMillis);
    if (!batch.isRefused()) {
      history.record(batch, incarnation, nextOffset, nowMillis);
    } else if (history.isUnused() && !isKafka) {
      histories.remove(key);
    }
    return result;
  }

  /** Returns the verdict on a batch that is not a retry. Its node adds the cause of a refusal. */
  static AppendResult admit(BatchDescriptor batch, long nextOffset, long nowMillis) {
    return batch.isRefused()
        ? AppendResult.reject(Status.REFUSED, "")
        : new AppendResult(Status.COMMITTED, nextOffset, nowMillis, "");
  }

  void expire(long nowMillis) {
    boolean isRemoved = true;
    while (isRemoved) {
      isRemoved = removeOldest(nowMillis - maxAgeMillis);
    }
  }

  private boolean removeOldest(long usedBeforeMillis) {
    Map.Entry<Key, ProducerHistory> oldest = histories.firstEntry();
    if (oldest == null || oldest.getValue().getLastUsedMillis() >= usedBeforeMillis) {
      return false;
    }
    highestExpiredId = Math.max(highestExpiredId, oldest.getKey().producerId());
    histories.pollFirstEntry();
    return true;
  }

  void restore(WireReader reader) {
    highestExpiredId = reader.readLong();
    for (int count = reader.readCount(); count > 0; count--) {
      ProducerHistory history = new ProducerHistory(kind);
      histories.put(
          new Key(reader.readVarLong(), reader.readVarInt(), reader.readVarInt()), history);
      history.restore(reader);
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeLong(highestExpiredId).writeVarInt(histories.size());
    histories.forEach(
        (key, history) -> {
          writer.writeVarLong(key.producerId()).writeVarInt(key.tableId());
          history.writeTo(writer.writeVarInt(key.partition()));
        });
  }
}
