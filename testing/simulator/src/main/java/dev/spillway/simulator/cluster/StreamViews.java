package dev.spillway.simulator.cluster;

import dev.spillway.simulator.workload.Batch.Event;
import java.util.List;

/**
 * The simulated materialized views without an aggregate, and an oracle for their rows that shares
 * no code with the engine.
 */
public final class StreamViews {
  private static final String NAME_INFIX = "stream_";

  /** It needs the function is_valid. The rows of stream_parities repeat. */
  static final String SCRIPT =
      """
      CREATE MATERIALIZED VIEW stream_events AS SELECT amount FROM events;
      CREATE MATERIALIZED VIEW unreliable_stream_events AS
      SELECT amount FROM events WHERE is_valid(amount);
      CREATE MATERIALIZED VIEW stream_parities AS SELECT MOD(amount, 2) AS parity
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '0.25' SECOND))
      WHERE product < 3;
      """;

  /** The rows stay the same, but the windows change. */
  static final String CHANGES =
      """
      CREATE OR REPLACE MATERIALIZED VIEW stream_parities AS
      SELECT MOD(amount + 2, 2) AS parity FROM events WHERE product < 3;
      """;

  private StreamViews() {}

  public static boolean contains(String viewName) {
    return viewName.contains(NAME_INFIX);
  }

  /** Returns the rows of {@code events}, in their order. */
  public static List<String> computeRows(String viewName, List<Event> events) {
    boolean isParities = viewName.endsWith("parities");
    return events.stream()
        .filter(event -> !event.isMalformed() && (!isParities || event.product() < 3))
        .map(
            event ->
                isParities
                    ? "{\"parity\":" + event.amount() % 2 + "}"
                    : "{\"amount\":" + event.amount() + "}")
        .toList();
  }
}
