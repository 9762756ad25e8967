package dev.spillway.sql;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates random well-typed expressions that cannot fail, in Spillway's and DuckDB's dialects.
 *
 * <p>In a template, {@code {S}} is an operand of type S, and the text after {@code =>} is DuckDB's
 * spelling, in which {@code {0}} is the first operand. The types are I (small integer), L (any
 * BIGINT), F (DOUBLE), D (small decimal), W (wide decimal), S (string), B (boolean), T (timestamp)
 * and C (calendar date). All the X operands of one template have the same random type.
 *
 * <p>Three types occur only as operands. Q is a decimal quotient of a high scale. Its divisors give
 * a finite result, which DuckDB computes as a product, since it divides in floating point. G is a
 * condition that fails unless its guard, which may be NULL, protects it. E is an integer that may
 * be far out of any range. Any operand may be a NULL constant.
 */
final class RandomExpressions {
  static final String TYPES = "ILFDWSBTC";

  private static final Pattern OPERAND = Pattern.compile("\\{([A-Z])}");

  private static final Map<Character, String> LEAVES =
      Map.of(
          'I', "k; i; i; device.screen.width; 3 => 3::BIGINT; -2 => (-2)::BIGINT",
          'L', "b; b; 5000000000",
          'F', "d; d; 25e-1",
          'D', "amount; amount; 12.50; -0.5",
          'W', "wide; wide; 123456789012345678901.5",
          'S', "s; s; tag; device.os; 'ab'; ''",
          'B', "flag; flag; TRUE; (device IS NULL); (device.screen IS NOT NULL)",
          'T', "ts; ts; TIMESTAMP '2001-02-03 04:05:06.789'",
          'C', "due; due; DATE '2001-02-03'",
          'E', "b; i; k; 0; -1; 9223372036854775807; -9223372036854775807");

  private static final Map<Character, String> TYPE_NAMES =
      Map.of(
          'I',
          "BIGINT",
          'L',
          "BIGINT",
          'F',
          "DOUBLE",
          'D',
          "DECIMAL(12, 2)",
          'W',
          "DECIMAL(30, 4)",
          'S',
          "STRING",
          'B',
          "BOOLEAN",
          'T',
          "TIMESTAMP",
          'C',
          "DATE",
          'E',
          "BIGINT");

  /** The templates of the types without leaves. Their operands are leaves. */
  private static final Map<Character, String> COMPOUND_OPERANDS =
      Map.of(
          'Q',
          """
          (1.5 / CAST(IF({B}, 8, -2) AS DECIMAL(38, 0))) => (1.5 * IF({0}, 0.125, -0.5));
          (4.5 / CAST(IF({B}, 8, 5) AS BIGINT) / CAST(2 AS BIGINT) / 0.001) => (4.5 * IF({0}, 62.5, 100));
          ({D} / CAST(4 AS DECIMAL(38, 0))) => ({0} * 0.25)""",
          'G',
          """
          (NULLIF(k, 0) IS NOT NULL AND 7 / k > 1) => (7 // NULLIF(k, 0) > 1);
          (NULLIF(k, 0) > 0 AND {B} AND 7 / k > 1) => ({0} AND 7 // NULLIF(k, 0) > 1);
          (NOT (NULLIF(k, 0) < 0 OR 7 % k = 1) OR {B}) => (7 % NULLIF(k, 0) <> 1 OR {0});
          (TRY_CAST(s AS INT) > -9 AND CAST(s AS INT) > {I}) => (TRY_CAST(s AS INT) > {0})""");

  /** Templates whose result has the type of their X operands. */
  private static final String GENERIC_CALLS =
      """
      CASE WHEN {B} THEN {X} WHEN {B} THEN {X} END; CASE {I} WHEN 1 THEN {X} ELSE {X} END;
      COALESCE({X}, {X}); NULLIF({X}, {X}); IF({B}, {X}, {X}); IFNULL({X}, {X});
      GREATEST({X}, {X}) => IF({0} IS NULL OR {1} IS NULL, NULL, GREATEST({0}, {1}));
      LEAST({X}, {X}) => IF({0} IS NULL OR {1} IS NULL, NULL, LEAST({0}, {1}))""";

