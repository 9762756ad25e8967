package dev.spillway.dataflow.combine;

import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.Partials;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.input.Watermark;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Tells the sequencer the greatest event time in this node's partials, as soon as it would close a
 * step. The collectors' commits have it too, but only after their window. Main loop only.
 */
final class EventTimeReporter {
  private final NodeContext context;

  /** The tables with a report that is not decided yet, and their greatest event time since. */
  private final Map<Integer, Long> greatestMillisByTableId = new HashMap<>();

  EventTimeReporter(NodeContext context) {
    this.context = context;
  }

  /** {@code partial} must be one of committed records. */
  void addPartial(TablePlan plan, ByteBuffer partial) {
    if (plan.table().watermark().isPresent()) {
      report(plan, Partials.readGreatestEventMillis(partial));
    }
  }

  private void report(TablePlan plan, long timeMillis) {
    int tableId = plan.table().id();
    if (greatestMillisByTableId.containsKey(tableId)) {
      greatestMillisByTableId.merge(tableId, timeMillis, Math::max);
    } else if (closesStep(plan, timeMillis)) {
      greatestMillisByTableId.put(tableId, timeMillis);
      var _ =
          context
              .log()
              .submit(new Command.ReportEventTime(tableId, timeMillis))
              .whenComplete(
                  (_, _) ->
                      context
                          .mainLoop()
                          .execute(
                              () -> {
                                long laterMillis =
                                    Objects.requireNonNull(greatestMillisByTableId.remove(tableId));
                                if (laterMillis > timeMillis
                                    && !context.computeQueue().isClosed()) {
                                  report(plan, laterMillis);
                                }
                              }));
    }
  }

  private boolean closesStep(TablePlan plan, long timeMillis) {
    long knownMillis =
        context
            .getState()
            .getWindows()
            .findWatermark(plan.table().id())
            .map(Watermark::getGreatestMillis)
            .orElse(Long.MAX_VALUE);
    long delayMillis = plan.table().watermark().orElseThrow().delayMillis();
    return timeMillis > knownMillis
        && plan.views().stream()
            .flatMap(view -> view.window().assignment().stream())
            .anyMatch(
                steps ->
                    steps.window().getStepEnd(knownMillis - delayMillis)
                        <= timeMillis - delayMillis);
  }
}
