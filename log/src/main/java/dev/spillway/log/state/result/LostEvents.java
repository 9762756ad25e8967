package dev.spillway.log.state.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.time.LostHistory;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The times that the events which a restore has lost can have had. A window that overlaps them is
 * published as incomplete, whatever its kind.
 *
 * <p>For example, 12:10 to 12:30 is lost. By arrival time, that marks the window of the backup's
 * last millisecond, and all later totals of an updating view. By event time, it marks each window
 * that was not published at the backup and starts before 12:31.
 */
public final class LostEvents {
  /** For each table of the latest restore, a time after that of each lost event. */
  private final Map<Integer, Long> endMillisByTableId = new TreeMap<>();

  /**
   * The lost history has ended by {@code stopMillis}, and the next begins at {@code nextMillis}.
   */
  public void recordRestore(Catalog catalog, long stopMillis, long nextMillis) {
    endMillisByTableId.clear();
    for (TableDefinition table : catalog.tables()) {
      endMillisByTableId.put(
          table.id(), Math.max(nextMillis, stopMillis + table.getMaxLeadMillis() + 1));
    }
  }

  /** Returns the latest span of lost events that overlaps {@code bounds}, in the view's time. */
  public Optional<LostHistory.Interval> findSpan(
      ViewDefinition view, LostHistory history, LostHistory.Interval bounds) {
    if (endMillisByTableId.isEmpty()) {
      return Optional.empty();
    }
    Stream<LostHistory.Interval> spans =
        view.isByEventTime()
            ? view.listScans().stream()
                .map(scan -> endMillisByTableId.getOrDefault(scan.tableId(), 0L))
                .filter(endMillis -> endMillis > 0)
                .sorted()
                .map(endMillis -> createEventTimeSpan(view, history, endMillis))
            // Entries after the backup can have the time of its last one.
            : history.intervals().stream()
                .map(lost -> new LostHistory.Interval(lost.startMillis() - 1, lost.endMillis()));
    return spans.filter(bounds::overlaps).reduce((_, later) -> later);
  }

  /**
   * Long inner windows begin again with the restored cluster. If a lost event can be later than
   * that, their rows lack it for a whole length, and so do the longer windows that read them.
   */
  private static LostHistory.Interval createEventTimeSpan(
      ViewDefinition view, LostHistory history, long endMillis) {
    boolean isAfterRestart = endMillis > history.intervals().getLast().endMillis();
    return new LostHistory.Interval(
        Long.MIN_VALUE, endMillis + (isAfterRestart ? computeInnerLengthMillis(view) : 0));
  }

  /** Returns how far the events of a window can precede its start. */
  private static long computeInnerLengthMillis(ViewDefinition view) {
    return view.listInputs().stream()
        .mapToLong(
            input ->
                computeInnerLengthMillis(input)
                    + (view.window().isInherited()
                        ? 0
                        : input.window().sizeMillis() - input.window().stepMillis()))
        .max()
        .orElse(0);
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      endMillisByTableId.put(reader.readVarInt(), reader.readVarLong());
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(endMillisByTableId.size());
    endMillisByTableId.forEach((id, endMillis) -> writer.writeVarInt(id).writeVarLong(endMillis));
  }
}
