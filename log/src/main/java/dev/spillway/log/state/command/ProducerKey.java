package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one batch of one producer, so that a retry commits once.
 *
 * @param sequence for {@link Kind#KAFKA} the first record's sequence, otherwise the request's
 * @param creationMillis the time that an idempotency key states, or {@link #UNKNOWN_TIME}
 * @param sourceRange present only for {@link Kind#SOURCE}
 */
public record ProducerKey(
    Kind kind,
    long producerId,
    int epoch,
    int sequence,
    long creationMillis,
    @Nullable SourceRange sourceRange) {
  public static final long UNKNOWN_TIME = -1;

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

  /** The first 48 bits of a UUID of version 7 are its Unix time in milliseconds (RFC 9562). */
  private static final Pattern UUID_VERSION_7 =
      Pattern.compile(
          "\"?([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}\"?",
          Pattern.CASE_INSENSITIVE);

  public ProducerKey(Kind kind, long producerId, int epoch, int sequence) {
    this(kind, producerId, epoch, sequence, UNKNOWN_TIME, null);
  }

  public static ProducerKey forSource(long sourceId, SourceRange range) {
    return new ProducerKey(Kind.SOURCE, sourceId, 0, 0, UNKNOWN_TIME, range);
  }

  public static ProducerKey forKafka(long producerId, int epoch, int baseSequence) {
    return new ProducerKey(Kind.KAFKA, producerId, epoch, baseSequence);
  }

  public static ProducerKey forSequence(String producerName, int sequence) {
    return new ProducerKey(Kind.SEQUENCED, hashName(producerName), 0, sequence);
  }

  public static ProducerKey forIdempotencyKey(String key) {
    Matcher uuid = UUID_VERSION_7.matcher(key);
    long creationMillis =
        uuid.matches() ? Long.parseLong(uuid.group(1) + uuid.group(2), 16) : UNKNOWN_TIME;
    return new ProducerKey(Kind.KEYED, hashName(key), 0, 0, creationMillis, null);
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
    long producerId = reader.readVarLong();
    if (kind == Kind.KEYED && reader.getVersion() > 8) {
      return new ProducerKey(kind, producerId, 0, 0, reader.readLong(), null);
    }
    return kind == Kind.SOURCE
        ? forSource(producerId, SourceRange.readFrom(reader))
        : new ProducerKey(kind, producerId, reader.readVarInt(), reader.readVarInt());
  }

  public void writeTo(WireWriter writer) {
    writer.writeEnum(kind).writeVarLong(producerId);
    if (kind == Kind.KEYED) {
      writer.writeLong(creationMillis);
    } else if (sourceRange == null) {
      writer.writeVarInt(epoch).writeVarInt(sequence);
    } else {
      sourceRange.writeTo(writer);
    }
  }
}