  private static final Map<Character, String> CALLS =
      Map.of(
          'I',
          """
          {I} + {I}; {I} - {I}; {I} * ({I} % 10); {I} / NULLIF({I}, 0) => {0} // NULLIF({1}, 0);
          MOD({I}, NULLIF({I}, 0)); -({I}); ABS({I}); SIGN({D}) => SIGN({0})::BIGINT; {L} % 1000;
          CHAR_LENGTH({S}); POSITION(tag IN {S}); INSTR({S}, {S});
          CAST({B} AS INT) => {0}::BIGINT;
          CAST({D} AS BIGINT) => TRUNC({0})::BIGINT; CAST({F} AS BIGINT) => TRUNC({0})::BIGINT;
          TRY_CAST(s AS BIGINT); ROUND({I}, -1); EXTRACT(YEAR FROM {T}); EXTRACT(DOY FROM {T});
          DAYOFWEEK({T}) => DAYOFWEEK({0}) + 1; DAYOFYEAR({C}); WEEK({T}); QUARTER({T});
          EXTRACT(ISOYEAR FROM {C}); EXTRACT(MILLISECOND FROM {T}) => MILLISECOND({0}) % 1000;
          UNIX_TIMESTAMP(DATE_FORMAT(ts, 'dd.MM.yyyy'), 'dd.MM.yyyy') / 86400 => (ts::DATE - DATE '1970-01-01')::BIGINT;
          HOUR({T}); SECOND({T}); YEAR({C}); EXTRACT(DOY FROM {C});
          TIMESTAMPDIFF(DAY, {C}, due) % 1000 => (due - {0}) % 1000::BIGINT;
          sizes[ABS({I}) % 4 + 1]; items[2].quantity;
          sizes[i - {E} % 9999] => sizes[GREATEST(0, i - {0} % 9999)];
          CARDINALITY(sizes) => LEN(sizes); CARDINALITY(labels) => CARDINALITY(labels)::BIGINT;
          JSON_VALUE(document, '$.list[0]' RETURNING INT) => (document ->> '$.list[0]')::BIGINT""",
          'L',
          "{L} / 7 => {0} // 7; {L} / 2 + {I} => {0} // 2 + {1}; {L} % 9999999999",
          'F',
          """
          {F} + {F}; {F} - {I}; {F} * 2; {F} / 4; ABS({F}); FLOOR({F}); CEIL({F}); ROUND({F});
          CAST({I} AS DOUBLE); MOD({F}, 4); -({F})""",
          'D',
          """
          {D} + {D}; {D} - {I}; amount * ({I} % 10) => amount * ({0} % 10)::DECIMAL(2, 0);
          amount * 0.15; MOD({D}, 7); ABS({D}); -({D}); FLOOR({D}); CEIL({D}); ROUND({D}, 1);
          TRUNCATE({D}, 1) => TRUNC({0}, 1); CAST({D} AS DECIMAL(16, 1)); COALESCE({D}, {I})""",
          'W',
          """
          {W} + {D}; {W} - {W}; wide * 3; ABS({W}); b * amount;
          ROUND({W}, 2) => ROUND({0}, 2)::DECIMAL(34, 4); FLOOR({W}) => FLOOR({0})::DECIMAL(34, 4);
          CAST({L} AS DECIMAL(30, 4)); COALESCE({W}, {L}); CAST({D} + {Q} AS DECIMAL(30, 4));
          CAST({Q} - {L} AS DECIMAL(30, 4)); CAST(COALESCE({D}, {Q}) AS DECIMAL(30, 4));
          CAST(CASE WHEN {B} THEN {Q} ELSE {L} END AS DECIMAL(30, 4))""",
          'S',
          """
          {S} || {S}; CONCAT({S}, '-', {S}) => {0} || '-' || {1}; CONCAT_WS('/', {S}, {S});
          UPPER({S}); LOWER({S}); TRIM({S}); TRIM(LEADING 'a' FROM {S}); RTRIM({S}, 'b ');
          SUBSTRING({S}, 2); SUBSTRING({S} FROM ABS({I}) % 4 + 1 FOR 2); LEFT({S}, ABS({I}) % 4);
          RIGHT({S}, ABS({I}) % 4); REPLACE({S}, {S}, 'é'); LPAD({S}, 5, 'xé'); RPAD({S}, 4, '.');
          REVERSE({S}); MD5({S}); SHA256({S}); CAST({I} AS STRING); CAST({L} AS STRING);
          items[1].sku; labels[{S}]; JSON_VALUE(document, 'lax $["a b"]') => document ->> '$."a b"';
          JSON_VALUE(document, '$.list[1]') => document ->> '$.list[1]';
          DATE_FORMAT({T}, 'yyyy-MM-dd HH:mm EEE') => STRFTIME({0}, '%Y-%m-%d %H:%M %a');
          CAST({C} AS STRING); DATE_FORMAT({C}, 'dd.MM.yyyy HH') => STRFTIME({0}, '%d.%m.%Y %H');
          FROM_UNIXTIME({I} * 86401) => STRFTIME(EPOCH_MS({0}::BIGINT * 86401000), '%Y-%m-%d %H:%M:%S');
          CONVERT_TZ(CAST(ts AS STRING), 'GMT+08:00', 'UTC') => STRFTIME(ts - INTERVAL 8 HOUR, '%Y-%m-%d %H:%M:%S');
          CAST(amount AS STRING); CAST(wide AS STRING);
          LEFT({S}, {E}) => LEFT({0}, IF({1} < 0, 0, IF({1} > 9999, 9999, {1})));
          RIGHT({S}, {E}) => RIGHT({0}, IF({1} < 0, 0, IF({1} > 9999, 9999, {1})));
          SUBSTRING({S}, 2, {E}) => SUBSTRING({0}, 2, IF({1} < 0, NULL, IF({1} > 9999, 9999, {1})));
          SPLIT_INDEX({S}, ',', {E}) => STRING_SPLIT(NULLIF({0}, ''), ',')[IF({1} BETWEEN 0 AND 9999, {1}, NULL) + 1];
          DATE_FORMAT(s, 'yyyy') => STRFTIME(TRY_CAST(s AS TIMESTAMP), '%Y');
          SPLIT_INDEX({S}, ',', 1) => STRING_SPLIT({0}, ',')[2];
          REGEXP_EXTRACT({S}, 'a(.)', 1) => NULLIF(REGEXP_EXTRACT({0}, 'a(.)', 1), '');
          REGEXP_REPLACE({S}, '([ab]+)', '<$1>') => REGEXP_REPLACE({0}, '([ab]+)', '<\\1>', 'g')""",
          'B',
          """
          {X} = {X}; {X} <> {X}; {X} < {X}; {X} <= {X}; {X} > {X}; {X} >= {X}; {I} < {D}; {L} > {W};
          {I} >= {F}; {X} IS NULL; {X} IS DISTINCT FROM {X}; {X} BETWEEN {X} AND {X};
          {B} AND {B}; {B} OR {B}; {B} AND {B} OR {B}; NOT {B}; {B} IS NOT TRUE; {B} IS FALSE;
          {X} IN ({X}, {X}); {I} NOT IN (1, 2, NULL); {I} IN (0, 1, 3); {S} NOT IN ('a', 'ab', '');
          {D} IN (12.5, 3); {S} LIKE 'a%'; {S} LIKE '%b'; {S} NOT LIKE '%b%'; {S} LIKE '_a_';
          {S} LIKE 'x_y%'; {S} LIKE '%!%%' ESCAPE '!'; {S} ILIKE 'A%';
          {Q} < {D}; {W} >= {Q}; {L} <> {Q}; {I} BETWEEN {Q} AND 50; {Q} IN (450, 0.1875, {D});
          {G} IS TRUE; CASE WHEN {G} THEN {B} ELSE {B} END; IF({G}, {B}, {B});
          ARRAY_CONTAINS(sizes, {E}) => IF(sizes IS NULL, NULL, IF({0} IS NULL, LIST_COUNT(sizes) < LEN(sizes), ARRAY_CONTAINS(sizes, {0})));
          {C} < {T}; {T} = {C}; {C} >= '2001-02-03'; {C} IN ('1969-02-01', DATE '2001-02-02');
          items IS NULL; items[1] IS NULL;
          REGEXP({S}, '^[a-c]+$') => REGEXP_MATCHES({0}, '^[a-c]+$')""",
          'T',
          """
          {T} + INTERVAL '90' MINUTE; {T} - INTERVAL '1' DAY;
          TO_TIMESTAMP_LTZ(ABS({E}), 0) => EPOCH_MS(IF(ABS({0}) < 253402300800, ABS({0}), NULL)::BIGINT * 1000);
          {T} + INTERVAL '13' MONTH; INTERVAL '1' YEAR + {T}; TIMESTAMPADD(WEEK, {I} % 9, {T}) => {1} + TO_DAYS((7 * ({0} % 9))::INT);
          TIMESTAMPADD(QUARTER, {I} % 9, {T}) => {1} + TO_MONTHS((3 * ({0} % 9))::INT);
          FLOOR({T} TO MONTH) => DATE_TRUNC('month', {0})::TIMESTAMP; FLOOR({T} TO QUARTER) => DATE_TRUNC('quarter', {0})::TIMESTAMP;
          CEIL({T} TO MINUTE) => DATE_TRUNC('minute', {0} + INTERVAL 59999 MILLISECOND);
          TO_TIMESTAMP(DATE_FORMAT(ts, 'HH:mm d/M/yyyy'), 'HH:mm d/M/yyyy') => DATE_TRUNC('minute', ts);
          CAST({C} AS TIMESTAMP); COALESCE({C}, {T}); {C} + INTERVAL '5' HOUR;
          TO_TIMESTAMP_LTZ(ABS({I}) * 777, 6) => EPOCH_MS(ABS({0}) * 777 // 1000);
          FLOOR({T} TO HOUR) => DATE_TRUNC('hour', {0}); TO_TIMESTAMP_LTZ({I}, 3) => EPOCH_MS({0})""",
          'C',
          """
          CAST({T} AS DATE); {C} - INTERVAL '31' DAY => {0} - 31; FLOOR({C} TO DAY) => {0};
          {C} - INTERVAL '1' MONTH => ({0} - INTERVAL 1 MONTH)::DATE; FLOOR({C} TO YEAR) => DATE_TRUNC('year', {0})::DATE;
          FLOOR({C} TO WEEK) => {0} - DAYOFWEEK({0})::INT; TO_DATE(DATE_FORMAT(due, 'yyyyMMdd'), 'yyyyMMdd') => due;
          TO_DATE(s) => TRY_CAST(s AS DATE); CAST(CAST(due AS STRING) AS DATE)""");

