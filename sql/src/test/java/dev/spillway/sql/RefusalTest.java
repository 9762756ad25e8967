package dev.spillway.sql;

import static dev.spillway.sql.Fixtures.CATALOG;
import static dev.spillway.sql.Fixtures.PLANNER;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.sql.diagnostic.SqlException;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In each script, {@code ^} marks the position that the error must report. */
class RefusalTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
      ^missing > 1 --> unknown column missing; the columns are [k, tag,
      ^device.model = 'a' --> unknown column model; the columns are [os, screen]
      ^s.model = 'a' --> column s is STRING and has no members
      ^device = 1 --> is a ROW
      ^i --> the argument of WHERE must be BOOLEAN, but is INT
      s = ^1 --> cannot combine STRING with INT
      i + ^s > 1 --> argument 2 of + must be a number, but is STRING
      UPPER(^i) = 'a' --> must be STRING, but is INT
      ^UPPER(s, s) = 'a' --> the argument count of UPPER is 2, expected 1
      ^frobnicate(s) --> FROBNICATE is unknown
      ^RAND() < 0.5 --> RAND is not deterministic
      ts < ^CURRENT_TIMESTAMP --> CURRENT_TIMESTAMP is not deterministic
      ts < ^now() --> NOW is not deterministic
      s = ^UUID() --> UUID is not deterministic
      ^COUNT(*) > 1 --> an aggregate is allowed only in SELECT and HAVING
      s LIKE ^tag --> must be a string literal
      s LIKE ^'a!' ESCAPE '!' --> the escape character must precede
      REGEXP(s, ^'(?=a)') --> lookaround is not supported
      REGEXP_EXTRACT(s, ^'(?:(a)b)*c', 1) = 'a' --> group 1 is captured inside a repeated group
      REGEXP_REPLACE(s, ^'(?:(a)b)*c', tag) = 'a' --> group 1 is captured inside a repeated group
      REGEXP_EXTRACT(s, '(a)', ^2) = 'a' --> an integer literal from 0 to 1
      ROUND(d, ^i) > 1 --> must be an integer literal
      ^CAST(ts AS INT) > 1 --> cannot cast TIMESTAMP to INT
      ^CAST(i AS TIME) > 1 --> type TIME is not supported
      ^CAST(i AS DECIMAL(10)) > 1 --> DECIMAL(10) has no scale
      ^items = items --> is ARRAY<ROW<sku STRING, quantity INT>>; select one of its values
      ^s[1] = 'a' --> needs an ARRAY or a MAP, but found STRING
      items[^0].sku = 'a' --> an ARRAY starts at 1
      items[1].^price > 1 --> unknown column price; the columns are [sku, quantity]
      JSON_VALUE(s, ^'$.a[*]') = 'a' --> without wildcards
      ^JSON_VALUE(s, '$.a' ERROR ON EMPTY) = 'a' --> supports only NULL ON EMPTY
      DATE_FORMAT(ts, ^'ppHmm') = 'a' --> invalid pattern 'ppHmm'
      DATE_FORMAT(ts, ^'%Y-%m') = 'a' --> expected a Java pattern
      DATE_FORMAT(ts, ^'yyyy-MM-ddTHH') = 'a' --> Unknown pattern letter: T
      REGEXP_REPLACE(s, 'a', ^'$5') = 'a' --> invalid replacement '$5'
      REGEXP(s, ^'(((a{100}){100}){100}){100}') --> instructions; the limit is 2500
      REGEXP(s, ^'(a{100}){100}') --> instructions; the limit is 2500
      CONVERT_TZ(s, 'UTC', ^'Europe/Olso') = s --> unknown time zone 'Europe/Olso'
      CONVERT_TZ(^ts, 'UTC', 'UTC') = s --> CAST(... AS STRING)
      UNIX_TIMESTAMP(^ts) > 0 --> EXTRACT(EPOCH FROM
      ^UNIX_TIMESTAMP() > 0 --> not deterministic
      FROM_UNIXTIME(i, ^'yyyy-qq') = s --> Illegal pattern character 'q'
      ts + i * ^INTERVAL '1' DAY > ts --> use TIMESTAMPADD
      ts > ^'yesterday' --> is not a timestamp
      i IN (^SELECT 1) --> a subquery is supported only in FROM
      addLength(^d, s) > 1 --> argument 1 of ADDLENGTH must be INT, but is DOUBLE
      ^addLength(i) > 1 --> the argument count of ADDLENGTH is 1, expected 2
      s = ^"click" --> strings with single quotes
      ^value > 1 --> write `value`
      d > ^1e999 --> outside the range of DOUBLE
      """)
  void refusesCondition(String condition, String reason) {
    assertRefusal(
        "CREATE VIEW v AS\nSELECT COUNT(*) FROM $windows\nWHERE " + condition + " $group", reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
      SELECT COUNT(*) FROM events GROUP BY ^k --> an aggregation needs a window
      SELECT COUNT(*) FROM $windows GROUP BY ^k --> must include window_start and window_end
      SELECT k + ^i FROM $windows $group, k --> column i must be in GROUP BY
      SELECT ^* FROM $windows $group, k --> column tag must be in GROUP BY
      SELECT k FROM $windows $group, ^1 --> does not take a column number
      SELECT ^VAR_POP(DISTINCT k) FROM $windows $group --> VAR_POP(DISTINCT ...) is not supported
      SELECT ^LISTAGG(s) FROM $windows $group --> aggregate LISTAGG is not supported
      SELECT COUNT(DISTINCT k, ^items) FROM $windows $group --> use UNNEST
      SELECT STDDEV_POP(^s) FROM $windows $group --> must be a number, but is STRING
      SELECT PERCENTILE(^ts, 0.5) FROM $windows $group --> must be a number, but is TIMESTAMP
      SELECT PERCENTILE(d, ^95) FROM $windows $group --> must be a literal from 0 to 1
      SELECT APPROX_PERCENTILE(d, ^d) FROM $windows $group --> must be a literal from 0 to 1
      SELECT PERCENTILE(d, ^ARRAY[0.5, 0.9]) FROM $windows $group --> once for each percentage
      SELECT ^PERCENTILE(d) FROM $windows $group --> the argument count of PERCENTILE is 1, expected 2
      SELECT FIRST_VALUE(s) ^RESPECT NULLS FROM $windows $group --> RESPECT NULLS is not supported
      SELECT SUM(^MAX(i)) FROM $windows $group --> not inside another aggregate
      SELECT ^PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY i) FROM $windows $group --> write PERCENTILE(value, fraction)
      SELECT 1 FROM events e JOIN products AS p ^FOR SYSTEM_TIME AS OF e.arrival ON k = id --> write the alias after the time
      SELECT SUM(^s) FROM $windows $group --> must be a number, but is STRING
      ^SELECT k, COUNT(*) AS k FROM $windows $group, k --> two columns named k
      ^SELECT COUNT(*) AS _error FROM $windows $group --> _error is reserved
      ^SELECT DISTINCT k FROM $windows --> SELECT DISTINCT must include window_start and window_end
      ^SELECT DISTINCT COUNT(*) FROM $windows $group, k --> use GROUP BY
      ^SELECT DISTINCT window_end, sizes FROM $windows --> compares only scalars
      SELECT k FROM $windows $group, k ORDER BY ^k LIMIT 3 --> use ROW_NUMBER for top-k
      SELECT 1 FROM events a ^JOIN events b ON a.k = b.k --> a JOIN of streams is not supported
      SELECT 1 FROM $windows ^JOIN UNNEST(items) ON quantity > 1 --> put a condition in WHERE
      SELECT 1 FROM $windows, UNNEST(items), ^UNNEST(sizes) --> a view supports one UNNEST
      SELECT ^sku FROM $windows, UNNEST(items) $group --> column sku must be in GROUP BY
      SELECT k AS x, i AS x FROM $windows $group, ^x --> alias x is ambiguous
      SELECT ^COUNT(*) AS n FROM $windows $group, n --> an aggregate is allowed only in SELECT and HAVING
      SELECT 1 FROM ^shop.events --> databases are not supported; write events
      SELECT COUNT(*) FROM $windows $group, ^ROLLUP (k) --> one view for each set of keys
      SELECT 1 FROM ^missing --> unknown table missing; the tables are [events]
      SELECT MAX(n) FROM (SELECT window_end, COUNT(*) n FROM $windows $group, k) GROUP BY ^n --> GROUP BY must include window_start
      SELECT 1 FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(^ts), INTERVAL '1' SECOND)) --> declared AS PROCTIME()
      SELECT 1 FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), ^INTERVAL '0.099' SECOND)) --> the window size is 99 ms
      SELECT 1 FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '100' ^MILLISECOND)) --> INTERVAL '0.1' SECOND
      SELECT ^ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY k) FROM $windows $group, k --> needs a condition such as
      SELECT ROW_NUMBER() OVER ^(ORDER BY k) FROM $windows $group, k --> PARTITION BY must include window_start
      SELECT ROW_NUMBER() OVER (PARTITION BY window_end, ^COUNT(*) ORDER BY k) FROM $windows $group, k --> only the window bounds and group keys
      SELECT ^LAG(k) OVER (PARTITION BY window_end ORDER BY k) FROM $windows $group, k --> OVER supports only ROW_NUMBER(), RANK() and DENSE_RANK()
      SELECT ^ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY k) FROM $windows --> For a top-k, GROUP BY
      """)
  void refusesQuery(String query, String reason) {
    assertRefusal("CREATE VIEW v AS\n" + query, reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
      CREATE TABLE ^events (a INT) --> table events already exists
      CREATE VIEW ^events AS SELECT COUNT(*) FROM $windows $group --> table events already exists
      CREATE TABLE ^dead_letters (a INT) --> reserved for a system stream
      CREATE TABLE ^window_receipts (a INT) --> reserved for a system stream
      CREATE TABLE ^`my table` (a INT) --> not a valid topic name
      CREATE TABLE ^`..` (a INT) --> not a valid topic name
      CREATE TABLE ^shop.orders (a INT) --> write `shop.orders`
      CREATE TABLE t (a INT, ^a STRING) --> column a is declared twice
      CREATE TABLE t (^a MULTISET<INT>) --> is not supported
      CREATE TABLE t (^a MAP<INT, INT>) --> the keys of a MAP must be STRING
      CREATE TABLE t (^a DECIMAL(39, 2)) --> a precision from 1 to 38
      CREATE TABLE t (a BIGINT, WATERMARK FOR ^a AS a) --> is BIGINT, expected TIMESTAMP
      CREATE TABLE t (a TIMESTAMP(3), WATERMARK FOR ^b AS a) --> unknown column b
      CREATE TABLE t (a TIMESTAMP(3), b TIMESTAMP(3), WATERMARK FOR a AS ^b) --> expected WATERMARK FOR a AS a - INTERVAL
      CREATE TABLE t (a TIMESTAMP(3), WATERMARK FOR a AS ^SOURCE_WATERMARK()) --> expected WATERMARK FOR a AS a - INTERVAL
      CREATE TABLE t (a TIMESTAMP(3), WATERMARK FOR a AS ^a + INTERVAL '1' SECOND) --> it must be from 0 to 1 day
      CREATE TABLE t (a INT, p AS PROCTIME(), WATERMARK FOR ^p AS p) --> needs no WATERMARK
      CREATE TABLE t (a TIMESTAMP(3), k INT PRIMARY KEY NOT ENFORCED, ^WATERMARK FOR a AS a) --> remove the WATERMARK
      CREATE TABLE t (a TIMESTAMP(3), WATERMARK FOR a AS a) WITH ('scan.watermark.idle-timeout' = ^'soon') --> expected a duration
      CREATE TABLE t (a TIMESTAMP(3)) WITH (^'scan.watermark.idle-timeout' = '5s') --> needs a WATERMARK
      CREATE TABLE t (a INT, UNIQUE (^a) NOT ENFORCED) --> UNIQUE is not supported
      CREATE TABLE t (a INT, PRIMARY KEY (^b) NOT ENFORCED) --> unknown column b
      CREATE TABLE t (a DOUBLE, PRIMARY KEY (^a) NOT ENFORCED) --> cannot be in a PRIMARY KEY
      CREATE TABLE t (a INT, PRIMARY KEY (a, ^a) NOT ENFORCED) --> names column a twice
      CREATE TABLE t (a INT PRIMARY KEY NOT ENFORCED, b INT, PRIMARY KEY (^b) NOT ENFORCED) --> one PRIMARY KEY
      ^CREATE TABLE t (a INT) WITH ('format' = 'debezium-json') --> needs a PRIMARY KEY
      ^CREATE TABLE t (a DATE PRIMARY KEY NOT ENFORCED) WITH ('key.format' = 'raw') --> one INT, BIGINT or STRING
      CREATE TABLE t (a INT) WITH (^'connector' = 'kafka') --> unknown option 'connector'
      CREATE TABLE t (a INT) WITH ('format' = ^'avro') --> expected one of [json, debezium-json]
      ^CREATE TABLE t LIKE events --> LIKE and AS are not supported
      CREATE TABLE t (a INT) ^CREATE TABLE u (a INT) --> end the previous statement with a semicolon
      CREATE FUNCTION f AS ^'com.example.Missing.run' --> is not in a UDF jar
      CREATE FUNCTION f AS ^'java.lang.System.lineSeparator' --> is not in a UDF jar
      CREATE FUNCTION f AS ^'com.example.CountChar' --> a function class of Flink
      CREATE TABLE t (^payload BYTES) --> holds its Base64 text
      CREATE FUNCTION f AS ^'run' --> expected 'class.method'
      CREATE FUNCTION f AS ^'dev.spillway.sql.SampleFunctions.missing' --> has 0 public static methods named missing
      CREATE FUNCTION f AS ^'dev.spillway.sql.SampleFunctions.getSign' --> has 2 public static methods named getSign
      CREATE FUNCTION f AS ^'dev.spillway.sql.SampleFunctions.countBytes' --> Java type byte[] has no SQL type
      CREATE FUNCTION ^md5 AS 'dev.spillway.sql.SampleFunctions.addDay' --> MD5 is a built-in function
      ^DROP VIEW events --> view events does not exist
      CREATE VIEW v AS SELECT COUNT(*) FROM $windows $group; ^DROP TABLE events --> events is used by v
      CREATE VIEW v AS SELECT MAX(addDay(ts)) FROM $windows $group; ^DROP FUNCTION addDay --> addDay is used by v
      ^SELECT 1 --> only CREATE and DROP
      """)
  void refusesStatement(String statement, String reason) {
    assertRefusal("-- The position counts this line.\n\t" + statement, reason);
  }

  @Test
  void refusesClassThatUdfJarsOnlyInherit() throws IOException {
    try (URLClassLoader jars = new URLClassLoader(new URL[0], getClass().getClassLoader())) {
      String script = "CREATE FUNCTION f AS 'dev.spillway.sql.SampleFunctions.addDay'";
      assertThatThrownBy(() -> new SqlPlanner(jars).apply(Catalog.EMPTY, script))
          .hasMessageContaining("is not in a UDF jar");
    }
  }

  @Test
  void refusesInputBeyondSizeLimits() {
    assertConditionRefusal(
        "(".repeat(5000) + "flag" + ")".repeat(5000), "nested more than 264 deep");
    assertConditionRefusal("i" + " + i".repeat(5000) + " > 0", "nested");
    assertConditionRefusal("NOT ".repeat(100_000) + "flag", "the limit is 20000");
    assertConditionRefusal(
        "CASE WHEN flag THEN ".repeat(3000) + "flag" + " END".repeat(3000), "nested");
    assertConditionRefusal(
        "NULLIF(".repeat(40) + "flag" + ", TRUE)".repeat(40), "expand to more than");
    assertConditionRefusal("flag" + " ".repeat(1 << 20), "the limit is 1048576");
  }

  @Test
  void refusesTextThatWouldExhaustTheTimeOrMemoryOfANode() {
    assertConditionRefusal("i = " + "1".repeat(900_000), "the number is longer than 1000");
    assertConditionRefusal("s = X'" + "41".repeat(400_000) + "'", "binary strings");
    assertConditionRefusal("ts + INTERVAL '" + "1".repeat(900_000) + "' DAY = ts", "whole number");
    assertConditionRefusal("items[1]" + ".sku".repeat(9000), "nested");
    assertConditionRefusal("UPPER(i" + " + i".repeat(3000) + ").x", "nested");
    assertConditionRefusal("s ILIKE '" + "_a".repeat(5000) + "'", "the limit is 4000");
    assertConditionRefusal(
        "REGEXP(s, '" + "(?:".repeat(200) + "a?" + ")*".repeat(200) + "')", "the limit is 2500");
    assertConditionRefusal("REGEXP(s, '" + "(".repeat(300) + ")".repeat(300) + "')", "nested");
    assertConditionRefusal(
        "NULLIF(".repeat(10) + "'" + "x".repeat(500_000) + "'" + ", s)".repeat(10) + " = s",
        "expand to more than");
    assertConditionRefusal(
        "REPLACE(".repeat(60) + "s" + ", 'e', 'ee')".repeat(60) + " = s",
        "could compute more than 256 MiB");
    String query =
        Fixtures.expand(
            "SELECT MAX("
                + "NULLIF(".repeat(12)
                + "i"
                + ", 1)".repeat(12)
                + ") FROM $windows $group;");
    assertThatThrownBy(() -> PLANNER.explain(CATALOG, query.repeat(1000)))
        .hasMessageContaining("the script expands to more than");
  }

  @Test
  void refusesScriptTruncatedAtAnyPosition() {
    String script =
        Fixtures.expand(
            "CREATE VIEW v AS /* note */ SELECT MAX(`s` || 'x') FROM (SELECT * FROM $windows) GROUP BY (window_end)");
    for (int length = 1; length < script.length(); length++) {
      String prefix = script.substring(0, length);
      assertThatThrownBy(() -> PLANNER.apply(CATALOG, prefix), prefix)
          .isInstanceOf(SqlException.class);
    }
  }

  private static void assertConditionRefusal(String condition, String reason) {
    assertThatThrownBy(
            () -> Fixtures.planView("SELECT COUNT(*) FROM $windows WHERE " + condition + " $group"))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(reason);
  }

  static void assertRefusal(String template, String reason) {
    String marked = Fixtures.expand(template);
    String prefix = marked.substring(0, marked.indexOf('^'));
    long line = prefix.chars().filter(character -> character == '\n').count() + 1;
    int column = prefix.length() - prefix.lastIndexOf('\n');
    assertThatThrownBy(() -> PLANNER.apply(CATALOG, marked.replace("^", "")))
        .as(template)
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(reason)
        .hasMessageStartingWith("line " + line + ", column " + column + ": ");
  }

  @Test
  void rankingByAConstantIsRefused() {
    String query =
        "SELECT k, COUNT(*) AS n FROM $windows $group, k QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY %s DESC) <= 3";
    assertThatThrownBy(() -> Fixtures.planView(query.formatted("2")))
        .hasMessageContaining("column number");
    assertThatThrownBy(() -> Fixtures.planView(query.formatted("'n'")))
        .hasMessageContaining("backticks");
  }
}
