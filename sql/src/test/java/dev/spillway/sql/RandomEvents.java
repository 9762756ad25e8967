package dev.spillway.sql;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random rows of the fixture table, both as JSON records and as a DuckDB table. */
final class RandomEvents {
  private static final List<String> WORDS =
      List.of(
          "",
          " ",
          "a",
          "A",
          "ab",
          "abc",
          " ab ",
          "b,a,b",
          "a%b",
          "it's",
          "\"q\"",
          "a\\b",
          "x\ny",
          "12",
          "-7",
          "é",
          "éa😀",
          "\uFFFD",
          "😀",
          "a string that is longer than thirty-two bytes");

  /** {@code json} and {@code sql} are the same value in the two notations. */
  private record Member(String name, String json, String sql) {}

  private final Random random;
  private final List<String> records = new ArrayList<>();
  private final List<String> sqlRows = new ArrayList<>();

  private final boolean hasExtremeTimes;

  RandomEvents(Random random, int rowCount) {
    this(random, rowCount, false);
  }

  /** Extreme times span DuckDB's range, in which the two format and parse text differently. */
  RandomEvents(Random random, int rowCount, boolean hasExtremeTimes) {
    this.random = random;
    this.hasExtremeTimes = hasExtremeTimes;
    int keyCount = 1 + random.nextInt(random.nextBoolean() ? 6 : 500);
    for (int index = 0; index < rowCount; index++) {
      addRow(keyCount);
    }
  }

  List<String> getRecords() {
    return records;
  }

  String getDuckDbScript() {
    return """
        CREATE OR REPLACE TABLE events (k BIGINT, tag TEXT, i BIGINT, b BIGINT, d DOUBLE, amount DECIMAL(12, 2),
          wide DECIMAL(30, 4), s TEXT, flag BOOLEAN, ts TIMESTAMP, device STRUCT(os TEXT, screen STRUCT(width BIGINT)),
          items STRUCT(sku TEXT, quantity BIGINT)[], sizes BIGINT[], labels MAP(TEXT, TEXT), document TEXT, due DATE);
        INSERT INTO events VALUES
        """
        + String.join(",", sqlRows);
  }

  private void addRow(int keyCount) {
    Instant time = Instant.ofEpochMilli(random.nextLong(-100_000_000_000L, 2_000_000_000_000L));
    List<Member> members =
        new ArrayList<>(
            List.of(
                createPlain("k", random.nextInt(1 + random.nextInt(keyCount))),
                createString("tag", WORDS.get(random.nextInt(5))),
                createPlain("i", random.nextInt(-20, 100)),
                createPlain("b", random.nextLong() >> random.nextInt(64)),
                // Multiples of 1/8 add exactly, so DuckDB's order-dependent sums are exact too.
                createPlain("d", random.nextInt(-800, 800) / 8.0),
                createPlain(
                    "amount",
                    BigDecimal.valueOf(random.nextInt(-5000, 50_000), random.nextInt(1, 3))),
                createPlain(
                    "wide",
                    new BigDecimal(new BigInteger(1 + random.nextInt(90), random), 4)
                        .multiply(BigDecimal.valueOf(random.nextBoolean() ? 1 : -1))),
                createString("s", WORDS.get(random.nextInt(WORDS.size()))),
                createPlain("flag", random.nextBoolean()),
                hasExtremeTimes ? createExtremeTimestamp("ts") : createTimestamp("ts", time),
                createRow(
                    "device",
                    List.of(
                        createString("os", WORDS.get(random.nextInt(4))),
                        createRow("screen", List.of(createPlain("width", random.nextInt(5)))))),
                createArray(
                    "items",
                    () ->
                        createRow(
                            "",
                            List.of(
                                createString("sku", WORDS.get(random.nextInt(6))),
                                createPlain("quantity", random.nextInt(9))))),
                createArray("sizes", () -> createPlain("", random.nextInt(5))),
                createMap("labels"),
                createDocument("document"),
                createDate("due")));
    sqlRows.add(members.stream().map(Member::sql).collect(Collectors.joining(",", "(", ")")));
    members.add(new Member("unknown", "[{\"k\": \"}\"}, 1e400, null]", ""));
    String event = printObject(members);
    records.add(
        switch (random.nextInt(20)) {
          case 0 -> "\0\0\0\0\7" + event;
          case 1 -> "{\"schema\":{},\"payload\":" + event + "}";
          case 2 -> "{\"before\":null,\"after\":" + event + ",\"op\":\"c\"}";
          default -> event;
        });
  }

  private Member createPlain(String name, Object value) {
    String quote = random.nextInt(10) == 0 ? "\"" : "";
    return createNullable(name, quote + value + quote, "'" + value + "'");
  }

