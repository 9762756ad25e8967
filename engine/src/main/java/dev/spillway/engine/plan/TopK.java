package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Ranks the groups that pass HAVING and keeps those of each partition with a rank up to {@code
 * limit}. With ties, that can be any number of groups.
 *
 * @param partitionKeys indexes into the view's group keys; empty for an overall top-k
 * @param sortKeys a total order: the planner appends the group keys to those of the ORDER BY
 * @param limit at least 1
 * @param filter BOOLEAN group expression applied after ranking; it may read the rank
 * @param orderKeyCount two groups tie if this many first {@code sortKeys} are equal. For ROW_NUMBER
 *     it is all of them
 */
public record TopK(
    List<Integer> partitionKeys,
    List<SortKey> sortKeys,
    int limit,
    Expression filter,
    RankFunction function,
    int orderKeyCount) {
  private static final int FIRST_VERSION_WITH_TIES = 4;

  public TopK {
    partitionKeys = List.copyOf(partitionKeys);
    sortKeys = List.copyOf(sortKeys);
  }

  /** Creates a top-k by ROW_NUMBER. */
  public TopK(List<Integer> partitionKeys, List<SortKey> sortKeys, int limit, Expression filter) {
    this(partitionKeys, sortKeys, limit, filter, RankFunction.ROW_NUMBER, sortKeys.size());
  }

  /** Returns whether {@link #limit} bounds the number of groups that a window keeps. */
  public boolean isBoundedByLimit() {
    return partitionKeys.isEmpty() && function == RankFunction.ROW_NUMBER;
  }

  TopK mapExpressions(UnaryOperator<Expression> mapper) {
    List<SortKey> mappedKeys =
        sortKeys.stream()
            .map(
                key ->
                    new SortKey(mapper.apply(key.expression()), key.descending(), key.nullsFirst()))
            .toList();
    return new TopK(
        partitionKeys, mappedKeys, limit, mapper.apply(filter), function, orderKeyCount);
  }

  public TopK withFilter(Expression otherFilter) {
    return new TopK(partitionKeys, sortKeys, limit, otherFilter, function, orderKeyCount);
  }

  public void writeTo(WireWriter writer) {
    writer.writeList(partitionKeys, (index, output) -> output.writeVarInt(index));
    writer.writeList(sortKeys, SortKey::writeTo);
    writer.writeVarInt(limit);
    filter.writeTo(writer);
    writer.writeEnum(function).writeVarInt(orderKeyCount);
  }

  public static TopK readFrom(WireReader reader) {
    List<Integer> partitionKeys = reader.readList(WireReader::readVarInt);
    List<SortKey> sortKeys = reader.readList(SortKey::readFrom);
    int limit = reader.readVarInt();
    Expression filter = Expression.readFrom(reader);
    if (reader.getVersion() < FIRST_VERSION_WITH_TIES) {
      return new TopK(partitionKeys, sortKeys, limit, filter);
    }
    RankFunction function = reader.readEnum(RankFunction.values());
    return new TopK(partitionKeys, sortKeys, limit, filter, function, reader.readVarInt());
  }
}
