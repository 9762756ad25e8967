package dev.spillway.testkit.workload;

import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A GROUP BY expression of an {@link ExtraView}, restated without regular expressions. */
record GroupKey(Column column, ToLongFunction<Event> value) {
  static final GroupKey PRODUCT = new GroupKey(Column.ofInteger("product_id"), Event::productId);
  static final GroupKey SELLER =
      new GroupKey(Column.ofInteger("seller_id"), event -> Event.getSellerId(event.productId()));
  static final GroupKey SHOW =
      new GroupKey(Column.ofInteger("show_id"), event -> Event.getShowId(event.productId()));
  static final GroupKey SESSION =
      new GroupKey(
          Column.of("session_id", Column.Type.HEXADECIMAL),
          event -> Viewers.getSessionId(event.viewerId()));
  static final GroupKey COUNTRY =
      ofStrings(
          "country", Viewers.COUNTRIES.stream(), event -> Viewers.getCountry(event.viewerId()));
  static final GroupKey EVENT_TYPE =
      ofStrings(
          "event_type",
          Stream.of(Event.Type.values()).map(Event.Type::getText),
          event -> event.type().getText());

  /** The first octet of the address. */
  static final GroupKey NETWORK =
      ofStrings(
          "network",
          IntStream.range(0, 256).mapToObj(Integer::toString),
          event -> getTextUntilDot(Viewers.getIp(event.viewerId()), 0));

  /** The name and major version of the browser. */
  static final GroupKey BROWSER =
      ofStrings(
          "browser",
          Viewers.USER_AGENTS.stream().map(GroupKey::extractBrowser),
          event -> extractBrowser(Viewers.getUserAgent(event.viewerId())));

  private static GroupKey ofStrings(
      String name, Stream<String> values, Function<Event, String> text) {
    Column column = Column.ofDictionary(name, values);
    return new GroupKey(column, event -> column.encodeString(text.apply(event)));
  }

  private static String extractBrowser(String userAgent) {
    return getTextUntilDot(userAgent, userAgent.indexOf("Chrome/"));
  }

  private static String getTextUntilDot(String text, int start) {
    return text.substring(start, text.indexOf('.', start));
  }
}