  /** The same text in both dialects. */
  record Sql(String spillway, String duckDb) {
    /** Fills {@code %s} in a format that both dialects share. */
    static Sql format(String format, Sql... operands) {
      return new Sql(
          format.formatted(Arrays.stream(operands).map(Sql::spillway).toArray()),
          format.formatted(Arrays.stream(operands).map(Sql::duckDb).toArray()));
    }
  }

  private final Random random;

  /** More leaves by type: the columns of an UNNEST. */
  private final Map<Character, String> elementLeaves;

  RandomExpressions(Random random, Map<Character, String> elementLeaves) {
    this.elementLeaves = elementLeaves;
    this.random = random;
  }

  char pickType(String types) {
    return types.charAt(random.nextInt(types.length()));
  }

  Sql generate(char type, int depth) {
    if (COMPOUND_OPERANDS.containsKey(type)) {
      return instantiate(COMPOUND_OPERANDS.get(type), type, 0);
    }
    if (random.nextInt(50) == 0) {
      return Sql.format("CAST(NULL AS " + TYPE_NAMES.get(type) + ")");
    }
    if (depth == 0 || !CALLS.containsKey(type) || random.nextInt(5) == 0) {
      return instantiate(
          random.nextBoolean() && elementLeaves.containsKey(type)
              ? elementLeaves.get(type)
              : LEAVES.get(type),
          type,
          0);
    }
    Sql call =
        random.nextInt(5) == 0
            ? instantiate(GENERIC_CALLS, type, depth - 1)
            : instantiate(CALLS.get(type), pickType(TYPES), depth - 1);
    return Sql.format("(%s)", call);
  }

  private Sql instantiate(String templates, char genericType, int operandDepth) {
    String[] choices = templates.split(";\\s+", -1);
    String[] spellings = choices[random.nextInt(choices.length)].split(" => ", -1);
    List<Sql> operands = new ArrayList<>();
    String spillway =
        OPERAND
            .matcher(spellings[0])
            .replaceAll(
                match -> {
                  char type = match.group(1).charAt(0);
                  operands.add(generate(type == 'X' ? genericType : type, operandDepth));
                  return Matcher.quoteReplacement(operands.getLast().spillway());
                });
    String duckDb = spellings[spellings.length - 1];
    for (int index = 0; index < operands.size(); index++) {
      String operand = operands.get(index).duckDb();
      duckDb =
          spellings.length == 1
              ? OPERAND.matcher(duckDb).replaceFirst(Matcher.quoteReplacement(operand))
              : duckDb.replace("{" + index + "}", operand);
    }
    return new Sql(spillway, duckDb);
  }
}
