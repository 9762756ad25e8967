package dev.spillway.log.state.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.time.LostHistory;
import java.util.List;

/**
 * The offsets that a stream skips, because a {@link LostHistory} may have used them. A reader at
 * the start of the gap has read nothing of that history, and continues at its end.
 *
 * @param startOffsets the end offset of each partition when the history was lost
 * @param endOffset the offset of the next row of every partition
 * @param nextWindowStartMillis the start of the view's first window that was not published when the
 *     history was lost, or 0 if the stream is no view or was created later
 */
public record OffsetGap(
    LostHistory.Interval interval,
    List<Long> startOffsets,
    long endOffset,
    long nextWindowStartMillis) {

  /** Returns whether only a reader of the lost history can be at {@code offset}. */
  public boolean isLost(int partition, long offset) {
    return startOffsets.get(partition) < offset && offset < endOffset;
  }

  static OffsetGap readFrom(WireReader reader) {
    return new OffsetGap(
        LostHistory.Interval.readFrom(reader),
        List.copyOf(reader.readList(WireReader::readVarLong)),
        reader.readVarLong(),
        reader.readVarLong());
  }

  void writeTo(WireWriter writer) {
    interval.writeTo(writer);
    writer.writeList(startOffsets, (offset, target) -> target.writeVarLong(offset));
    writer.writeVarLong(endOffset).writeVarLong(nextWindowStartMillis);
  }
}
