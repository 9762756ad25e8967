package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The {@link GroupTable} of each view of a table. Views with the same filter and keys share one key
 * index: only the first of them, the <em>key owner</em>, hashes the keys and has them in its
 * section of a partial. A group for which every row failed in one view is <em>empty</em> in it.
 */
public final class GroupTables {
  private final GroupTable[] tables;
  private final int[] keyOwnerByView;

  /** The views whose sections hold encoded rows. Their tables stay empty. */
  private final BitSet rowStreams = new BitSet();

  /** Each key owner's result of the latest {@link #addKeys}. */
  private final int[][] rowGroupsByView;

  public GroupTables(TablePlan plan) {
    List<ViewDefinition> views = plan.views();
    tables = new GroupTable[views.size()];
    keyOwnerByView = new int[tables.length];
    rowGroupsByView = new int[tables.length][];
    Map<ByteBuffer, Integer> ownerByGrouping = new HashMap<>();
    for (int index = 0; index < tables.length; index++) {
      ViewDefinition view = views.get(index);
      Integer owner =
          canShareKeys(view)
              ? ownerByGrouping.putIfAbsent(encodeGrouping(plan, view), index)
              : null;
      rowStreams.set(index, view.isRowStream());
      keyOwnerByView[index] = owner == null ? index : owner;
      tables[index] = owner == null ? new GroupTable(view) : tables[owner].shareKeys(view);
    }
  }

  /**
   * The rows of a view with UNNEST or of a collector are its own, and a row stream has no key
   * index.
   */
  static boolean canShareKeys(ViewDefinition view) {
    return view.unnest().isEmpty() && !view.isRowStream() && !Collector.isCollector(view);
  }

  public boolean sharesKeys(int viewIndex, int otherViewIndex) {
    return keyOwnerByView[viewIndex] == keyOwnerByView[otherViewIndex];
  }

  public GroupTable getTable(int viewIndex) {
    return tables[viewIndex];
  }

  /** Returns the memory of a view's table. Shared keys count only for their owner. */
  public long getOwnMemoryBytes(int viewIndex) {
    GroupTable table = tables[viewIndex];
    return table.getMemoryBytes() - (isKeyOwner(viewIndex) ? 0 : table.getKeyMemoryBytes());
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
    return tables[viewIndex].encodeGroups(groups, isKeyOwner(viewIndex), true);
  }

  /** Merges the first sections of a partial, which are those of the views. */
  public void mergeSections(List<ByteBuffer> sections) {
    int[][] groupsByView = new int[tables.length][];
    for (int index = rowStreams.nextClearBit(0);
        index < tables.length;
        index = rowStreams.nextClearBit(index + 1)) {
      WireReader reader = new WireReader(sections.get(index));
      int groupCount = readGroupCount(reader, index);
      BitSet emptyIndexes = BitSet.valueOf(reader.readBuffer());
      if (isKeyOwner(index)) {
        groupsByView[index] = tables[index].mergeKeys(reader, groupCount);
      }
      tables[index].trackMergedGroups(groupsByView[keyOwnerByView[index]], emptyIndexes);
      tables[index].mergePartialValues(reader, groupsByView[keyOwnerByView[index]]);
    }
  }

  /** Throws {@link FormatException} unless {@code sections} can be merged and finalized. */
  public void validateSections(List<ByteBuffer> sections) {
    int[] groupCountByView = new int[tables.length];
    for (int index = rowStreams.nextClearBit(0);
        index < tables.length;
        index = rowStreams.nextClearBit(index + 1)) {
      WireReader reader = new WireReader(sections.get(index));
      int groupCount = readGroupCount(reader, index);
      reader.readBuffer(); // Any bit set of empty groups can be merged.
      groupCountByView[index] = groupCount;
      if (isKeyOwner(index)) {
        tables[index].validateKeys(reader, groupCount);
      } else if (groupCount != groupCountByView[keyOwnerByView[index]]) {
        throw new FormatException(
            "section %d has %d groups, but its key owner has %d"
                .formatted(index, groupCount, groupCountByView[keyOwnerByView[index]]));
      }
      tables[index].validateValues(reader, groupCount);
    }
  }

  /** Without keys and aggregates, a section can have fewer bytes than groups. */
  private int readGroupCount(WireReader section, int viewIndex) {
    return isKeyOwner(viewIndex) ? section.readCount() : section.readVarInt();
  }

  private boolean isKeyOwner(int viewIndex) {
    return keyOwnerByView[viewIndex] == viewIndex;
  }

  /** Encodings are compared because the first equals of a record class delays a new worker. */
  private static ByteBuffer encodeGrouping(TablePlan plan, ViewDefinition view) {
    WireWriter writer = new WireWriter().writeVarInt(plan.getColumnCount(view));
    view.filter().writeTo(writer);
    writer.writeList(view.groupKeys(), Expression::writeTo);
    view.getDistributionKeys().forEach(writer::writeVarInt);
    return writer.toBuffer();
  }
}
