package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * The columns that a table had when the open windows of some views began. Any declared column can
 * change which records are valid, so those views read the rest of their window by these.
 *
 * @param columnCount they are the first columns of the table
 */
public record EarlierColumns(int columnCount, List<Integer> viewIds) {
  public EarlierColumns {
    viewIds = List.copyOf(viewIds);
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(columnCount).writeList(viewIds, (id, output) -> output.writeVarInt(id));
  }

  public static EarlierColumns readFrom(WireReader reader) {
    return new EarlierColumns(reader.readVarInt(), reader.readList(WireReader::readVarInt));
  }
}
