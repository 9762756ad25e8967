package dev.spillway.engine.plan;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The hidden view that reads the input of a view by event time. It has short windows of arrival
 * time, and the filter, keys and aggregates of that view. Its groups also have the event's step,
 * and are committed unfinalized. The view's steps are merged from them.
 *
 * <p>A view has a second collector while a replacement with another aggregate takes effect, because
 * the steps before that time can still get events.
 */
public final class Collector {
  /** A step waits for the end of the window in which the watermark has passed it. */
  public static final long WINDOW_MILLIS = 200;

  /** The ids of a view's collectors repeat after this many. */
  public static final int MAX_NUMBER = 31;

  /** A collector's id has its number above this many bits of its view's id. */
  private static final int VIEW_ID_BITS = 24;

  private Collector() {}

  /** Returns the collector of {@code view} for the event times between the two bounds. */
  public static ViewDefinition create(
      ViewDefinition view, int id, long startMillis, long endMillis) {
    StepAssignment assignment = new StepAssignment(view.window(), startMillis, endMillis);
    return new ViewDefinition(
        id,
        view.name(),
        "",
        view.tableId(),
        Window.tumble(WINDOW_MILLIS).withAssignment(assignment),
        view.unnest(),
        view.filter(),
        view.groupKeys(),
        view.aggregates(),
        Expression.Literal.TRUE,
        Optional.empty(),
        List.of());
  }

  /** Returns the first collector of {@code view}, for all event times. */
  public static ViewDefinition createFirst(ViewDefinition view) {
    return create(view, getNextId(view.id()), 0, Long.MAX_VALUE);
  }

  /** Returns a copy of {@code collector} whose span is within the two bounds. */
  public static ViewDefinition limitSpan(
      ViewDefinition collector, long startMillis, long endMillis) {
    StepAssignment span = getAssignment(collector);
    return create(
        collector.withWindow(span.window()),
        collector.id(),
        Math.max(span.startMillis(), startMillis),
        Math.min(span.endMillis(), endMillis));
  }

  /**
   * Returns a copy of {@code collector} that leaves an event to a later collector exactly if its
   * {@code nextTime} is at least {@code startMillis}. Each collector judges an event by its own
   * time, so with two columns, both or neither would take it otherwise. An event that is after
   * {@code startMillis} only by the earlier column is in no window, and fails.
   */
  public static ViewDefinition yieldEvents(
      ViewDefinition collector, Expression nextTime, long startMillis) {
    StepAssignment span = getAssignment(collector);
    Expression start = new Expression.Literal(DataType.TIMESTAMP, startMillis);
    Expression isEarlier =
        callBoolean(
            ScalarFunction.IS_TRUE_OR_FAILED,
            callBoolean(
                ScalarFunction.COALESCE,
                callBoolean(ScalarFunction.LESS_THAN, nextTime, start),
                Expression.Literal.TRUE));
    String reason =
        "the WATERMARK has moved to another column at %s; the event is before that time by the new column, and after it by the old one"
            .formatted(Instant.ofEpochMilli(startMillis));
    Expression time =
        new Expression.Call(
            DataType.TIMESTAMP,
            ScalarFunction.CASE,
            List.of(
                callBoolean(ScalarFunction.NOT, isEarlier),
                nextTime,
                callBoolean(
                    ScalarFunction.AND,
                    callBoolean(
                        ScalarFunction.COALESCE,
                        callBoolean(ScalarFunction.GREATER_THAN_OR_EQUAL, span.getTime(), start),
                        new Expression.Literal(DataType.BOOLEAN, false)),
                    callBoolean(
                        ScalarFunction.RAISE, new Expression.Literal(DataType.STRING, reason))),
                start,
                span.getTime()));
    return collector.withWindow(collector.window().mapTimeExpression(_ -> time));
  }

  private static Expression callBoolean(ScalarFunction function, Expression... arguments) {
    return new Expression.Call(DataType.BOOLEAN, function, List.of(arguments));
  }

  /** Returns whether {@code collector} computes the groups of {@code view}. */
  public static boolean collects(ViewDefinition collector, ViewDefinition view) {
    return collector.withWindow(getAssignment(collector).window()).hasSameAggregate(view);
  }

  public static boolean isCollector(ViewDefinition view) {
    return view.window().assignment().isPresent();
  }

  public static StepAssignment getAssignment(ViewDefinition collector) {
    return collector.window().assignment().orElseThrow();
  }

  /** Returns the id of the collector after the one with {@code id}, or of a view's first one. */
  public static int getNextId(int id) {
    return getViewId(id) | ((id >>> VIEW_ID_BITS) % MAX_NUMBER + 1) << VIEW_ID_BITS;
  }

  /** Returns the id of a collector's view. The id of any other view is returned unchanged. */
  public static int getViewId(int id) {
    return id & ((1 << VIEW_ID_BITS) - 1);
  }
}
