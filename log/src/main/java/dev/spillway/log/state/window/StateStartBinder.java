package dev.spillway.log.state.window;

import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.StepAssignment;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gives {@link Variable#STATE_START} its value in the plan of a slice. So a view's filter, keys and
 * aggregates read the {@code window_start} that its rows get, also in a window that starts late.
 *
 * @param outputsByViewId has the inner views too
 */
public record StateStartBinder(Map<Integer, OutputProgress> outputsByViewId) {
  /** Returns {@code view}, which may be a collector, for the input at {@code timeMillis}. */
  public ViewDefinition bindView(ViewDefinition view, long timeMillis) {
    boolean isCollector = Collector.isCollector(view);
    if (!(isCollector || view.window().hasRunningState())
        || view.listRecordExpressions().stream()
            .noneMatch(root -> root.containsMatch(Variable.STATE_START::equals))) {
      return view;
    }
    Expression start =
        isCollector
            ? getCollectorStart(view, timeMillis)
            : createTime(getStartMillis(view.id(), timeMillis));
    return view.mapRecordExpressions(root -> replaceVariable(root, start));
  }

  /** A collector gets events from before and after a restart of its view's state. */
  private Expression getCollectorStart(ViewDefinition collector, long timeMillis) {
    StepAssignment span = Collector.getAssignment(collector);
    int viewId = Collector.getViewId(collector.id());
    long firstMillis =
        Optional.ofNullable(outputsByViewId.get(viewId))
            .map(output -> output.getVersion(span.startMillis()).stateStartMillis())
            .orElse(span.startMillis());
    Expression latest = createTime(Math.max(firstMillis, getStartMillis(viewId, timeMillis)));
    Expression isAfterRestart =
        new Call(
            DataType.BOOLEAN,
            ScalarFunction.GREATER_THAN_OR_EQUAL,
            List.of(span.getTime(), latest));
    return new Call(
        DataType.TIMESTAMP,
        ScalarFunction.CASE,
        List.of(isAfterRestart, latest, createTime(firstMillis)));
  }

  /** A reader whose copy is pending will continue the state of its upstream view. */
  private long getStartMillis(int viewId, long timeMillis) {
    Optional<OutputProgress> output = Optional.ofNullable(outputsByViewId.get(viewId));
    return output
        .flatMap(OutputProgress::findStateLog)
        .flatMap(StateLog::findPendingCopy)
        .filter(copy -> outputsByViewId.containsKey(copy.sourceId()))
        .map(copy -> getStartMillis(copy.sourceId(), copy.startMillis() - 1))
        .or(
            () ->
                output
                    .flatMap(progress -> progress.findWindowStarts(timeMillis))
                    .map(WindowStarts::stateStartMillis))
        .orElse(0L);
  }

  private static Expression createTime(long millis) {
    return new Literal(DataType.TIMESTAMP, millis);
  }

  private static Expression replaceVariable(Expression root, Expression start) {
    return root == Variable.STATE_START
        ? start
        : root.mapArguments(argument -> replaceVariable(argument, start));
  }
}
