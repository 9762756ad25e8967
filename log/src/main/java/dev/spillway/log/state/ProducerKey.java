package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one batch of one producer, so that a retry commits once.
 *
 * @param sequence for {@link Kind#KAFKA} the first record's sequence, otherwise the request's
 * @param sourceRange present only for {@link Kind#SOURCE}
 */
public record ProducerKey(
    Kind kind, long producerId, int epoch, int sequence, @Nullable SourceRange sourceRange) {
  /** A batch of an at-least-once producer. Every attempt counts. */
  public static final ProducerKey ANONYMOUS = new ProducerKey(Kind.ANONYMOUS, 0, 0, 0);

  /** How a producer numbers its batches. */
  public enum Kind {
    ANONYMOUS,
    /** Per partition, from 0, by record, wrapping at 2^31. */
    KAFKA,
    /** Per table, from 0, by request, wrapping at 2^31. */
    SEQUENCED,
    /** One request under an idempotency key. */
    KEYED,
    /** Per table, by the offsets of a partition of another Kafka cluster. */
    SOURCE
  }

  private static final Kind[] KINDS = Kind.values();

  public ProducerKey(Kind kind, long producerId, int epoch, int sequence) {
    this(kind, producerId, epoch, sequence, null);
  }

  public static ProducerKey forSource(long sourceId, SourceRange range) {
    return new ProducerKey(Kind.SOURCE, sourceId, 0, 0, range);
  }

  public static ProducerKey forKafka(long producerId, int epoch, int baseSequence) {
    return new ProducerKey(Kind.KAFKA, producerId, epoch, baseSequence);
  }

  public static ProducerKey forSequence(String producerName, int sequence) {
    return new ProducerKey(Kind.SEQUENCED, hashName(producerName), 0, sequence);
  }

  public static ProducerKey forIdempotencyKey(String key) {
    return new ProducerKey(Kind.KEYED, hashName(key), 0, 0);
  }

  /** Returns the sequence that follows this batch, which has {@code recordCount} records. */
  public int getNextSequence(int recordCount) {
    return (sequence + (kind == Kind.KAFKA ? recordCount : 1)) & Integer.MAX_VALUE;
  }

  /** Returns the range of a key of {@link Kind#SOURCE}. */
  public SourceRange getSourceRange() {
    return Objects.requireNonNull(sourceRange);
  }

  private static long hashName(String name) {
    java.util.UUID hash = java.util.UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }

  static ProducerKey readFrom(WireReader reader) {
    Kind kind = reader.readEnum(KINDS);
    return kind == Kind.SOURCE
        ? forSource(reader.readVarLong(), SourceRange.readFrom(reader))
        : new ProducerKey(kind, reader.readVarLong(), reader.readVarInt(), reader.readVarInt());
  }

  void writeTo(WireWriter writer) {
    writer.writeEnum(kind).writeVarLong(producerId);
    if (sourceRange == null) {
      writer.writeVarInt(epoch).writeVarInt(sequence);
    } else {
      sourceRange.writeTo(writer);
    }
  }
}
