package dev.spillway.promisecheck.history;

import curio.FraudModel;
import java.math.BigDecimal;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives every event from a seed, a request id and an index, so a history stores only those. */
public record Workload(long seed) {
  public static final String TABLE = "checked_events";
  public static final int EVENTS_PER_REQUEST = 60;

  private static final int PRODUCT_COUNT = 500;
  private static final int VIEWER_COUNT = 4096;
  private static final int BAD_EVENT_INTERVAL = 250;

  /**
   * Only every fourth run of this many requests has bad events, because a dead letter turns off the
   * speculative aggregation of its slice.
   */
  private static final int REQUESTS_PER_RUN = 2000;

  private static final int BAD_RUN_INTERVAL = 4;
  private static final int SCORES_PER_EVENT = 8;
  private static final String USER_AGENT = "Mozilla/5.0";
  private static final Pattern PAYLOAD_PREFIX =
      Pattern.compile("\\{\"request_id\":(\\d+),\"event_bit\":(\\d+),");
  private static final int[] RISK_BY_VIEWER =
      IntStream.range(0, VIEWER_COUNT).map(Workload::computeRisk).toArray();

  /** A bad event is truncated or has a wrong type, and must become a dead letter. */
  public record Event(
      long requestId, int index, int productId, int cents, int viewerId, boolean isBad) {
    public int getRisk() {
      return RISK_BY_VIEWER[viewerId];
    }

    /** Returns whether the JSON is invalid, so that no view counts the event. */
    public boolean isTruncated() {
      return isBad && cents % 2 == 0;
    }

    /** Returns whether {@code amount} is text, which fails only {@link View#PRODUCT_TOTALS}. */
    public boolean hasWrongType() {
      return isBad && !isTruncated();
    }

    public boolean isDeadLetterOf(View view) {
      return isTruncated() || (hasWrongType() && view == View.PRODUCT_TOTALS);
    }

    public String toJson() {
      String prefix = "{\"request_id\":" + requestId + ",\"event_bit\":" + (1L << index);
      if (isTruncated()) {
        return prefix + ",\"product_id\":";
      }
      String amount = isBad ? "\"free\"" : BigDecimal.valueOf(cents, 2).toPlainString();
      return prefix
          + ",\"product_id\":"
          + productId
          + ",\"amount\":"
          + amount
          + ",\"viewer_id\":"
          + viewerId
          + ",\"ip\":\""
          + formatIp(viewerId)
          + "\",\"user_agent\":\""
          + USER_AGENT
          + "\"}";
    }
  }

  public Event createEvent(long requestId, int index) {
    var random = new SplittableRandom(seed + requestId * EVENTS_PER_REQUEST + index);
    double rank = random.nextDouble();
    return new Event(
        requestId,
        index,
        (int) (rank * rank * rank * PRODUCT_COUNT),
        random.nextInt(100_000),
        random.nextInt(VIEWER_COUNT),
        requestId / REQUESTS_PER_RUN % BAD_RUN_INTERVAL == 0
            && random.nextInt(BAD_EVENT_INTERVAL) == 0);
  }

  /** Returns the event that {@code payload} starts to describe, or null if there is none. */
  public @Nullable Event findEvent(String payload) {
    Matcher matcher = PAYLOAD_PREFIX.matcher(payload);
    if (!matcher.lookingAt()) {
      return null;
    }
    int index = Long.numberOfTrailingZeros(Long.parseLong(matcher.group(2)));
    return index < EVENTS_PER_REQUEST ? createEvent(Long.parseLong(matcher.group(1)), index) : null;
  }

  private static String formatIp(int viewerId) {
    return "192.0.2." + viewerId % 256;
  }

  private static int computeRisk(int viewerId) {
    return IntStream.range(0, SCORES_PER_EVENT)
        .map(dwell -> FraudModel.computeScore(viewerId, formatIp(viewerId), USER_AGENT, dwell))
        .sum();
  }
}