  private Member createTimestamp(String name, Instant time) {
    OffsetDateTime local = time.atOffset(ZoneOffset.ofHours(random.nextInt(-9, 10)));
    List<String> patterns =
        List.of(
            "uuuu-MM-dd HH:mm:ss.SSSSSSx",
            "uuuu-MM-dd HH:mm:ss.SSS xx",
            "uuuuMMdd'T'HHmmss,SSSX",
            "uuuu-DDD'T'HH:mm:ss.SSSXXX");
    int variant = random.nextInt(8);
    String json =
        variant == 7 && time.getEpochSecond() >= 946_684_800
            ? String.valueOf(time.toEpochMilli() * (random.nextBoolean() ? 1 : 1000))
            : "\""
                + (variant < patterns.size()
                    ? local.format(DateTimeFormatter.ofPattern(patterns.get(variant)))
                    : time)
                + "\"";
    return createNullable(name, json, "'" + time + "'");
  }

  private Member createExtremeTimestamp(String name) {
    long millis = random.nextLong() >> random.nextInt(12, 20);
    return createNullable(
        name, "\"" + Instant.ofEpochMilli(millis) + "\"", "EPOCH_MS(" + millis + "::BIGINT)");
  }

  /** Few days occur, so that dates are often equal. Some have a time and an offset. */
  private Member createDate(String name) {
    LocalDate date = LocalDate.of(random.nextBoolean() ? 1969 : 2001, 2, 1 + random.nextInt(5));
    String text = date + List.of("", "", " 08:15:00", "T00:30:00+09:00").get(random.nextInt(4));
    return createNullable(name, "\"" + text + "\"", "'" + text + "'");
  }

  /** A few arrays have more elements than a vector has rows. */
  private Member createArray(String name, Supplier<Member> createElement) {
    List<Member> elements =
        Stream.generate(createElement)
            .limit(random.nextInt(random.nextInt(500) == 0 ? 1200 : 4))
            .toList();
    return createNullable(
        name,
        elements.stream()
            .map(Member::json)
            .collect(Collectors.joining(random.nextBoolean() ? "," : " , ", "[", "]")),
        elements.stream().map(Member::sql).collect(Collectors.joining(",", "[", "]")));
  }

  private Member createMap(String name) {
    List<Member> entries =
        Stream.of("a", "A", "ab")
            .filter(_ -> random.nextBoolean())
            .map(key -> createString(key, WORDS.get(random.nextInt(WORDS.size()))))
            .toList();
    return createNullable(
        name,
        entries.stream()
            .map(entry -> "\"" + entry.name() + "\":" + entry.json())
            .collect(Collectors.joining(",", "{", "}")),
        entries.stream()
            .map(entry -> "'" + entry.name() + "': " + entry.sql())
            .collect(Collectors.joining(",", "MAP {", "}")));
  }

  /** JSON text for a STRING column, sent as an object or inside a string. */
  private Member createDocument(String name) {
    String text =
        "{\"a b\":%s,\"list\":[%d,true]}"
            .formatted(
                createString("", WORDS.get(random.nextInt(WORDS.size()))).json(),
                random.nextInt(5));
    return random.nextBoolean()
        ? createString(name, text)
        : createNullable(name, text, "'" + text.replace("'", "''") + "'");
  }

  private Member createString(String name, String value) {
    boolean escapesAll = random.nextInt(10) == 0;
    StringBuilder json = new StringBuilder("\"");
    for (int index = 0; index < value.length(); index++) {
      char unit = value.charAt(index);
      boolean isEscaped = escapesAll || unit < ' ' || unit == '"' || unit == '\\';
      json.append(isEscaped ? "\\u%04x".formatted((int) unit) : unit);
    }
    return createNullable(name, json + "\"", "'" + value.replace("'", "''") + "'");
  }

  private Member createRow(String name, List<Member> members) {
    String sql =
        members.stream()
            .map(member -> member.name() + ": " + member.sql())
            .collect(Collectors.joining(",", "{", "}"));
    return createNullable(name, printObject(members), sql);
  }

  private Member createNullable(String name, String json, String sql) {
    return random.nextInt(8) == 0 ? new Member(name, "null", "NULL") : new Member(name, json, sql);
  }

  private String printObject(List<Member> members) {
    List<Member> present = new ArrayList<>(members);
    present.removeIf(member -> member.json().equals("null") && random.nextBoolean());
    if (random.nextInt(4) == 0) {
      Collections.shuffle(present, random);
    }
    String space = random.nextInt(4) == 0 ? " " : "";
    return present.stream()
        .map(
            member ->
                "\""
                    + (random.nextInt(20) == 0
                        ? member.name().toUpperCase(Locale.ROOT)
                        : member.name())
                    + "\""
                    + space
                    + ":"
                    + space
                    + member.json())
        .collect(Collectors.joining("," + space, "{" + space, space + "}"));
  }
}
