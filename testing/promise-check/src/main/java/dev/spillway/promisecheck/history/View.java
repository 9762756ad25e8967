package dev.spillway.promisecheck.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The views of {@code schema.sql}. Exactly one window ends with each step, so the checks identify a
 * window by the start of its last step. The step of a {@code TUMBLE} is its whole window.
 */
public enum View {
  REQUEST_EVENTS(Kind.TUMBLE, 500, 500, "request_id"),
  PRODUCT_TOTALS(Kind.TUMBLE, 3000, 3000, "product_id"),
  RANKED_PRODUCTS(Kind.TUMBLE, 1000, 1000, "product_id"),
  RISK_TOTALS(Kind.TUMBLE, 1000, 1000, ""),
  RECENT_VIEWERS(Kind.HOP, 1500, 9000, "product_id"),
  CUMULATIVE_VIEWERS(Kind.CUMULATE, 3000, 120_000, "product_id");

  private enum Kind {
    TUMBLE,
    HOP,
    CUMULATE
  }

  /** The view whose step is a multiple of all the others. */
  public static final View LONGEST_STEP = PRODUCT_TOTALS;

  public static final String DEAD_LETTERS = "dead_letters";
  public static final String RECEIPTS = "window_receipts";

  private final Kind kind;
  private final long stepMillis;
  private final long sizeMillis;
  private final String keyColumn;

  View(Kind kind, long stepMillis, long sizeMillis, String keyColumn) {
    this.kind = kind;
    this.stepMillis = stepMillis;
    this.sizeMillis = sizeMillis;
    this.keyColumn = keyColumn;
  }

  /** Returns every readable topic, including the system streams. */
  public static List<String> listTopics() {
    return Stream.concat(
            Arrays.stream(values()).map(View::getTopic), Stream.of(DEAD_LETTERS, RECEIPTS))
        .toList();
  }

  public String getTopic() {
    return name().toLowerCase(Locale.ROOT);
  }

  public long getStepMillis() {
    return stepMillis;
  }

  /** Returns the empty string for a view without a group key. */
  public String getKeyColumn() {
    return keyColumn;
  }

  public boolean hasViewerCount() {
    return this == RECENT_VIEWERS || this == CUMULATIVE_VIEWERS;
  }

  /** Returns the start of the step that contains {@code timeMillis}. */
  public long getStepStart(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis, stepMillis);
  }

  /** Returns the start of the last step of a row's, a receipt's or an HTTP response's window. */
  public long readStepStart(JsonNode json) {
    return Json.getMillis(json, "window_end") - stepMillis;
  }

  /** Returns the start of the window whose last step begins at {@code stepStart}. */
  public long getWindowStart(long stepStart) {
    return switch (kind) {
      case TUMBLE, HOP -> stepStart + stepMillis - sizeMillis;
      case CUMULATE -> stepStart - Math.floorMod(stepStart, sizeMillis);
    };
  }
}
