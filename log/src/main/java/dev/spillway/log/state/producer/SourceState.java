package dev.spillway.log.state.producer;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.SourcePosition;
import dev.spillway.log.state.command.SourceRange;
import dev.spillway.log.state.migration.Version8SourceOffsets;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The position of one source partition in a table, which commits with each batch.
 *
 * <p>All records up to the position are stored, and no later one. A task starts at the position,
 * and each of its batches names the end of the previous one. For example, at position 20 the
 * offsets 10 to 19 are a duplicate, 15 to 24 must be cut at 20, and a batch that requires 30 waits
 * for its predecessor.
 */
final class SourceState {
  /** Empty once there is a {@link #position}. */
  private Version8SourceOffsets oldOffsets = new Version8SourceOffsets();

  private @Nullable SourcePosition position;

  Optional<SourcePosition> findPosition() {
    return Optional.ofNullable(position)
        .or(
            () ->
                oldOffsets
                    .findEnd()
                    .map(
                        end ->
                            new SourcePosition(
                                0, end.offset(), end.epoch(), SourcePosition.UNKNOWN_CHECKSUM)));
  }

  long getByteCount() {
    return oldOffsets.getByteCount();
  }

  boolean mayGrow(SourceRange range) {
    return range.version8Range() != null && oldOffsets.mayGrow(range.version8Range());
  }

  boolean hasPredecessor(SourceRange range) {
    return range.version8Range() == null
        ? range.requiredOffset() <= getEndOffset(range.end().generation())
        : oldOffsets.hasPredecessor(range.version8Range());
  }

  /** Returns the outcome of a batch whose predecessor is stored, or null if it is new. */
  @Nullable AppendResult classifyRange(SourceRange range) {
    var duplicate = new AppendResult(Status.DUPLICATE, -1, -1, "");
    if (range.version8Range() != null) {
      return oldOffsets.isNew(range.version8Range()) ? null : duplicate;
    }
    if (position != null && range.end().generation() < position.generation()) {
      return AppendResult.reject(
          Status.CONFLICT, "another task has moved the position of the source; restart this task");
    }
    long endOffset = getEndOffset(range.end().generation());
    if (range.end().endOffset() <= endOffset) {
      return duplicate;
    }
    return range.firstOffset() < endOffset ? AppendResult.forOverlap(endOffset) : null;
  }

  void recordRange(SourceRange range) {
    if (range.version8Range() != null) {
      oldOffsets.addRange(range.version8Range());
      return;
    }
    if (position == null) {
      oldOffsets = new Version8SourceOffsets();
    }
    position = range.end();
  }

  private long getEndOffset(int generation) {
    return findPosition()
        .filter(current -> current.generation() == generation)
        .map(SourcePosition::endOffset)
        .orElse(0L);
  }

  void restore(WireReader reader) {
    if (reader.getVersion() > 8 && reader.readBoolean()) {
      position = SourcePosition.readFrom(reader);
    } else {
      oldOffsets.restore(reader);
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeBoolean(position != null);
    if (position == null) {
      oldOffsets.writeTo(writer);
    } else {
      position.writeTo(writer);
    }
  }
}
