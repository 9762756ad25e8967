package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The offsets and the latest slice of one table. */
final class TableInput {
  private final long[] endOffsets;
  private long lastSliceEnd;
  private @Nullable Slice openSlice;

  TableInput(int partitionCount) {
    endOffsets = new long[partitionCount];
  }

  boolean hasPartition(int partition) {
    return partition >= 0 && partition < endOffsets.length;
  }

  long getEndOffset(int partition) {
    return endOffsets[partition];
  }

  void advance(int partition, int recordCount) {
    endOffsets[partition] += recordCount;
  }

  /** Returns the end of the latest slice, or 0. No input has arrived at or after that time. */
  long getLastSliceEnd() {
    return lastSliceEnd;
  }

  @Nullable Slice findOpenSlice() {
    return openSlice == null || openSlice.isClosed() ? null : openSlice;
  }

  void setOpenSlice(Slice slice) {
    openSlice = slice;
    lastSliceEnd = Math.max(lastSliceEnd, slice.endMillis());
  }

  static TableInput readFrom(WireReader reader) {
    TableInput input = new TableInput(reader.readCount());
    Arrays.setAll(input.endOffsets, _ -> reader.readVarLong());
    input.lastSliceEnd = reader.readVarLong();
    return input;
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(endOffsets.length);
    Arrays.stream(endOffsets).forEach(writer::writeVarLong);
    writer.writeVarLong(lastSliceEnd);
  }
}
