package dev.spillway.testkit.workload;

import java.util.Locale;

/**
 * One generated event. The session, country, address and user agent are functions of the viewer.
 *
 * @param amountCents positive, or 0 for a click, whose amount is NULL
 * @param isBad whether the event is encoded as an invalid record, which no view may count
 */
public record Event(
    long index,
    long id,
    Type type,
    long scheduledMicros,
    long viewerId,
    int productId,
    int quantity,
    long amountCents,
    int dwellMillis,
    boolean isBad) {

  public static final int SHOW_COUNT = 2000;
  public static final int MAX_DWELL_MILLIS = 29_999;

  private static final int SELLER_COUNT = 50_000;

  /** The value of the event_type column. */
  public enum Type {
    CLICK,
    ADD_TO_CART,
    PURCHASE;

    private final String text = name().toLowerCase(Locale.ROOT);

    String getText() {
      return text;
    }
  }

  /** Returns the seller of a product, which never changes. */
  public static int getSellerId(int productId) {
    return 1 + Hashing.toRange(Hashing.mix(productId), SELLER_COUNT);
  }

  public static int getShowId(int productId) {
    return 1 + getSellerId(productId) % SHOW_COUNT;
  }
}
