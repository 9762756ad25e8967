package dev.spillway.log.state.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * The offsets of each view's last two receipts. All views' receipts expire together, so only these
 * show that the reader of a view with long windows has lost none between them.
 */
final class LatestReceipts {
  private static final int MAX_VIEW_COUNT = 1024;
  private static final long NOT_STARTED = Long.MAX_VALUE;

  /** The offsets past a view's last two receipts, or 0. */
  private record EndOffsets(long previous, long latest) {}

  /** The view with the oldest latest receipt is first. */
  private final SequencedMap<String, EndOffsets> offsetsByView = new LinkedHashMap<>();

  /** A receipt below this offset may belong to any view. */
  private long unknownEndOffset = NOT_STARTED;

  /** Starts to record receipts at {@code offset}, unless that has begun. */
  void startAt(long offset) {
    unknownEndOffset = Math.min(unknownEndOffset, offset);
  }

  void add(String viewName, long baseOffset, long endOffset) {
    if (unknownEndOffset == NOT_STARTED) {
      return;
    }
    long previous =
        endOffset - baseOffset > 1
            ? endOffset - 1
            : offsetsByView.getOrDefault(viewName, new EndOffsets(0, 0)).latest();
    offsetsByView.putLast(viewName, new EndOffsets(previous, endOffset));
    if (offsetsByView.size() > MAX_VIEW_COUNT) {
      unknownEndOffset = offsetsByView.pollFirstEntry().getValue().latest();
    }
  }

  /**
   * Returns an offset from which no receipt below {@code startOffset} belongs to a view that meets
   * {@code isReadable}.
   */
  long getCompleteOffset(long startOffset, Predicate<String> isReadable) {
    long offset = unknownEndOffset;
    for (var entry : offsetsByView.entrySet()) {
      EndOffsets ends = entry.getValue();
      if (offset < startOffset && isReadable.test(entry.getKey())) {
        offset = Math.max(offset, ends.latest() <= startOffset ? ends.latest() : ends.previous());
      }
    }
    return Math.min(offset, startOffset);
  }

  void restore(WireReader reader) {
    unknownEndOffset = reader.readLong();
    for (int count = reader.readCount(); count > 0; count--) {
      offsetsByView.put(
          reader.readString(), new EndOffsets(reader.readVarLong(), reader.readVarLong()));
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeLong(unknownEndOffset).writeVarInt(offsetsByView.size());
    offsetsByView.forEach(
        (view, ends) ->
            writer.writeString(view).writeVarLong(ends.previous()).writeVarLong(ends.latest()));
  }
}
