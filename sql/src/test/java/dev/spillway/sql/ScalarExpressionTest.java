package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins the documented results that DuckDB cannot check, because its dialect differs. */
class ScalarExpressionTest {
  private static final List<String> RECORD =
      List.of(
          """
          {"i": 2147483647, "b": 9223372036854775807, "d": -2.5, "amount": 10.25, "s": "héllo",
           "flag": true, "ts": "1969-12-31T23:59:58.750Z"}""");

  private static final String ALL_KEYS = "$group, k, tag, i, b, d, amount, s, flag, ts";

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
      i + 1 --> 2147483648
      i * i --> 4611686014132420609
      -7 / 2 --> -3
      -7 % 2 --> -1
      amount / 3 --> 3.4166666666667
      amount * 0.1 --> 1.025
      b * amount --> 94539563377761452021.75
      CAST(d AS INT) --> -2
      CAST(amount AS DECIMAL(4, 1)) --> 10.3
      CAST(d AS DECIMAL(3, 0)) --> -3
      CAST(' 42 ' AS INT) --> 42
      CAST('1.50' AS DECIMAL(5, 3)) --> 1.500
      CAST('true' AS BOOLEAN) --> true
      CAST(flag AS STRING) --> "TRUE"
      CAST(d AS STRING) --> "-2.5"
      CAST(s AS VARCHAR(2)) --> "hé"
      CAST(ts AS STRING) --> "1969-12-31 23:59:58.750"
      CAST(ts AS TIMESTAMP(0)) --> "1969-12-31T23:59:58Z"
      CAST('2020-02-29 01:02:03' AS TIMESTAMP) --> "2020-02-29T01:02:03Z"
      TRY_CAST(s AS INT) --> null
      TRY_CAST('1e3' AS INT) --> null
      TRY_CAST('1' AS BOOLEAN) AND NOT CAST('No' AS BOOL) --> true
      CAST('2.75' AS NUMERIC) --> 2.750000000000000000
      CAST(amount AS FLOAT) + CAST(d AS SMALLINT) --> 8.25
      CAST('2020-02-29 01:02+01' AS TIMESTAMP(3) WITH TIME ZONE) --> "2020-02-29T00:02:00Z"
      CAST(ts AS DATE) = DATE '1969-12-31' --> true
      CAST(ts AS DATE) --> "1969-12-31"
      'day ' || CAST(CAST(ts AS DATE) AS STRING) --> "day 1969-12-31"
      CAST(CAST(ts AS DATE) AS TIMESTAMP(0)) --> "1969-12-31T00:00:00Z"
      CAST(' 2020-02-29 00:30:00+01:00' AS DATE) --> "2020-02-29"
      TO_DATE(s) --> null
      COALESCE(TO_DATE(s), '2020-02-29') --> "2020-02-29"
      COALESCE(TO_DATE(s), ts) --> "1969-12-31T23:59:58.750Z"
      CAST(ts AS DATE) = '1969-12-31 10:00' --> false
      CAST(ts AS DATE) IN ('1969-12-31', '1970-01-01 10:00') --> true
      DATE '2020-02-28' + INTERVAL '2' DAY --> "2020-03-01"
      DATE '2020-02-28' - INTERVAL '1' HOUR --> "2020-02-27T23:00:00Z"
      TIMESTAMPDIFF(DAY, CAST(ts AS DATE), DATE '1970-02-01') --> 32
      TO_TIMESTAMP(s) --> null
      TO_TIMESTAMP_LTZ(-1, 9) --> "1969-12-31T23:59:59.999Z"
      DATE_FORMAT(ts, 'd MMMM yyyy, h a') --> "31 December 1969, 11 PM"
      SPLIT_INDEX('', ',', 0) --> null
      REGEXP_REPLACE(s, '(l+)', '\\1$1\\$5') --> "hé\\\\1ll$5o"
      JSON_VALUE(' 12 ', '$') --> "12"
      JSON_VALUE('{"a": {"b": 1}}', '$.a') --> null
      JSON_VALUE('{"a": 1', '$.a') --> null
      JSON_VALUE('{"a": [0, "\\u00e9"]}', '$.a[1]') --> "é"
      TRY_CAST(b AS INT) --> null
      TRY_CAST(amount AS DECIMAL(3, 2)) --> null
      ROUND(d) --> -3.0
      ROUND(amount, -1) --> 10
      TRUNCATE(1999, -2) --> 1900
      SIGN(d) --> -1.0
      POWER(2, 10) + SQRT(16) + EXP(0) + LN(1) + LOG10(100) --> 1031.0
      LOG(2, 8) + LOG2(4) --> 5.0
      FLOOR(LOG(10, 1000)) --> 3.0
      CEIL(LOG2(536870912)) --> 29.0
      FLOOR(LOG(3, 243)) --> 5.0
      CEIL(LOG(5, 125)) --> 3.0
      LOG(0.1, 0.001) + LOG(10, 0.00001) --> -2.0
      FLOOR(LOG(10, 999)) + CEIL(LOG2(536870913)) --> 32.0
      POSITION('b' || CASE WHEN 1 IN (1, 2) THEN 'c' END IN 'abc') --> 2
      POSITION(LOWER('C') IN 'abc') + POSITION(CAST(POSITION('a' || 'b' IN 'ab') AS STRING) IN 'x1') --> 5
      SUBSTRING(s, -2) --> "lo"
      SUBSTRING(s, 0, 2) --> "hé"
      SUBSTRING(s, 9) --> ""
      SUBSTRING(s, 2, -1) --> null
      SUBSTRING(s, 2, b) --> "éllo"
      LEFT(s, -1) || RIGHT(s, 0) || RIGHT(s, 99) --> "héllo"
      LPAD(s, -1, '.') --> null
      INSTR(s, 'l') + LOCATE('o', s) --> 8
      CONCAT(s, tag) --> null
      '\u00A0' = ' ' --> false
      CHAR_LENGTH('C:\\users\\u0041') --> 14
      'it''s ' || U&'\\00e9' --> "it's é"
      s NOT RLIKE 'l+o' --> false
      s LIKE 'h.%' --> false
      REGEXP_EXTRACT(s, 'l+') --> "ll"
      REGEXP(s, '(?i)^h[\\x{80}-\\x{FFFF}]L') AND s NOT ILIKE U&'\\1C80%' --> true
      REGEXP(s, '(){832}') --> true
      REGEXP_EXTRACT(U&'a 200\\000A', ' (\\d+)$', 1) --> "200"
      REGEXP_EXTRACT(U&'a=b\\000D', '=(.+)', 1) --> "b"
      REGEXP_REPLACE('a b!', '[\\W&&[^ ]]', '') --> "a b"
      REGEXP_REPLACE('abc', '(?:(a)b)*(c)', '$2') --> "c"
      U&'ab\\000A' LIKE '_b' --> false
      s ILIKE 'HÉ%' --> true
      CHAR_LENGTH(REGEXP_REPLACE(LPAD(s, 100000, 'a '), ' +', '')) --> 50003
      ts < '1970-01-01T01:00:00+01:00' --> true
      EXTRACT(EPOCH FROM ts) --> -2
      DAYOFWEEK(DATE '2027-01-10') * 10 + EXTRACT(DOW FROM ts) --> 14
      FLOOR(ts TO WEEK) --> "1969-12-28T00:00:00Z"
      DATE '2020-01-31' + INTERVAL '1' MONTH --> "2020-02-29"
      TIMESTAMPADD(HOUR, 25, DATE '2020-02-28') --> "2020-02-29T01:00:00Z"
      TIMESTAMPDIFF(MONTH, DATE '2021-01-31', DATE '2021-02-28') --> 1
      TIMESTAMPDIFF(YEAR, TIMESTAMP '1970-12-31 23:59:58', ts) --> 0
      TIMESTAMPDIFF(QUARTER, DATE '1971-01-01', ts) --> -4
      CONVERT_TZ('2027-01-05 23:30:00', 'UTC', 'Europe/Oslo') --> "2027-01-06 00:30:00"
      CONVERT_TZ('2027-07-05 22:30:00.5', 'PST', COALESCE(tag, 'Europe/Oslo')) --> "2027-07-06 07:30:00"
      CONVERT_TZ(s, 'UTC', 'GMT+8') --> null
      FROM_UNIXTIME(44.9) --> "1970-01-01 00:00:44"
      FROM_UNIXTIME(0, 'yy u a') --> "70 4 AM"
      FROM_UNIXTIME(b) --> null
      UNIX_TIMESTAMP('1970-01-01 08:00:01.001 +0800', 'yyyy-MM-dd HH:mm:ss.SSS X') --> 1
      UNIX_TIMESTAMP(s) --> -9223372036854775808
      UNIX_TIMESTAMP(tag) --> null
      TO_DATE('31.12.49', 'dd.MM.yy') --> "2049-12-31"
      TO_TIMESTAMP('2020/02', 'yyyy/MM') --> "2020-02-01T00:00:00Z"
      TO_TIMESTAMP(' 1999-9-10 5:20:10.5', 'yyyy/MM') --> "1999-09-10T05:20:10.500Z"
      TO_TIMESTAMP('2020/13', 'yyyy/MM') --> null
      TO_TIMESTAMP_LTZ('2023-01-01 00:00', 'yyyy-MM-dd HH:mm', 'Asia/Shanghai') --> "2022-12-31T16:00:00Z"
      TIMESTAMPDIFF(SECOND, ts, TO_TIMESTAMP_LTZ(10, 0)) --> 11
      CASE WHEN i = i THEN 1 ELSE i / (i - i) END --> 1
      flag OR i / (i - i) = 1 --> true
      amount + 1.0 / CAST(4 AS DECIMAL(38, 0)) --> 10.500000000000000000000000000
      b - 1.0 / CAST(4 AS DECIMAL(38, 0)) --> 9223372036854775806.750000000000000000
      ROUND(1.0 / CAST(4 AS DECIMAL(38, 0)) / 0.001) --> 250
      ROUND(MOD(amount, 1.0 / CAST(2 AS DECIMAL(38, 0))), 2) --> 0.25
      ROUND(COALESCE(amount, 1.0 / i / i / i / i), 2) --> 10.25
      ROUND(GREATEST(100, 1.0 / b / b)) --> 100
      1.0 / b / i > CAST(0 AS DECIMAL(38, 0)) --> true
      CAST(b AS DECIMAL(38, 0)) * b > 0.25 --> true
      1.0 / CAST(4 AS DECIMAL(38, 0)) IN (100, 0.25, 0.3, 7) --> true
      amount BETWEEN 1.0 / b / b AND 11 --> true
      NULLIF(amount, 1.0 / b / b) --> 10.25
      TO_TIMESTAMP('2027-1-9') --> "2027-01-09T00:00:00Z"
      TO_TIMESTAMP('2027-1-19 3:4:5') --> "2027-01-19T03:04:05Z"
      TO_TIMESTAMP_LTZ(253402300799, 0) --> "9999-12-31T23:59:59Z"
      TO_TIMESTAMP_LTZ(253402300800, 0) --> null
      TO_TIMESTAMP_LTZ(-62167219200001, 3) --> null
      TO_TIMESTAMP_LTZ(b, 0) --> null
      DATE_FORMAT(s, 'yyyy') --> null
      REGEXP_REPLACE(s, '(?P<first>h)(?<second>x)?', '${second}<${first}>') --> "<h>éllo"
      REGEXP_REPLACE('𠮷田 12', '([^\\p{L}]*)', '$1$1') --> "𠮷田 12 12"
      REGEXP_REPLACE('😀😀', 'x*', '-') --> "-😀-😀-"
      k IN (1, 2) --> null
      k = NULL --> null
      NULL --> null
      window_end --> "2027-01-09T00:00:00Z"
      """)
  void evaluatesBeforeAndAfterAggregation(String expression, String expectedJson) {
    LocalPipeline.Result expected =
        new LocalPipeline.Result(List.of("{\"x\":" + expectedJson + "}"), 0);
    assertThat(evaluateOnRecord(expression)).as(expression).isEqualTo(expected);
    assertThat(evaluateOnGroup(expression)).as(expression).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "b + 1",
        "-b - 2",
        "b * 2",
        "ABS(-b - 1)",
        "(-b - 1) / -1",
        "ROUND(b, -1)",
        "i / 0",
        "i % 0",
        "amount / 0",
        "d / 0",
        "SQRT(d)",
        "CAST(b AS INT)",
        "CAST(d * 1e30 AS BIGINT)",
        "CAST(amount AS DECIMAL(3, 2))",
        "CAST(s AS INT)",
        "CAST(b AS DECIMAL(38, 0)) * b * b",
        "LPAD(s, i, '.')",
        "CHAR_LENGTH(LTRIM(LPAD(s, 1000000, 'a'), LPAD('a', 1000000, 'b')))",
        "POSITION(LPAD('b', 100000, 'a') IN LPAD(s, 1000000, 'a'))",
        "CHAR_LENGTH(REGEXP_REPLACE(LPAD(s, 200000, 'a'), 'a*#|b{999}|a', ''))"
      })
  void failureIsDeadLetterBeforeAggregationAndNullAfter(String expression) {
    assertThat(evaluateOnRecord(expression))
        .as(expression)
        .isEqualTo(new LocalPipeline.Result(List.of(), 1));
    assertThat(evaluateOnGroup(expression).rows())
        .as(expression)
        .singleElement()
        .asString()
        .startsWith("{\"x\":null,\"_error\":\"column x: ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      textBlock =
          """
      addLength(1, s) --> 6
      addLength(1, tag) --> 0
      addLength(k, s) --> null
      halveAmount(amount) --> 5.125000000000000000
      addDay(ts) --> "1970-01-01T23:59:58.750Z"
      addDay(CAST(ts AS DATE)) --> "1970-01-01T00:00:00Z"
      addMonth(CAST(ts AS DATE)) --> "1970-01-31"
      """)
  void callsUdfBeforeAggregationAndRefusesItAfter(String expression, String expectedJson) {
    assertThat(evaluateOnRecord(expression))
        .isEqualTo(new LocalPipeline.Result(List.of("{\"x\":" + expectedJson + "}"), 0));
    assertThatThrownBy(() -> evaluateOnGroup(expression))
        .hasMessageContaining("cannot run after the aggregate");
  }

  @ParameterizedTest
  @ValueSource(strings = {"requirePositive(-b)", "addLength(b, s)"})
  void udfFailureIsDeadLetter(String expression) {
    assertThat(evaluateOnRecord(expression)).isEqualTo(new LocalPipeline.Result(List.of(), 1));
  }

  private static LocalPipeline.Result evaluateOnRecord(String expression) {
    return LocalPipeline.runQuery(
        "SELECT MAX(" + expression + ") AS x FROM $windows $group", RECORD, 0);
  }

  private static LocalPipeline.Result evaluateOnGroup(String expression) {
    return LocalPipeline.runQuery(
        "SELECT " + expression + " AS x FROM $windows " + ALL_KEYS, RECORD, 0);
  }
}
