package dev.spillway.log.state.producer;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult.Status;
import dev.spillway.log.state.time.TimeGaps;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The histories of all producers of one kind. A table with {@code capacity} histories replaces its
 * oldest for a new producer, or refuses that producer if all are younger than {@link #MIN_AGE}.
 */
final class ProducerTable {
  static final Duration MIN_AGE = Deduplication.RETRY_PERIOD;
  private static final Duration MAX_PRODUCER_AGE = Duration.ofDays(7);

  /**
   * A task without its position would copy the source again, so that lasts as long as its table.
   */
  private static final Duration MAX_SOURCE_AGE = ChronoUnit.MILLENNIA.getDuration();

  private record Key(long producerId, int partition) {}

  private final ProducerKey.Kind kind;
  private final String description;
  private final int capacity;
  private final ProducerMemory memory;

  /** The histories of a table are never empty, and the least recently used is first. */
  private final Map<Integer, SequencedMap<Key, ProducerHistory>> historiesByTable = new TreeMap<>();

  private final KeyHorizons horizons = new KeyHorizons();
  private int historyCount;
  private long highestExpiredId = Long.MIN_VALUE;

  /**
   * An unknown producer of a table with a lower id may have lost batches in a restore, so it must
   * not resume. That lasts until its history would have expired, had the backup included it.
   */
  private int minResumableTableId;

  private long restoreMillis;

  ProducerTable(ProducerKey.Kind kind, String description, int capacity, ProducerMemory memory) {
    this.memory = memory;
    this.kind = kind;
    this.description = description;
    this.capacity = capacity;
  }

  /**
   * Judges {@code batch}, which {@code incarnation} has received, and records it at {@code
   * nextOffset} if it is new and not refused.
   */
  AppendResult sequence(
      BatchDescriptor batch, int incarnation, long nextOffset, long nowMillis, int entryVersion) {
    boolean isVersion3 = entryVersion == 3;
    boolean isKafka = kind == ProducerKey.Kind.KAFKA;
    Key key = new Key(batch.key().producerId(), isKafka ? batch.partition() : 0);
    boolean isPossiblyExpired =
        isKafka && key.producerId() <= highestExpiredId && batch.tableId() >= minResumableTableId;
    var histories = historiesByTable.get(batch.tableId());
    ProducerHistory history = histories == null ? null : histories.get(key);
    if (history == null) {
      Optional<AppendResult> refusal =
          isVersion3
              ? reserveInVersion3(isPossiblyExpired && batch.key().sequence() != 0, nowMillis)
              : findKeyExpiry(batch, nowMillis, entryVersion)
                  .or(() -> reserve(batch.tableId(), nowMillis));
      if (refusal.isPresent()) {
        return refusal.get();
      }
      history = addHistory(batch.tableId(), key);
    }
    getOrCreateHistories(batch.tableId()).putLast(key, history);
    AppendResult outcome =
        history.classifyBatch(batch, nowMillis, isPossiblyExpired && !isVersion3, entryVersion);
    if (outcome != null) {
      return outcome;
    }
    AppendResult result = admit(batch, nextOffset, nowMillis);
    if (!batch.isRefused()) {
      Optional<AppendResult> refusal =
          !history.mayGrow(batch.key(), entryVersion) || history.isUnused()
              ? Optional.empty()
              : memory.findRefusal(kind, batch.tableId(), false);
      if (refusal.isPresent()) {
        return refusal.get();
      }
      long oldBytes = history.getByteCount();
      history.record(batch, incarnation, nextOffset, nowMillis, entryVersion);
      memory.addBytes(kind, batch.tableId(), history.getByteCount() - oldBytes);
    } else if (history.isUnused() && !isKafka) {
      removeHistory(batch.tableId(), key);
    }
    return result;
  }

  /** Keeps the producer's latest batches beyond its next ones. See {@link ProducerHistory}. */
  void recordPathChange(BatchDescriptor batch, long nowMillis) {
    findHistory(batch.tableId(), batch.key().producerId(), batch.partition())
        .ifPresent(
            history -> {
              long oldBytes = history.getByteCount();
              history.saveRing(nowMillis);
              memory.addBytes(kind, batch.tableId(), history.getByteCount() - oldBytes);
            });
  }

  /** Returns the outcome of an unknown idempotency key, if the table may have forgotten it. */
  private Optional<AppendResult> findKeyExpiry(
      BatchDescriptor batch, long nowMillis, int entryVersion) {
    long creationMillis = batch.key().creationMillis();
    if (creationMillis == ProducerKey.UNKNOWN_TIME) {
      return Optional.empty();
    }
    long horizonMillis = horizons.getHorizonMillis(batch.tableId(), nowMillis, entryVersion);
    if (creationMillis > horizonMillis) {
      return Optional.empty();
    }
    String cause =
        "the key is from %s, and the table knows only keys after %s; an earlier attempt may be stored"
            .formatted(Instant.ofEpochMilli(creationMillis), Instant.ofEpochMilli(horizonMillis));
    return Optional.of(AppendResult.reject(Status.EXPIRED_KEY, cause));
  }

  /** The tables below {@code nextTableId} have lost their latest batches by {@code nowMillis}. */
  void recordRestore(int nextTableId, long nowMillis) {
    minResumableTableId = nextTableId;
    restoreMillis = nowMillis;
  }

  KeyHorizons getHorizons() {
    return horizons;
  }

  /** Returns the outcome of a batch that is not a retry. Its node adds the cause of a refusal. */
  static AppendResult admit(BatchDescriptor batch, long nextOffset, long nowMillis) {
    return batch.isRefused()
        ? AppendResult.reject(Status.REFUSED, "")
        : new AppendResult(Status.COMMITTED, nextOffset, nowMillis, "");
  }

  Optional<ProducerHistory> findHistory(int tableId, long producerId) {
    return findHistory(tableId, producerId, 0);
  }

  Optional<ProducerHistory> findHistory(int tableId, long producerId, int partition) {
    return Optional.ofNullable(historiesByTable.get(tableId))
        .map(histories -> histories.get(new Key(producerId, partition)));
  }

  int getHistoryCount(int tableId) {
    var histories = historiesByTable.get(tableId);
    return histories == null ? 0 : histories.size();
  }

  /** Returns the outcome of a new producer of {@code tableId}, if it would be refused. */
  Optional<AppendResult> findRefusal(int tableId, long nowMillis) {
    if (getHistoryCount(tableId) < capacity) {
      return memory.findRefusal(kind, tableId, true);
    }
    long waitMillis = getOldestUseMillis(tableId) + MIN_AGE.toMillis() + 1 - nowMillis;
    if (waitMillis <= 0) {
      return Optional.empty();
    }
    String cause =
        "the table has reached its limit of %d %s used within %d s"
            .formatted(capacity, description, MIN_AGE.toSeconds());
    return Optional.of(AppendResult.refuseFor(waitMillis, cause));
  }

  private Optional<AppendResult> reserve(int tableId, long nowMillis) {
    Optional<AppendResult> refusal = findRefusal(tableId, nowMillis);
    if (refusal.isEmpty() && getHistoryCount(tableId) >= capacity) {
      removeOldest(tableId, nowMillis - MIN_AGE.toMillis());
    }
    return refusal;
  }

  /** In entry version 3, all tables share the capacity, and an expired producer cannot resume. */
  private Optional<AppendResult> reserveInVersion3(boolean isExpired, long nowMillis) {
    boolean isAdmitted =
        !isExpired
            && (historyCount < capacity
                || removeOldest(findLeastRecentTableId(), nowMillis - MIN_AGE.toMillis()));
    return isAdmitted ? Optional.empty() : Optional.of(AppendResult.reject(Status.REFUSED, ""));
  }

  private int findLeastRecentTableId() {
    return historiesByTable.keySet().stream()
        .min(Comparator.comparingLong(this::getOldestUseMillis))
        .orElseThrow();
  }

  /**
   * Up to entry version 4, tables past an equal share of one capacity lose their idle histories.
   */
  void expire(long nowMillis, TimeGaps gaps, IntPredicate isDefinedTable, int entryVersion) {
    int tableCount = historiesByTable.size();
    for (int tableId : historiesByTable.keySet().toArray(Integer[]::new)) {
      boolean isDropped = entryVersion > 3 && !isDefinedTable.test(tableId);
      boolean isRemoved = true;
      while (isRemoved) {
        boolean exceedsShare =
            entryVersion <= 4
                && historyCount > capacity
                && getHistoryCount(tableId) > capacity / tableCount;
        long ageMillis = exceedsShare ? MIN_AGE.toMillis() : getMaxAge(entryVersion).toMillis();
        isRemoved =
            removeOldest(
                tableId,
                isDropped ? Long.MAX_VALUE : gaps.computeCutoffMillis(ageMillis, nowMillis));
      }
    }
    horizons.removeDroppedTables(isDefinedTable);
    if (minResumableTableId > 0
        && restoreMillis < gaps.computeCutoffMillis(MAX_PRODUCER_AGE.toMillis(), nowMillis)) {
      minResumableTableId = 0;
    }
  }

  /** Keys stay past their promised time only in memory that no new producer or key needs. */
  private Duration getMaxAge(int entryVersion) {
    if (kind == ProducerKey.Kind.SOURCE && entryVersion > 8) {
      return MAX_SOURCE_AGE;
    }
    if (kind != ProducerKey.Kind.KEYED) {
      return MAX_PRODUCER_AGE;
    }
    return entryVersion <= 8 || memory.isHalfFull() ? MIN_AGE : KeyHorizons.MAX_KEY_AGE;
  }

  private long getOldestUseMillis(int tableId) {
    var histories = historiesByTable.get(tableId);
    return histories == null
        ? Long.MAX_VALUE
        : histories.firstEntry().getValue().getLastUsedMillis();
  }

  private boolean removeOldest(int tableId, long usedBeforeMillis) {
    if (getOldestUseMillis(tableId) >= usedBeforeMillis) {
      return false;
    }
    if (kind == ProducerKey.Kind.KEYED) {
      horizons.recordExpiredKey(tableId, getOldestUseMillis(tableId));
    }
    Key key = getOrCreateHistories(tableId).firstEntry().getKey();
    highestExpiredId = Math.max(highestExpiredId, key.producerId());
    removeHistory(tableId, key);
    return true;
  }

  private SequencedMap<Key, ProducerHistory> getOrCreateHistories(int tableId) {
    return historiesByTable.computeIfAbsent(tableId, _ -> new LinkedHashMap<>());
  }

  private ProducerHistory addHistory(int tableId, Key key) {
    ProducerHistory history = new ProducerHistory(kind);
    getOrCreateHistories(tableId).put(key, history);
    historyCount++;
    memory.addBytes(kind, tableId, history.getByteCount());
    return history;
  }

  private void removeHistory(int tableId, Key key) {
    var histories = getOrCreateHistories(tableId);
    memory.addBytes(kind, tableId, -Objects.requireNonNull(histories.remove(key)).getByteCount());
    historyCount--;
    if (histories.isEmpty()) {
      historiesByTable.remove(tableId);
    }
  }

  void restore(WireReader reader) {
    highestExpiredId = reader.readLong();
    if (reader.getVersion() > 9) {
      recordRestore(reader.readVarInt(), reader.readVarLong());
    }
    for (int count = reader.readCount(); count > 0; count--) {
      long producerId = reader.readVarLong();
      int tableId = reader.readVarInt();
      ProducerHistory history = addHistory(tableId, new Key(producerId, reader.readVarInt()));
      long emptyBytes = history.getByteCount();
      history.restore(reader);
      memory.addBytes(kind, tableId, history.getByteCount() - emptyBytes);
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeLong(highestExpiredId);
    if (writer.getVersion() > 9) {
      writer.writeVarInt(minResumableTableId).writeVarLong(restoreMillis);
    }
    writer.writeVarInt(historyCount);
    historiesByTable.forEach(
        (tableId, histories) ->
            histories.forEach(
                (key, history) -> {
                  writer.writeVarLong(key.producerId()).writeVarInt(tableId);
                  history.writeTo(writer.writeVarInt(key.partition()));
                }));
  }
}
