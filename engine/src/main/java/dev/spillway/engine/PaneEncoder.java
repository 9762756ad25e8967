package dev.spillway.engine;

import dev.spillway.engine.aggregate.GroupBlocks;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.SortedRuns;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Encodes the unfinalized groups of one pane, as chunks that can be merged one by one. */
final class PaneEncoder implements ResultEncoder.Content {
  private final int viewId;
  private final GroupTable table;
  private final int[] groups;
  private int nextIndex;

  /** The slices of the sets that were too large for the chunk of their groups. */
  private Iterator<ByteBuffer> slices = Collections.emptyIterator();

  PaneEncoder(int viewId, GroupTable table, int[] groups) {
    this.groups = groups;
    this.viewId = viewId;
    this.table = table;
  }

  /** As an instance for a table with all groups of {@code ranges}, of which there must be one. */
  static ResultEncoder.Content encodeRanges(int viewId, Iterator<SortedRuns.Range> ranges) {
    return new ResultEncoder.Content() {

      private @Nullable PaneEncoder current;

      @Override
      public ResultEncoder.Piece encodeNext(int targetBytes) {
        if (current == null) {
          SortedRuns.Range range = ranges.next();

          current = new PaneEncoder(viewId, range.table(), range.groups());
        }
        ResultEncoder.Piece piece = current.encodeNext(targetBytes);
        current = piece.isLast() ? null : current;
        boolean isLast = piece.isLast() && !ranges.hasNext();
        return new ResultEncoder.Piece(piece.bytes(), piece.rowCount(), isLast, 0);
      }
    };
  }

  @Override
  public ResultEncoder.Piece encodeNext(int targetBytes) {
    if (slices.hasNext()) {
      return createPiece(slices.next(), 1);
    }
    int remainingCount = groups.length - nextIndex;
    if (remainingCount == 0) {
      return new ResultEncoder.Piece(ByteBuffer.allocate(0), 0, true, 0);
    }
    long averageBytes = Math.ceilDiv(table.getMemoryBytes(), table.getGroupCount());
    int groupCount = Math.clamp(targetBytes / Math.max(1, averageBytes), 1, remainingCount);
    ByteBuffer encoded = encodeGroups(groupCount, targetBytes);
    // Groups with long strings can be far above the average.
    while (encoded.remaining() > 2L * targetBytes && groupCount > 1) {
      groupCount /= 2;
      encoded = encodeGroups(groupCount, targetBytes);
    }
    slices = new GroupBlocks(table, targetBytes).encodeLargeSets(listNextGroups(groupCount));
    nextIndex += groupCount;
    return createPiece(encoded, groupCount);
  }

  private ResultEncoder.Piece createPiece(ByteBuffer encodedGroups, int groupCount) {
    ByteBuffer bytes = new EncodedState(viewId, 0, 0, 0, 0, encodedGroups).encode();
    boolean isLast = nextIndex == groups.length && !slices.hasNext();
    return new ResultEncoder.Piece(bytes, groupCount, isLast, 0);
  }

  private ByteBuffer encodeGroups(int groupCount, int maxSetBytes) {
    return table.encodeWithoutLargeSets(listNextGroups(groupCount), maxSetBytes);
  }

  private int[] listNextGroups(int groupCount) {
    return Arrays.copyOfRange(groups, nextIndex, nextIndex + groupCount);
  }
}
