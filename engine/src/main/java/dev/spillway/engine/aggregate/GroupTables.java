package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The {@link GroupTable} of each view of a table. Views that always have the same groups share one
 * key index: only the first of them, the <em>key owner</em>, hashes the keys and has them in its
 * section of a partial.
 */
public final class GroupTables {
  private static final Set<ScalarFunction> INFALLIBLE_FUNCTIONS =
      EnumSet.of(
          ScalarFunction.AND,
          ScalarFunction.OR,
          ScalarFunction.NOT,
          ScalarFunction.IS_NULL,
          ScalarFunction.IN,
          ScalarFunction.EQUAL,
          ScalarFunction.NOT_EQUAL,
          ScalarFunction.LESS_THAN,
          ScalarFunction.LESS_THAN_OR_EQUAL,
          ScalarFunction.GREATER_THAN,
          ScalarFunction.GREATER_THAN_OR_EQUAL);

  private final GroupTable[] tables;
  private final int[] keyOwnerByView;

  /** Each key owner's result of the latest {@link #addKeys}. */
  private final int[][] rowGroupsByView;

  public GroupTables(List<ViewDefinition> views) {
    tables = new GroupTable[views.size()];
    keyOwnerByView = new int[tables.length];
    rowGroupsByView = new int[tables.length][];
    Map<ByteBuffer, Integer> ownerByGrouping = new HashMap<>();
    for (int index = 0; index < tables.length; index++) {
      ViewDefinition view = views.get(index);
      Integer owner =
          canAggregateFail(view) ? null : ownerByGrouping.putIfAbsent(encodeGrouping(view), index);
      keyOwnerByView[index] = owner == null ? index : owner;
      tables[index] = owner == null ? new GroupTable(view) : tables[owner].shareKeys(view);
    }
  }

  public GroupTable getTable(int viewIndex) {
    return tables[viewIndex];
  }

  /**
   * Returns the group of each selected row, in {@code groupByRow} or in the key owner's array. Each
   * vector must be added to all views, in order.
   */
  int[] addKeys(int viewIndex, ValueVector[] keyVectors, Selection selection, int[] groupByRow) {
    if (isKeyOwner(viewIndex)) {
      tables[viewIndex].addKeys(keyVectors, selection, groupByRow);
      rowGroupsByView[viewIndex] = groupByRow;
    }
    return rowGroupsByView[keyOwnerByView[viewIndex]];
  }

  /** Encodes the view's section of a partial. */
  public ByteBuffer encodeSection(int viewIndex) {
    int[] groups = new int[tables[viewIndex].getGroupCount()];
    for (int group = 0; group < groups.length; group++) {
      groups[group] = group;
    }
    return tables[viewIndex].encodeGroups(groups, isKeyOwner(viewIndex));
  }

  /** Merges the first sections of a partial, which are those of the views. */
  public void mergeSections(List<ByteBuffer> sections) {
    int[][] groupsByView = new int[tables.length][];
    for (int index = 0; index < tables.length; index++) {
      WireReader reader = new WireReader(sections.get(index));
      if (isKeyOwner(index)) {
        groupsByView[index] = tables[index].mergeKeys(reader);
      }
      tables[index].mergeValues(reader, groupsByView[keyOwnerByView[index]]);
    }
  }

  /** Throws {@link FormatException} unless {@code sections} can be merged and finalized. */
  public void validateSections(List<ByteBuffer> sections) {
    int[] groupCountByView = new int[tables.length];
    for (int index = 0; index < tables.length; index++) {
      WireReader reader = new WireReader(sections.get(index));
      if (isKeyOwner(index)) {
        groupCountByView[index] = tables[index].validateKeys(reader);
      }
      tables[index].validateValues(reader, groupCountByView[keyOwnerByView[index]]);
    }
  }

  private boolean isKeyOwner(int viewIndex) {
    return keyOwnerByView[viewIndex] == viewIndex;
  }

  /** Encodings are compared because the first equals of a record class delays a new worker. */
  private static ByteBuffer encodeGrouping(ViewDefinition view) {
    WireWriter writer = new WireWriter();
    view.filter().writeTo(writer);
    writer.writeList(view.groupKeys(), Expression::writeTo);
    view.getDistributionKeys().forEach(writer::writeVarInt);
    return writer.toBuffer();
  }

  /** A record for which an aggregate fails creates no group, in that view only. */
  private static boolean canAggregateFail(ViewDefinition view) {
    for (Aggregate aggregate : view.aggregates()) {
      if (aggregate.argument().containsMatch(GroupTables::isFallibleCall)
          || aggregate.filter().containsMatch(GroupTables::isFallibleCall)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isFallibleCall(Expression expression) {
    return expression instanceof Expression.Call call
        ? !INFALLIBLE_FUNCTIONS.contains(call.function())
        : expression instanceof Expression.UdfCall;
  }
}
