package dev.spillway.engine.batch;

import dev.spillway.codec.BatchFormat;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The size of one record batch, in bytes and records. */
public record BatchExtent(int length, int recordCount) {
  /** Returns the extents of the consecutive batches of a {@link RecordBatchWriter}. */
  public static List<BatchExtent> listAll(ByteBuffer batches) {
    List<BatchExtent> extents = new ArrayList<>();
    for (int start = batches.position();
        start < batches.limit();
        start += extents.getLast().length) {
      extents.add(
          new BatchExtent(
              BatchFormat.LEADER_EPOCH + batches.getInt(start + BatchFormat.LENGTH),
              batches.getInt(start + BatchFormat.RECORD_COUNT)));
    }
    return extents;
  }

  public static BatchExtent readFrom(WireReader reader) {
    return new BatchExtent(reader.readVarInt(), reader.readVarInt());
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(length).writeVarInt(recordCount);
  }
}
