package dev.spillway.engine.plan;

/**
 * The built-in functions. The ordinals are part of the plan encoding: append only.
 *
 * <p>Unless stated otherwise, a NULL argument yields NULL. T is one type, the same for all
 * operands, but the DECIMAL operands of a comparison, IN or arithmetic may differ in precision and
 * scale. N is BIGINT, DOUBLE or DECIMAL: the planner widens INT. A DECIMAL result is rounded half
 * up to the scale of the call's type. A result outside the range of the call's type, including a
 * DOUBLE that is not finite, is a failure. String positions and lengths count code points, from 1.
 * Regular expressions have the syntax of {@code java.util.regex}, and are always non-NULL literals.
 */
public enum ScalarFunction {
  /** (BOOLEAN...): three-valued; evaluated left to right, stopping at the first FALSE. */
  AND,
  /** (BOOLEAN...): three-valued; evaluated left to right, stopping at the first TRUE. */
  OR,
  /** (BOOLEAN). */
  NOT,
  /** (any): never NULL. */
  IS_NULL,
  /** (T, T). */
  EQUAL,
  /** (T, T). */
  NOT_EQUAL,
  /** (T, T); FALSE is less than TRUE. */
  LESS_THAN,
  /** (T, T). */
  LESS_THAN_OR_EQUAL,
  /** (T, T). */
  GREATER_THAN,
  /** (T, T). */
  GREATER_THAN_OR_EQUAL,
  /** (T value, T... non-NULL literals): whether the value equals one of the literals. */
  IN,
  /** (BOOLEAN, T, BOOLEAN, T, ..., T otherwise): evaluates only the first TRUE branch. */
  CASE,
  /** (T...): the first non-NULL argument; later ones are not evaluated. */
  COALESCE,
  /** (T...): the largest argument. */
  GREATEST,
  /** (T...): the smallest argument. */
  LEAST,
  /**
   * (any) to the call's type. Between numbers: truncates to an integer, rounds half up to a
   * DECIMAL. BOOLEAN to and from INT or BIGINT: 1 and 0, non-zero is TRUE. TIMESTAMP to and from
   * BIGINT: epoch milliseconds. TIMESTAMP to and from DATE: its day, and its start, in UTC. To
   * STRING: TRUE or FALSE, plain digits with the declared scale, {@code Double.toString}, {@code
   * yyyy-MM-dd HH:mm:ss.SSS}, {@code yyyy-MM-dd}. From STRING: trims spaces, parses what a JSON
   * string may hold for the type, except epoch numbers, and fails on other text.
   */
  CAST,
  /**
   * (any): as CAST, but NULL where the conversion itself fails, and for epoch milliseconds outside
   * the years 0 to 9999.
   */
  TRY_CAST,
  /** (N, N) of the call's kind. */
  ADD,
  /** (N, N) of the call's kind. */
  SUBTRACT,
  /** (N, N) of the call's kind. */
  MULTIPLY,
  /** (N, N) as for MULTIPLY; BIGINT truncates toward zero; a zero divisor is a failure. */
  DIVIDE,
  /** (N, N) of the call's kind; has the dividend's sign; a zero divisor is a failure. */
  MODULO,
  /** (N) of the call's type. */
  NEGATE,
  /** (N) of the call's type. */
  ABS,
  /** (DOUBLE) to DOUBLE, or (DECIMAL) to a DECIMAL of scale 0. */
  FLOOR,
  /** (DOUBLE) to DOUBLE, or (DECIMAL) to a DECIMAL of scale 0. */
  CEIL,
  /** (N, BIGINT literal digits from -38 to 38) to the same kind: rounds half away from zero. */
  ROUND,
  /** (N, BIGINT literal digits from -38 to 38) to the same kind: rounds toward zero. */
  TRUNCATE,
  /** (DOUBLE, DOUBLE): {@code StrictMath.pow}. */
  POWER,
  /** (DOUBLE): {@code StrictMath.sqrt}. */
  SQRT,
  /** (DOUBLE): {@code StrictMath.exp}. */
  EXP,
  /** (DOUBLE): {@code StrictMath.log}. */
  LN,
  /** (DOUBLE): {@code StrictMath.log10}. */
  LOG10,
  /** (STRING...). */
  CONCAT,
  /** (STRING separator, STRING...): skips NULL values; NULL only if the separator is. */
  CONCAT_WS,
  /** (STRING), in the root locale. */
  UPPER,
  /** (STRING), in the root locale. */
  LOWER,
  /** (STRING) to INT. */
  CHAR_LENGTH,
  /**
   * (STRING, BIGINT start, BIGINT length): a start of 0 means 1, and a negative one counts from the
   * end; empty if the start is outside the string; NULL if the length is negative.
   */
  SUBSTRING,
  /** (STRING, STRING characters): removes the leading code points that are in the set. */
  LTRIM,
  /** (STRING, STRING characters): removes the trailing code points that are in the set. */
  RTRIM,
  /** (STRING, STRING search, STRING replacement): every occurrence; none if search is empty. */
  REPLACE,
  /** (STRING search, STRING text) to INT: the first position, 0 if absent, 1 if search is empty. */
  POSITION,
  /**
   * (STRING, BIGINT length, STRING padding): pads or cuts to the length; NULL if the length is
   * negative or the padding is empty; a length above 1,048,576 is a failure.
   */
  LPAD,
  /** As LPAD, but pads on the right. */
  RPAD,
  /** (STRING): reverses the code points. */
  REVERSE,
  /**
   * (STRING, STRING separator, BIGINT index from 0): that field; NULL if there is none, or the
   * string is empty.
   */
  SPLIT_INDEX,
  /** (STRING, STRING prefix) to BOOLEAN. */
  STARTS_WITH,
  /** (STRING, STRING suffix) to BOOLEAN. */
  ENDS_WITH,
  /** (STRING, pattern) to BOOLEAN: whether any part matches. The planner lowers LIKE to this. */
  REGEXP,
  /** (STRING, pattern, BIGINT literal group): that group of the first match, or NULL. */
  REGEXP_EXTRACT,
  /** (STRING, pattern, STRING replacement): every match; {@code $1} names a group. */
  REGEXP_REPLACE,
  /** (STRING): the digest of the UTF-8 bytes, in lower-case hexadecimal. */
  MD5,
  /** (STRING): the digest of the UTF-8 bytes, in lower-case hexadecimal. */
  SHA256,
  /**
   * (STRING literal name in {@code ChronoField} or {@code IsoFields}, TIMESTAMP) to BIGINT, in UTC.
   */
  EXTRACT,
  /** (TIMESTAMP, STRING literal pattern of a {@code DateTimeFormatter}) to STRING, in UTC. */
  DATE_FORMAT,
  /**
   * (ARRAY, BIGINT position from 1), (MAP, STRING key) or (ELEMENT_ROW, STRING literal field name)
   * to that value's type: NULL if it is missing, and a failure if it does not have the type.
   */
  ITEM,
  /** (ARRAY) or (MAP) to INT. */
  CARDINALITY,
  /**
   * (ARRAY of T, T) to BOOLEAN; exact numbers may differ in type, and a NULL value matches a NULL
   * element. Elements after the first match are not converted.
   */
  ARRAY_CONTAINS,
  /**
   * (STRING, literal steps...) to STRING: the scalar that the steps select in a JSON text, or NULL.
   * A step is a STRING member name or a BIGINT index from 0.
   */
  JSON_VALUE,
  /** (DOUBLE base, DOUBLE): the logarithm, which is an integer for a power of the base. */
  LOG,
  /** (TIMESTAMP, BIGINT months), in UTC: a day that the month lacks becomes its last day. */
  ADD_MONTHS,
  /**
   * (TIMESTAMP start, TIMESTAMP end) to BIGINT: the most months that can be added to the earlier
   * one without passing the later one; negative if the end is earlier.
   */
  MONTH_DIFFERENCE,
  /**
   * (STRING, STRING literal pattern of a {@code DateTimeFormatter}, STRING time zone) to TIMESTAMP:
   * NULL for other text and outside the years 0 to 9999. An unknown zone is a failure.
   */
  PARSE_TIMESTAMP,
  /** As PARSE_TIMESTAMP, with the pattern and the leniency of a {@code SimpleDateFormat}. */
  SIMPLE_DATE_PARSE,
  /** (TIMESTAMP, STRING literal pattern of a {@code SimpleDateFormat}, STRING zone) to STRING. */
  SIMPLE_DATE_FORMAT,
  /**
   * (any scalars...) to STRING: bytes that compare as the arguments do, from the first. They are no
   * text, so it occurs only as the whole argument of an aggregate.
   */
  TUPLE,
  /**
   * (BIGINT literal id, STRING literals of the name and the {@link EpochUnit}, the values of a
   * primary key...) to ELEMENT_ROW: the row of a keyed table, or NULL. See {@link Lookup}.
   */
  LOOKUP,
  /**
   * (STRING) to BOOLEAN: a failure with that reason, which is that of an inner row unless it is a
   * literal. SQL has no name for it.
   */
  RAISE,
  /** (BOOLEAN) to BOOLEAN: FALSE for FALSE and NULL, and otherwise TRUE. It never fails. */
  IS_TRUE_OR_FAILED,
  /**
   * (ARRAY, MAP or ELEMENT_ROW) to the same type: its text in a result, with only the declared
   * members, and each value converted to its type.
   */
  FORMAT_NESTED,
  /**
   * (a value for each field of the result) to ELEMENT_ROW, as FORMAT_NESTED would write it. A NULL
   * argument is a null member, and a nested one must be formatted already.
   */
  CREATE_ROW
}
