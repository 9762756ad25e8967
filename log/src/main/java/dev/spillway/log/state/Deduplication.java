package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.time.Duration;
import java.util.List;

/** Decides whether a batch is new, for every kind of producer. */
final class Deduplication {
  private static final Duration MIN_AGE = Duration.ofMinutes(10);
  private static final Duration MAX_AGE = Duration.ofDays(7);

  private final ProducerTable kafka =
      new ProducerTable(ProducerKey.Kind.KAFKA, 300_000, MIN_AGE, MAX_AGE);
  private final ProducerTable sequenced =
      new ProducerTable(ProducerKey.Kind.SEQUENCED, 50_000, MIN_AGE, MAX_AGE);
  private final ProducerTable keyed =
      new ProducerTable(ProducerKey.Kind.KEYED, 300_000, MIN_AGE, MIN_AGE);
  private final List<ProducerTable> tables = List.of(kafka, sequenced, keyed);

  AppendResult sequence(BatchDescriptor batch, int incarnation, long nextOffset, long nowMillis) {
    return switch (batch.key().kind()) {
      case ANONYMOUS -> ProducerTable.admit(batch, nextOffset, nowMillis);
      case KAFKA -> kafka.sequence(batch, incarnation, nextOffset, nowMillis);
      case SEQUENCED -> sequenced.sequence(batch, incarnation, nextOffset, nowMillis);
      case KEYED -> keyed.sequence(batch, incarnation, nextOffset, nowMillis);
    };
  }

  void expire(long nowMillis) {
    tables.forEach(table -> table.expire(nowMillis));
  }

  void restore(WireReader reader) {
    tables.forEach(table -> table.restore(reader));
  }

  void writeTo(WireWriter writer) {
    tables.forEach(table -> table.writeTo(writer));
  }
}
