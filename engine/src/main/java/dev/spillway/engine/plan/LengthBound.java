package dev.spillway.engine.plan;

import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.regex.RegexReplacement;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;

/**
 * The most bytes of a string expression's value: a constant, plus a multiple of the length of each
 * string input. It decides how many rows are evaluated at once, before their values are known.
 *
 * @param factorByInput by column, group key or aggregate reference, or by {@link Lookup}
 * @param needsCheck false if the bound holds for any input. Otherwise it is a limit, and a longer
 *     value must fail
 */
public record LengthBound(
    double constantBytes, Map<Expression, Double> factorByInput, boolean needsCheck) {
  public static final LengthBound ZERO = forConstant(0);

  /** The most that one built-in function may add to a string. */
  public static final int MAX_GROWTH = RegexReplacement.MAX_GROWTH;

  // The limit of a call whose length does not follow from the lengths of its arguments.
  private static final int LIMIT_CONSTANT_BYTES = 1024;
  private static final double LIMIT_FACTOR = 2;

  private static final int MAX_CODE_POINT_BYTES = 4;

  /** A digest, or the text of a number or a timestamp. */
  private static final int MAX_FORMATTED_BYTES = 64;

  /** A number in a tuple, or what a string there has besides its text. */
  private static final double MAX_TUPLE_FIELD_BYTES = 18;

  /** The text of one letter of a DATE_FORMAT pattern. */
  private static final int PATTERN_LETTER_BYTES = 8;

  /** The longest escape of one byte in a JSON string. */
  private static final double ESCAPE_FACTOR = 6;

  // Case conversion can turn one code point into three.
  private static final double UPPER_CASE_FACTOR = 3;
  private static final double LOWER_CASE_FACTOR = 1.5;

  /** Returns {@link #ZERO} unless {@code expression} is a string or JSON text. */
  public static LengthBound of(Expression expression) {
    if (expression.type().kind() != TypeKind.STRING && !expression.type().kind().isJsonText()) {
      return ZERO;
    }
    if (expression instanceof Literal literal) {
      return forConstant(
          literal.value() instanceof String text
              ? text.getBytes(StandardCharsets.UTF_8).length
              : 0);
    }
    if (expression instanceof Call call && !Lookup.isLookup(call)) {
      return forCall(call);
    }
    return expression instanceof Expression.UdfCall
        ? createLimit(expression)
        : new LengthBound(0, Map.of(expression, 1.0), false);
  }

  /** Bounds the total length of {@code expressions}. */
  public static LengthBound sum(List<Expression> expressions) {
    return combineAll(expressions, Double::sum);
  }

  /**
   * Sums all strings that {@code expressions} compute for one row, intermediate ones included.
   *
   * @param isWorstCase whether intermediate strings pass their limits, which nothing checks
   */
  public static double sumComputedBytes(
      List<Expression> expressions, double inputBytes, boolean isWorstCase) {
    double byteCount = 0;
    for (Expression expression : expressions) {
      byteCount += sumComputedBytes(expression.arguments(), inputBytes, isWorstCase);
      byteCount += computeBytes(expression, inputBytes, isWorstCase);
    }
    return byteCount;
  }

  /** Returns the share of {@link #sumComputedBytes} of one call, without its arguments. */
  public static double computeBytes(Expression expression, double inputBytes, boolean isWorstCase) {
    boolean isNested =
        expression instanceof Call call
            && (call.function() == ScalarFunction.FORMAT_NESTED
                || call.function() == ScalarFunction.CREATE_ROW);
    if (!isNested
        && (expression.type().kind() != TypeKind.STRING || expression.arguments().isEmpty())) {
      return 0;
    }
    LengthBound bound = of(expression);
    return bound.constantBytes
        + bound.getMaxFactor() * inputBytes
        + (isWorstCase ? computeUncheckedGrowth(expression) : 0);
  }

  /** Returns how far a string can pass its limit, since each nested call may add to it. */
  private static double computeUncheckedGrowth(Expression expression) {
    if (expression.type().kind() != TypeKind.STRING) {
      return 0;
    }
    double growth = 0;
    for (Expression argument : expression.arguments()) {
      growth += computeUncheckedGrowth(argument);
    }
    if (!(expression instanceof Call call)) {
      return expression instanceof Expression.UdfCall ? MAX_GROWTH : 0;
    }
    return switch (call.function()) {
      case REPLACE, REGEXP_REPLACE -> growth + MAX_GROWTH;
      case LPAD, RPAD ->
          findMaximum(call.arguments().get(1)) > MAX_GROWTH ? MAX_CODE_POINT_BYTES * MAX_GROWTH : 0;
      case CONCAT_WS -> growth * call.arguments().size();
      case UPPER, LOWER -> growth * UPPER_CASE_FACTOR;
      case SUBSTRING ->
          Math.min(growth, MAX_CODE_POINT_BYTES * findMaximum(call.arguments().get(2)));
      case MD5, SHA256 -> 0;
      default -> growth;
    };
  }

  public LengthBound plus(LengthBound other) {
    return combine(other, Double::sum);
  }

  public LengthBound times(double factor) {
    return combine(this, (term, _) -> factor * term);
  }

  /** Returns the factor for inputs that share a known number of bytes. */
  public double getMaxFactor() {
    return factorByInput.values().stream().reduce(0.0, Math::max);
  }

  private static LengthBound forCall(Call call) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case CASE, COALESCE, GREATEST, LEAST -> combineAll(arguments, Math::max);
      case CONCAT -> sum(arguments);
      case FORMAT_NESTED -> of(arguments.getFirst()).times(computeFormatFactor(call.type()));
      case CREATE_ROW ->
          arguments.stream()
              .map(
                  member ->
                      of(member).times(member.type().kind() == TypeKind.STRING ? ESCAPE_FACTOR : 1))
              .reduce(
                  forConstant(
                      computeNameBytes(call.type())
                          + (double) MAX_FORMATTED_BYTES * arguments.size()),
                  LengthBound::plus);
      case TUPLE -> sum(arguments).plus(forConstant(MAX_TUPLE_FIELD_BYTES * arguments.size()));
      case CONCAT_WS ->
          sum(arguments.subList(1, arguments.size()))
              .plus(of(arguments.getFirst()).times(Math.max(0, arguments.size() - 2)));
      case CAST, TRY_CAST -> of(arguments.getFirst()).plus(forConstant(MAX_FORMATTED_BYTES));
      case MD5, SHA256 -> forConstant(MAX_FORMATTED_BYTES);
      case DATE_FORMAT, SIMPLE_DATE_FORMAT ->
          new LengthBound(
              MAX_FORMATTED_BYTES + PATTERN_LETTER_BYTES * of(arguments.get(1)).constantBytes,
              Map.of(),
              true);
      case UPPER -> of(arguments.getFirst()).times(UPPER_CASE_FACTOR);
      case LOWER -> of(arguments.getFirst()).times(LOWER_CASE_FACTOR);
      case LTRIM, RTRIM, REVERSE, SPLIT_INDEX, REGEXP_EXTRACT, ITEM, JSON_VALUE ->
          of(arguments.getFirst());
      case SUBSTRING -> forSubstring(of(arguments.getFirst()), findMaximum(arguments.get(2)));
      case LPAD, RPAD -> {
        double length = findMaximum(arguments.get(1));
        yield length <= MAX_GROWTH ? forConstant(MAX_CODE_POINT_BYTES * length) : createLimit(call);
      }
      default -> createLimit(call);
    };
  }

  /**
   * Returns the most result bytes for each input byte. A value and its separator take at least two.
   */
  private static double computeFormatFactor(DataType type) {
    double valueFactor =
        type.fields().stream()
            .mapToDouble(field -> computeFormatFactor(field.type()))
            .max()
            .orElse(MAX_FORMATTED_BYTES / 2.0);
    return Math.max(valueFactor, computeNameBytes(type) / 2);
  }

  /** Returns the length of the text of a row whose members are all null. */
  private static double computeNameBytes(DataType rowType) {
    return rowType.fields().stream()
        .mapToDouble(field -> ESCAPE_FACTOR * field.name().length() + "{'':null}".length())
        .sum();
  }

  /** A declared length replaces the limit, and a bound that is probably larger. */
  private static LengthBound forSubstring(LengthBound text, double length) {
    double byteCount = MAX_CODE_POINT_BYTES * length;
    return byteCount <= LIMIT_CONSTANT_BYTES || (text.needsCheck && length <= MAX_GROWTH)
        ? forConstant(byteCount)
        : text;
  }

  /** Nested calls share the limit, so that it does not grow exponentially with their depth. */
  private static LengthBound createLimit(Expression call) {
    LengthBound arguments = sum(call.arguments());
    Map<Expression, Double> factors = new HashMap<>(arguments.factorByInput);
    factors.replaceAll((_, factor) -> Math.max(factor, LIMIT_FACTOR));
    return new LengthBound(
        arguments.constantBytes + (arguments.needsCheck ? 0 : LIMIT_CONSTANT_BYTES), factors, true);
  }

  /** Returns the highest value of an integer expression, but at least 0, or infinity. */
  private static double findMaximum(Expression number) {
    if (number instanceof Literal literal) {
      return literal.value() instanceof Long value ? Math.max(0, value.doubleValue()) : 0;
    }
    if (number instanceof Call call
        && (call.function() == ScalarFunction.LEAST
            || call.function() == ScalarFunction.GREATEST)) {
      var maxima = call.arguments().stream().mapToDouble(LengthBound::findMaximum);
      return (call.function() == ScalarFunction.LEAST ? maxima.min() : maxima.max()).orElseThrow();
    }
    return Double.POSITIVE_INFINITY;
  }

  private static LengthBound forConstant(double byteCount) {
    return new LengthBound(byteCount, Map.of(), false);
  }

  private static LengthBound combineAll(
      List<Expression> expressions, DoubleBinaryOperator operator) {
    LengthBound total = ZERO;
    for (Expression expression : expressions) {
      total = total.combine(of(expression), operator);
    }
    return total;
  }

  private LengthBound combine(LengthBound other, DoubleBinaryOperator operator) {
    Map<Expression, Double> factors = new HashMap<>(factorByInput);
    other.factorByInput.forEach(
        (input, factor) -> factors.merge(input, factor, operator::applyAsDouble));
    return new LengthBound(
        operator.applyAsDouble(constantBytes, other.constantBytes),
        factors,
        needsCheck || other.needsCheck);
  }
}
