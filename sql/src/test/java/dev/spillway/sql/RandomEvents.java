package dev.spillway.sql;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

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

  RandomEvents(Random random, int rowCount) {
    this.random = random;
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
          wide DECIMAL(30, 4), s TEXT, flag BOOLEAN, ts TIMESTAMP, device STRUCT(os TEXT, screen STRUCT(width BIGINT)));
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
                createString("ts", time.toString()),
                createRow(
                    "device",
                    List.of(
                        createString("os", WORDS.get(random.nextInt(4))),
                        createRow("screen", List.of(createPlain("width", random.nextInt(5))))))));
    sqlRows.add(members.stream().map(Member::sql).collect(Collectors.joining(",", "(", ")")));
    members.add(new Member("unknown", "[{\"k\": \"}\"}, 1e400, null]", ""));
    records.add(printObject(members));
  }

  private Member createPlain(String name, Object value) {
    return createNullable(name, value.toString(), "'" + value + "'");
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
        .map(member -> "\"" + member.name() + "\"" + space + ":" + space + member.json())
        .collect(Collectors.joining("," + space, "{" + space, space + "}"));
  }
}
