package dev.spillway.log.state.producer;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * For each table, the latest creation time that a forgotten idempotency key can have. An unknown
 * key that states a later time is new; any other may be a retry. For example, once a table has
 * forgotten a key that was last used at 12:00, it refuses unknown keys from up to 12:05.
 */
final class KeyHorizons {
  static final Duration MAX_KEY_AGE = Duration.ofHours(24);

  /** How far a client's clock may be ahead of the cluster's. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);

  private final Map<Integer, Long> expiredUseMillisByTable = new TreeMap<>();
  private long minExpiredUseMillis;

  void recordExpiredKey(int tableId, long lastUsedMillis) {
    expiredUseMillisByTable.merge(tableId, lastUsedMillis, Math::max);
  }

  /** Assumes that every table has forgotten the keys that were last used up to this time. */
  void resetTo(long lastUsedMillis) {
    expiredUseMillisByTable.clear();
    minExpiredUseMillis = lastUsedMillis;
  }

  /** Up to entry version 9, a key also counts as forgotten once it is {@link #MAX_KEY_AGE} old. */
  long getHorizonMillis(int tableId, long nowMillis, int entryVersion) {
    long useMillis =
        Math.max(minExpiredUseMillis, expiredUseMillisByTable.getOrDefault(tableId, 0L));
    return Math.max(
        useMillis + MAX_CLOCK_SKEW.toMillis(),
        entryVersion > 9 ? 0 : nowMillis - MAX_KEY_AGE.toMillis());
  }

  void removeDroppedTables(IntPredicate isDefinedTable) {
    expiredUseMillisByTable.keySet().removeIf(tableId -> !isDefinedTable.test(tableId));
  }

  void restore(WireReader reader) {
    minExpiredUseMillis = reader.readLong();
    for (int count = reader.readCount(); count > 0; count--) {
      expiredUseMillisByTable.put(reader.readVarInt(), reader.readVarLong());
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeLong(minExpiredUseMillis);
    writer.writeList(
        expiredUseMillisByTable.entrySet(),
        (entry, target) -> target.writeVarInt(entry.getKey()).writeVarLong(entry.getValue()));
  }
}
