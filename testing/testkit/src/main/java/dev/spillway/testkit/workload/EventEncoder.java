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
  private static final String ENVELOPE_START =
      "{\"envelope\":{\"hops\":[{\"id\":1,\"ok\":true},{\"id\":2}],\"body\":";
  private static final String PADDING_TEXT = createPaddingText();

  private final StringBuilder json = new StringBuilder();
  private final int paddingBytes;
  private final boolean isNested;
  private final long startEpochMillis;

  public EventEncoder(EventSettings settings, long startEpochMillis) {
    this.paddingBytes = settings.paddingBytes();
    isNested = settings.shape() == EventSettings.Shape.NESTED;
    this.startEpochMillis = startEpochMillis;
  }

  public byte[] encodeEvent(Event event) {
    json.setLength(0);
    json.append(isNested ? ENVELOPE_START : "");
    if (event.isBad()) {
      appendBadRecord(event);
    } else {
      appendValidRecord(event);
    }
    json.append(isNested ? "}}" : "");
    // All characters are ASCII, for which this charset is a plain copy.
    return json.toString().getBytes(ISO_8859_1);
  }

  /** Even ids have an unclosed array; odd ids are truncated. */
  private void appendBadRecord(Event event) {
    json.append("{\"event_id\":\"bad-").append(event.index());
    json.append("\",\"event_type\":\"purchase\",\"product_id\":");
    json.append((event.id() & 1) == 0 ? "[true}" : "1,\"amount\":");
  }

  private void appendValidRecord(Event event) {
    json.append("{\"event_id\":\"").append(HEX.toHexDigits(event.id()));
    json.append("\",\"event_type\":\"").append(event.type().getText());
    json.append("\",\"event_time\":").append(startEpochMillis + event.scheduledMicros() / 1000);
    json.append(",\"viewer_id\":").append(event.viewerId());
    json.append(",\"session_id\":\"");
    json.append(HEX.toHexDigits(Viewers.getSessionId(event.viewerId())));
    json.append("\",\"show_id\":").append(Event.getShowId(event.productId()));
    json.append(",\"seller_id\":").append(Event.getSellerId(event.productId()));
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
