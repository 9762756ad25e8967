package dev.spillway.engine;

import dev.spillway.engine.aggregate.GroupBlocks;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.GroupTables;
import dev.spillway.engine.aggregate.OutputState;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Folds the partials of one unit as they arrive. An output id is a view's id, or the negated id of
 * the table or a view for its dead letters. Not thread-safe.
 */
public final class Combiner {
  private final TablePlan plan;
  private GroupTables tables;
  private final Map<Integer, Totals> totalsByOutputId = new LinkedHashMap<>();
  private long recordCount;

  private static final class Totals {
    OutputState state;
    long deadLetterCount;
    long deadLetterDigest;
    final EventTimes.Builder eventTimes = new EventTimes.Builder();

    Totals(OutputState state) {
      this.state = state;
    }
  }

  /** Receives an argument of {@link WindowMerger#add} that counts no record. */
  public interface BlockConsumer {
    void accept(int outputId, int keyGroup, ByteBuffer rows);
  }

  public Combiner(TablePlan plan) {
    this.plan = plan;
    tables = new GroupTables(plan);
    for (int index = 0; index < plan.views().size(); index++) {
      ViewDefinition view = plan.views().get(index);
      totalsByOutputId.put(
          view.id(),
          new Totals(view.isRowStream() ? RowBlocks.forRowStream() : tables.getTable(index)));
      totalsByOutputId.put(OutputId.encodeDeadLetters(view.id()), createDeadLetterTotals());
    }
    totalsByOutputId.put(-plan.table().id(), createDeadLetterTotals());
  }

  private static Totals createDeadLetterTotals() {
    return new Totals(RowBlocks.forDeadLetters());
  }

  /**
   * Adds a result of {@link TaskExecutor#execute}, and keeps no reference to it.
   *
   * @throws FormatException before any change, if it is truncated or belongs to another plan
   */
  public void add(ByteBuffer partial) {
    List<EncodedState> sections = Partials.readSections(partial);
    Partials.checkOutputIds(plan, sections);
    tables.mergeSections(sections.stream().map(EncodedState::state).toList());
    for (EncodedState section : sections) {
      Totals totals = getTotals(section.outputId());
      if (totals.state instanceof RowBlocks) {
        totals.state.merge(section.state());
      }
      totals.deadLetterCount += section.deadLetterCount();
      totals.deadLetterDigest += section.deadLetterDigest();
      totals.eventTimes.addAll(section.eventTimes());
    }
    recordCount += Partials.readRecordCount(partial);
  }

  /** Makes the views' own dead letters part of the table's. */
  public void moveDeadLettersToTable() {
    Totals table = getTotals(-plan.table().id());
    for (ViewDefinition view : plan.views()) {
      Totals moved = getTotals(OutputId.encodeDeadLetters(view.id()));
      table.state.merge(moved.state.split(KeyGroups.SINGLE)[0]);
      table.deadLetterCount += moved.deadLetterCount;
      totalsByOutputId.put(OutputId.encodeDeadLetters(view.id()), createDeadLetterTotals());
      getTotals(view.id()).deadLetterDigest = 0;
    }
  }

  public long getRecordCount() {
    return recordCount;
  }

  /** Returns the number of groups, over all views. */
  public long getKeyCount() {
    return totalsByOutputId.values().stream().mapToLong(totals -> totals.state.getKeyCount()).sum();
  }

  /**
   * Returns one contribution per key group, for {@link WindowMerger#add}. Each carries the unit's
   * whole record count and the output's whole dead-letter count. Dead letters, and the row of a
   * view without keys, go to key group 0. The combiner does not change.
   */
  public ByteBuffer[] split(int outputId, KeyGroups keyGroups) {
    Totals totals = getTotals(outputId);
    ByteBuffer[] parts = totals.state.split(keyGroups);
    EventTimes eventTimes = totals.eventTimes.build();
    for (int keyGroup = 0; keyGroup < parts.length; keyGroup++) {
      parts[keyGroup] =
          new EncodedState(
                  outputId,
                  recordCount,
                  totals.deadLetterCount,
                  totals.deadLetterDigest,
                  0,
                  parts[keyGroup],
                  keyGroup == 0 ? eventTimes : EventTimes.NONE)
              .encode();
    }
    return parts;
  }

  /** Returns the memory of the groups and dead letters. Keys that views share count once. */
  public long getMemoryBytes() {
    long byteCount = 0;
    for (int index = 0; index < plan.views().size(); index++) {
      byteCount += tables.getOwnMemoryBytes(index);
    }
    for (Totals totals : totalsByOutputId.values()) {
      byteCount += totals.state instanceof RowBlocks blocks ? blocks.getMemoryBytes() : 0;
    }
    return byteCount;
  }

  /** As {@link #getMemoryBytes} after {@link #split}, which copies shared keys for each view. */
  public long getSplitBytes() {
    return totalsByOutputId.values().stream()
        .mapToLong(totals -> totals.state.getMemoryBytes())
        .sum();
  }

  /**
   * Passes all groups and dead letters to {@code consumer} in blocks of about {@code blockBytes},
   * and then removes them. The counts remain. If {@code consumer} throws, nothing changes.
   */
  public void drainState(
      IntFunction<KeyGroups> keyGroupsByViewId, int blockBytes, BlockConsumer consumer) {
    for (int index = 0; index < plan.views().size(); index++) {
      ViewDefinition view = plan.views().get(index);
      GroupTable table = tables.getTable(index);
      int[][] members = table.listGroupsByKeyGroup(keyGroupsByViewId.apply(view.id()));
      for (int keyGroup = 0; keyGroup < members.length; keyGroup++) {
        var blocks = new GroupBlocks(table, blockBytes).encodeBlocks(members[keyGroup]);
        while (blocks.hasNext()) {
          EncodedState block = new EncodedState(view.id(), 0, 0, 0, 0, blocks.next());
          consumer.accept(view.id(), keyGroup, block.encode());
        }
      }
    }
    totalsByOutputId.forEach(
        (outputId, totals) -> {
          if (totals.state instanceof RowBlocks blocks) {
            blocks.encodeSlices(
                OutputId.isDeadLetters(outputId)
                    ? KeyGroups.SINGLE
                    : keyGroupsByViewId.apply(outputId),
                blockBytes,
                (slice, keyGroup) ->
                    consumer.accept(
                        outputId,
                        keyGroup,
                        new EncodedState(outputId, 0, 0, 0, 0, slice).encode()));
          }
        });
    for (Totals totals : totalsByOutputId.values()) {
      if (totals.state instanceof RowBlocks blocks) {
        blocks.clear();
      }
    }
    tables = new GroupTables(plan);
    for (int index = 0; index < plan.views().size(); index++) {
      Totals totals = getTotals(plan.views().get(index).id());
      totals.state = totals.state instanceof RowBlocks ? totals.state : tables.getTable(index);
    }
  }

  private Totals getTotals(int outputId) {
    Totals totals = totalsByOutputId.get(outputId);
    if (totals == null) {
      throw new IllegalArgumentException(
          "outputId " + outputId + " is not among " + totalsByOutputId.keySet());
    }
    return totals;
  }
}
