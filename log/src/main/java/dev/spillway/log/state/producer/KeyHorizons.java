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

  private final Map<Integer, Long> forgottenUseMillisByTable = new TreeMap<>();
  private long minForgottenUseMillis;

  void recordForgottenKey(int tableId, long lastUsedMillis) {
    forgottenUseMillisByTable.merge(tableId, lastUsedMillis, Math::max);
  }

  /** Assumes that every table has forgotten the keys that were last used up to this time. */
  void resetTo(long lastUsedMillis) {
    forgottenUseMillisByTable.clear();
    minForgottenUseMillis = lastUsedMillis;
  }

  long getHorizonMillis(int tableId, long nowMillis) {
    long useMillis =
        Math.max(minForgottenUseMillis, forgottenUseMillisByTable.getOrDefault(tableId, 0L));
    return Math.max(useMillis + MAX_CLOCK_SKEW.toMillis(), nowMillis - MAX_KEY_AGE.toMillis());
  }

  void removeDroppedTables(IntPredicate isDefinedTable) {
    forgottenUseMillisByTable.keySet().removeIf(tableId -> !isDefinedTable.test(tableId));
  }

  void restore(WireReader reader) {
    minForgottenUseMillis = reader.readLong();
    for (int count = reader.readCount(); count > 0; count--) {
      forgottenUseMillisByTable.put(reader.readVarInt(), reader.readVarLong());
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeLong(minForgottenUseMillis);
    writer.writeList(
        forgottenUseMillisByTable.entrySet(),
        (entry, target) -> target.writeVarInt(entry.getKey()).writeVarLong(entry.getValue()));
  }
}
