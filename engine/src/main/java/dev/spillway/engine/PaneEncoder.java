package dev.spillway.engine;

import dev.spillway.engine.aggregate.GroupTable;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** Encodes the unfinalized groups of one pane, as chunks that can be merged one by one. */
final class PaneEncoder implements ResultEncoder.Content {
  private final int viewId;
  private final GroupTable table;
  private int nextGroup;

  PaneEncoder(int viewId, GroupTable table) {
    this.viewId = viewId;
    this.table = table;
  }

  @Override
  public ResultEncoder.Piece encodeNext(int targetBytes) {
    int remainingCount = table.getGroupCount() - nextGroup;
    if (remainingCount == 0) {
      return new ResultEncoder.Piece(ByteBuffer.allocate(0), 0, true, 0);
    }
    long averageBytes = Math.ceilDiv(table.getMemoryBytes(), table.getGroupCount());
    int groupCount = Math.clamp(targetBytes / Math.max(1, averageBytes), 1, remainingCount);
    ByteBuffer groups = encodeGroups(groupCount);
    // Groups with long strings can be far above the average.
    while (groups.remaining() > 2L * targetBytes && groupCount > 1) {
      groupCount /= 2;
      groups = encodeGroups(groupCount);
    }
    nextGroup += groupCount;
    ByteBuffer bytes = new EncodedState(viewId, 0, 0, 0, 0, groups).encode();
    return new ResultEncoder.Piece(bytes, groupCount, groupCount == remainingCount, 0);
  }

  private ByteBuffer encodeGroups(int groupCount) {
    return table.encodeGroups(IntStream.range(nextGroup, nextGroup + groupCount).toArray());
  }
}
