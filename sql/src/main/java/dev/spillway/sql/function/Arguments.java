package dev.spillway.sql.function;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.sql.diagnostic.SqlException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;

/**
 * The bound operands of one call. Each getter checks an operand's type, inserts the implicit cast,
 * and reports a mismatch at that operand's position.
 *
 * @param name the function or operator, for messages
 */
public record Arguments(String name, List<SqlNode> nodes, List<Expression> values) {
  public int size() {
    return values.size();
  }

  /** Returns the operand with its own type; STRING for the keyword NULL. */
  public Expression getValue(int index) {
    return isUntyped(index) ? new Literal(DataType.STRING, null) : values.get(index);
  }

  public Expression getBoolean(int index) {
    return get(index, DataType.BOOLEAN);
  }

  public Expression getString(int index) {
    return get(index, DataType.STRING);
  }

  public Expression getBigint(int index) {
    return get(index, DataType.BIGINT);
  }

  public Expression getDouble(int index) {
    return get(index, DataType.DOUBLE);
  }

  /** Returns a numeric operand with its own type; INT for the keyword NULL. */
  public Expression getNumber(int index) {
    if (isUntyped(index)) {
      return new Literal(DataType.INT, null);
    }
    if (!Types.isNumeric(values.get(index).type())) {
      throw createMismatch(index, "a number");
    }
    return values.get(index);
  }

  /** Converts an operand to {@code type}. Only integers narrow, and with a range check. */
  public Expression get(int index, DataType type) {
    Expression value = values.get(index);
    if (type.kind().isTime()
        && value instanceof Literal literal
        && literal.value() instanceof String text) {
      return Literals.parseTime(nodes.get(index), text, type);
    }
    boolean isConvertible =
        switch (type.kind()) {
          case INT, BIGINT -> Types.isInteger(value.type());
          case DECIMAL -> Types.isInteger(value.type()) || value.type().kind() == TypeKind.DECIMAL;
          case DOUBLE -> Types.isNumeric(value.type());
          case TIMESTAMP -> value.type().kind().isTime();
          default -> value.type().equals(type);
        };
    if (!isConvertible && !isUntyped(index)) {
      throw createMismatch(index, type.kind().name());
    }
    return Expressions.cast(value, type);
  }

  public List<Expression> getAll(DataType type) {
    return IntStream.range(0, size()).mapToObj(index -> get(index, type)).toList();
  }

  /** Returns all operands, converted to their common type. */
  List<Expression> getUnified() {
    return getAll(getCommonType());
  }

  /**
   * As {@link #getUnified}, but if no DECIMAL type holds all operands exactly, each keeps its own
   * precision and scale.
   */
  public List<Expression> getExactOperands() {
    return getWithoutNarrowing(getCommonType());
  }

  /** Converts all operands to {@code type}, or each to its own DECIMAL type if one would narrow. */
  List<Expression> getWithoutNarrowing(DataType type) {
    boolean isNarrowing =
        type.kind() == TypeKind.DECIMAL
            && IntStream.range(0, size())
                .anyMatch(
                    index -> !isUntyped(index) && Types.isNarrowing(getOperandType(index), type));
    return isNarrowing
        ? IntStream.range(0, size())
            .mapToObj(index -> get(index, Types.toDecimal(getNumber(index).type())))
            .toList()
        : getAll(type);
  }

  /** Returns the type of a number that is combined with a DECIMAL. */
  private DataType getOperandType(int index) {
    Expression value = getNumber(index);
    // The literal's own digits, so that "amount > 100" needs no cast of the column.
    return value instanceof Literal literal && literal.value() instanceof Long number
        ? DataType.decimal(BigDecimal.valueOf(number).precision(), 0)
        : value.type();
  }

  /** Returns the narrowest type to which all operands convert. */
  DataType getCommonType() {
    boolean hasDecimal = hasKind(TypeKind.DECIMAL);
    boolean hasTime = hasKind(TypeKind.TIMESTAMP) || hasKind(TypeKind.DATE);
    DataType common = null;
    for (int index = 0; index < size(); index++) {
      if (isUntyped(index)) {
        continue;
      }
      DataType type = values.get(index).type();
      if (hasTime && type.kind() == TypeKind.STRING && values.get(index) instanceof Literal) {
        type = isWholeDay(index) ? DataType.DATE : DataType.TIMESTAMP;
      } else if (hasDecimal && Types.isInteger(type)) {
        type = getOperandType(index);
      }
      DataType merged = common == null ? type : Types.findCommonType(common, type);
      if (merged == null) {
        throw createError(
            index, "%s cannot combine %s with %s; add a CAST".formatted(name, common, type));
      }
      common = merged;
    }
    return common == null ? DataType.STRING : common;
  }

  /** Returns whether a string literal has the same value as a DATE and as a TIMESTAMP. */
  private boolean isWholeDay(int index) {
    return Expressions.cast(get(index, DataType.DATE), DataType.TIMESTAMP)
        .equals(get(index, DataType.TIMESTAMP));
  }

  public boolean hasKind(TypeKind kind) {
    return values.stream().anyMatch(value -> value.type().kind() == kind);
  }

  String getStringLiteral(int index) {
    if (values.get(index) instanceof Literal literal && literal.value() instanceof String text) {
      return text;
    }
    throw createError(index, describe(index) + " must be a string literal");
  }

  long getIntegerLiteral(int index, long min, long max) {
    if (getBigint(index) instanceof Literal literal
        && literal.value() instanceof Long number
        && number >= min
        && number <= max) {
      return number;
    }
    throw createError(
        index, "%s must be an integer literal from %d to %d".formatted(describe(index), min, max));
  }

  /** Returns the operands at {@code indexes}, in that order. */
  Arguments select(int... indexes) {
    return new Arguments(
        name,
        Arrays.stream(indexes).mapToObj(nodes::get).toList(),
        Arrays.stream(indexes).mapToObj(values::get).toList());
  }

  public SqlException createError(int index, String reason) {
    return new SqlException(nodes.get(index), reason);
  }

  private boolean isUntyped(int index) {
    return values.get(index).equals(Expressions.UNTYPED_NULL);
  }

  private SqlException createMismatch(int index, String expected) {
    return createError(
        index,
        "%s must be %s, but is %s".formatted(describe(index), expected, values.get(index).type()));
  }

  private String describe(int index) {
    return size() == 1 ? "the argument of " + name : "argument " + (index + 1) + " of " + name;
  }
}
