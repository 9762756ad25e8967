package dev.spillway.engine.plan;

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
