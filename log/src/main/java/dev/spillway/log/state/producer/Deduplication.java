package dev.spillway.log.state.producer;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey.Kind;
import dev.spillway.log.state.command.SourcePosition;
import dev.spillway.log.state.time.TimeGaps;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Decides whether a batch is new, for every kind of producer. */
public final class Deduplication {
  /** A retry is always recognized for this long after the previous attempt. */
  public static final Duration RETRY_PERIOD = Duration.ofMinutes(10);

  /**
   * What is remembered for one table.
   *
   * @param kafkaStateCount the pairs of Kafka producer and partition, and the source partitions
   * @param refusalReason why new producers or idempotency keys are refused now
   */
  public record Usage(
      int kafkaStateCount,
      int httpProducerCount,
      int idempotencyKeyCount,
      Optional<String> refusalReason) {}

  private final ProducerMemory memory = new ProducerMemory();
  private final ProducerTable kafka =
      new ProducerTable(Kind.KAFKA, "Kafka producer states", 300_000, memory);
  private final ProducerTable sequenced =
      new ProducerTable(Kind.SEQUENCED, "HTTP producer states", 50_000, memory);
  private final ProducerTable keyed =
      new ProducerTable(Kind.KEYED, "idempotency keys", 300_000, memory);
  private final ProducerTable sources =
      new ProducerTable(Kind.SOURCE, "source partitions", Integer.MAX_VALUE, memory);
  private final List<ProducerTable> tables = List.of(kafka, sequenced, keyed, sources);

  public Deduplication() {}

  public ProducerMemory getMemory() {
    return memory;
  }

  public Usage getUsage(int tableId, long nowMillis) {
    return new Usage(
        kafka.getHistoryCount(tableId) + sources.getHistoryCount(tableId),
        sequenced.getHistoryCount(tableId),
        keyed.getHistoryCount(tableId),
        tables.stream()
            .flatMap(table -> table.findRefusal(tableId, nowMillis).stream())
            .map(AppendResult::message)
            .findFirst());
  }

  public Optional<SourcePosition> findSourcePosition(int tableId, long sourceId) {
    return sources.findHistory(tableId, sourceId).flatMap(ProducerHistory::findSourcePosition);
  }

  /** Returns whether {@code batch} is a Kafka producer's retry of a remembered, stored batch. */
  public boolean isStoredKafkaBatch(BatchDescriptor batch) {
    return batch.key().kind() == Kind.KAFKA
        && kafka
            .findHistory(batch.tableId(), batch.key().producerId(), batch.partition())
            .map(history -> history.findRetryOutcome(batch))
            .filter(AppendResult::isAcknowledged)
            .isPresent();
  }

  public AppendResult sequence(
      BatchDescriptor batch, int incarnation, long nextOffset, long nowMillis, int entryVersion) {
    ProducerTable table =
        switch (batch.key().kind()) {
          case ANONYMOUS -> null;
          case KAFKA -> kafka;
          case SEQUENCED -> sequenced;
          case KEYED -> keyed;
          case SOURCE -> sources;
        };
    AppendResult outcome =
        table == null
            ? ProducerTable.admit(batch, nextOffset, nowMillis)
            : table.sequence(batch, incarnation, nextOffset, nowMillis, entryVersion);
    if (batch.isPathChange() && batch.key().kind() == Kind.KAFKA) {
      kafka.recordPathChange(batch, nowMillis);
    }
    return outcome;
  }

  public void expire(long nowMillis, TimeGaps gaps, IntPredicate isDefinedTable, int entryVersion) {
    tables.forEach(table -> table.expire(nowMillis, gaps, isDefinedTable, entryVersion));
  }

  /** See {@link ProducerTable#recordRestore}. */
  public void recordRestore(int nextTableId, long nowMillis) {
    kafka.recordRestore(nextTableId, nowMillis);
  }

  /** Snapshots up to version 9 do not say which keys were forgotten by {@code nowMillis}. */
  public void resetKeyHorizons(long nowMillis) {
    keyed.getHorizons().resetTo(nowMillis - RETRY_PERIOD.toMillis());
  }

  public void restore(WireReader reader) {
    List.of(kafka, sequenced, keyed).forEach(table -> table.restore(reader));
    if (reader.getVersion() > 6) {
      sources.restore(reader);
    }
    if (reader.getVersion() > 4) {
      memory.restore(reader);
    }
    if (reader.getVersion() > 8) {
      keyed.getHorizons().restore(reader);
    }
  }

  public void writeTo(WireWriter writer) {
    tables.forEach(table -> table.writeTo(writer));
    memory.writeTo(writer);
    keyed.getHorizons().writeTo(writer);
  }
}
