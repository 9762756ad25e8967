package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * Ranks the groups that pass HAVING and keeps the first {@code limit} of each partition.
 *
 * @param partitionKeys indexes into the view's group keys; empty for an overall top-k
 * @param sortKeys a total order: the planner appends the group keys to break ties
 * @param limit at least 1
 * @param filter BOOLEAN group expression applied after ranking; it may read the row number
 */
public record TopK(
    List<Integer> partitionKeys, List<SortKey> sortKeys, int limit, Expression filter) {
  public TopK {
    partitionKeys = List.copyOf(partitionKeys);
    sortKeys = List.copyOf(sortKeys);
  }

  public void writeTo(WireWriter writer) {
    writer.writeList(partitionKeys, (index, output) -> output.writeVarInt(index));
    writer.writeList(sortKeys, SortKey::writeTo);
    writer.writeVarInt(limit);
    filter.writeTo(writer);
  }

  public static TopK readFrom(WireReader reader) {
    return new TopK(
        reader.readList(WireReader::readVarInt),
        reader.readList(SortKey::readFrom),
        reader.readVarInt(),
        Expression.readFrom(reader));
  }
}
