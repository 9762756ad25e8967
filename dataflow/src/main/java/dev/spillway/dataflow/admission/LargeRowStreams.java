package dev.spillway.dataflow.admission;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Refusal;
import java.util.HashMap;
import java.util.Map;

/**
 * Names the materialized view that publishes a large share of a table's events in that table's
 * refusals. Encoding and storing those rows can cost more than all aggregations of the table.
 */
final class LargeRowStreams {
  /** A view is large if it has a row for one in this many events. */
  private static final int MAX_EVENTS_PER_ROW = 10;

  private final Map<Integer, String> adviceByTableId = new HashMap<>();

  /** Judges each view by its latest window. */
  void update(SequencerState state) {
    adviceByTableId.clear();
    for (ViewDefinition view : state.getCatalog().views()) {
      if (view.isRowStream()) {
        state
            .getResults()
            .findLatestWindow(view.id())
            .filter(
                window -> window.getRowCount() * MAX_EVENTS_PER_ROW > window.acknowledgedCount())
            .ifPresent(
                window ->
                    adviceByTableId.merge(
                        view.tableId(),
                        "; view %s publishes %d rows for %d events: narrow its WHERE, add capacity, or drop it"
                            .formatted(
                                view.name(), window.getRowCount(), window.acknowledgedCount()),
                        String::concat));
      }
    }
  }

  /** Returns {@code refusal}, which is for a delay or a backlog, with the names of such views. */
  Refusal addAdvice(Refusal refusal) {
    String advice = adviceByTableId.get(refusal.tableId());
    return advice == null
        ? refusal
        : new Refusal(
            refusal.tableId(), refusal.cause(), refusal.reason() + advice, refusal.isClusterWide());
  }
}
