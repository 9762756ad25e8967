package dev.spillway.testkit.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.regex.Pattern;

/** Writes events as JSON. Not thread-safe. */
public final class EventEncoder {
  /** Matches the id of an invalid record. Group 1 is the index of the event. */
  public static final Pattern BAD_RECORD_ID = Pattern.compile("bad-(\\d{1,18})");

  private static final HexFormat HEX = HexFormat.of();
  private static final int SHOW_COUNT = 2000;
  private static final String PADDING_TEXT = createPaddingText();

  private final StringBuilder json = new StringBuilder();
  private final int paddingBytes;
  private final long startEpochMillis;

  public EventEncoder(EventSettings settings, long startEpochMillis) {
    this.paddingBytes = settings.paddingBytes();
    this.startEpochMillis = startEpochMillis;
  }

  public byte[] encodeEvent(Event event) {
    json.setLength(0);
    if (event.isBad()) {
      appendBadRecord(event);
    } else {
      appendValidRecord(event);
    }
    // All characters are ASCII, for which this charset is a plain copy.
    return json.toString().getBytes(ISO_8859_1);
  }

  /** Even ids have a wrong type in a column that every view reads; odd ids are truncated. */
  private void appendBadRecord(Event event) {
    json.append("{\"event_id\":\"bad-").append(event.index());
    json.append("\",\"event_type\":\"purchase\",\"product_id\":");
    json.append((event.id() & 1) == 0 ? "[true]}" : "1,\"amount\":");
  }

  private void appendValidRecord(Event event) {
    int sellerId = Event.getSellerId(event.productId());
    json.append("{\"event_id\":\"").append(HEX.toHexDigits(event.id()));
    json.append(
        switch (event.type()) {
          case CLICK -> "\",\"event_type\":\"click";
          case ADD_TO_CART -> "\",\"event_type\":\"add_to_cart";
          case PURCHASE -> "\",\"event_type\":\"purchase";
        });
    json.append("\",\"event_time\":").append(startEpochMillis + event.scheduledMicros() / 1000);
    json.append(",\"viewer_id\":").append(event.viewerId());
    json.append(",\"session_id\":\"");
    json.append(HEX.toHexDigits(Viewers.getSessionId(event.viewerId())));
    json.append("\",\"show_id\":").append(1 + sellerId % SHOW_COUNT);
    json.append(",\"seller_id\":").append(sellerId);
    json.append(",\"product_id\":").append(event.productId());
    if (event.type() == Event.Type.CLICK) {
      json.append(",\"quantity\":null,\"amount\":null");
    } else {
      long cents = event.amountCents();
      json.append(",\"quantity\":").append(event.quantity());
      json.append(",\"amount\":").append(cents / 100);
      json.append('.').append(cents / 10 % 10).append(cents % 10);
    }
    json.append(",\"country\":\"").append(Viewers.getCountry(event.viewerId()));
    json.append("\",\"ip\":\"").append(Viewers.getIp(event.viewerId()));
    json.append("\",\"user_agent\":\"").append(Viewers.getUserAgent(event.viewerId()));
    json.append("\",\"dwell_ms\":").append(event.dwellMillis());
    if (paddingBytes > 0) {
      int start = Hashing.toRange(event.id(), PADDING_TEXT.length() - paddingBytes);
      json.append(",\"context\":\"").append(PADDING_TEXT.substring(start, start + paddingBytes));
      json.append('"');
    }
    json.append('}');
  }

  /** Returns random words from a small vocabulary, which compress about as well as prose. */
  private static String createPaddingText() {
    SplittableRandom random = new SplittableRandom(0);
    StringBuilder text = new StringBuilder();
    while (text.length() < 4 * EventSettings.MAX_PADDING_BYTES) {
      text.append(Long.toString(Hashing.mix(random.nextInt(200)) >>> 24, 36)).append(' ');
    }
    return text.toString();
  }
}
