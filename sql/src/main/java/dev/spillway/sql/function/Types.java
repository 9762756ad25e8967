package dev.spillway.sql.function;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.Locale;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlTypeNameSpec;
import org.jspecify.annotations.Nullable;

/** Type declarations and the rules that derive result types. */
public final class Types {
  /** The minimum scale of a decimal quotient, as in Flink. */
  private static final int MIN_QUOTIENT_SCALE = 6;

  /** The scale that a result keeps when its exact type would exceed the maximum precision. */
  public static final int MIN_REDUCED_SCALE = 18;

  /** Leaves 14 integer digits for a SUM of computed values, such as quotients. */
  private static final int MAX_SUMMAND_SCALE = 24;

  private static final DataType DEFAULT_DECIMAL = DataType.decimal(DataType.MAX_PRECISION, 18);

  private Types() {}

  /** Returns the scalar type that {@code declaration} names; errors point at {@code source}. */
  public static DataType resolve(SqlNode source, SqlTypeNameSpec declaration) {
    String name = getName(declaration);
    return switch (name) {
      case "BOOLEAN", "BOOL" -> DataType.BOOLEAN;
      case "INTEGER", "SMALLINT", "TINYINT" -> DataType.INT;
      case "BIGINT" -> DataType.BIGINT;
      case "DOUBLE", "FLOAT", "REAL" -> DataType.DOUBLE;
      case "VARCHAR", "CHAR", "TEXT", "UUID", "JSON", "JSONB" -> DataType.STRING;
      case "TIMESTAMP", "TIMESTAMP_WITH_LOCAL_TIME_ZONE", "TIMESTAMPTZ" -> DataType.TIMESTAMP;
      case "DATE" -> DataType.DATE;
      case "DECIMAL" -> resolveDecimal(source, declaration);
      case "BINARY", "VARBINARY" ->
          throw new SqlException(
              source,
              "binary types are not supported; declare the column as STRING, which holds its Base64 text");
      default ->
          throw new SqlException(
              source,
              "type %s is not supported here; use BOOLEAN, INT, BIGINT, DOUBLE, DECIMAL, STRING, DATE or TIMESTAMP"
                  .formatted(name));
    };
  }

  public static String getName(SqlTypeNameSpec declaration) {
    return declaration.getTypeName().toString().toUpperCase(Locale.ROOT);
  }

  /** Returns the first number in the declaration's parentheses, or -1. */
  public static int getPrecision(SqlTypeNameSpec declaration) {
    return declaration instanceof SqlBasicTypeNameSpec basic ? basic.getPrecision() : -1;
  }

  /** A missing scale does not mean 0, as it does in Flink, because that would round amounts. */
  private static DataType resolveDecimal(SqlNode node, SqlTypeNameSpec declaration) {
    int precision = getPrecision(declaration);
    if (precision < 0) {
      return DEFAULT_DECIMAL;
    }
    int scale = ((SqlBasicTypeNameSpec) declaration).getScale();
    if (scale < 0) {
      throw new SqlException(
          node,
          "DECIMAL(%1$d) has no scale; write DECIMAL(%1$d, 2) for cents, or DECIMAL(%1$d, 0) to round to integers"
              .formatted(precision));
    }
    if (precision < 1 || precision > DataType.MAX_PRECISION || scale > precision) {
      throw new SqlException(
          node,
          "DECIMAL(%d, %d) needs a precision from 1 to 38 and a scale from 0 to the precision"
              .formatted(precision, scale));
    }
    return DataType.decimal(precision, scale);
  }

  public static boolean isScalar(DataType type) {
    return type.kind() != TypeKind.ROW && !type.kind().isJsonText();
  }

  public static boolean isCollection(DataType type) {
    return type.kind() == TypeKind.ARRAY || type.kind() == TypeKind.MAP;
  }

  static boolean isInteger(DataType type) {
    return type.kind() == TypeKind.INT || type.kind() == TypeKind.BIGINT;
  }

  public static boolean isExact(DataType type) {
    return type.kind().isExactNumber();
  }

  static boolean isNumeric(DataType type) {
    return isExact(type) || type.kind() == TypeKind.DOUBLE;
  }

  /** Returns the DECIMAL type that holds every value of the exact numeric {@code type}. */
  public static DataType toDecimal(DataType type) {
    return switch (type.kind()) {
      case INT -> DataType.decimal(10, 0);
      case BIGINT -> DataType.decimal(19, 0);
      default -> type;
    };
  }

  /** Returns a DECIMAL type, giving up integer digits if the maximum precision requires it. */
  static DataType createDecimal(int integerDigits, int scale) {
    return DataType.decimal(
        Math.clamp((long) integerDigits + scale, 1, DataType.MAX_PRECISION), scale);
  }

  static int getIntegerDigits(DataType decimal) {
    return decimal.precision() - decimal.scale();
  }

  /** Returns the type to which both convert implicitly, or null. */
  static @Nullable DataType findCommonType(DataType left, DataType right) {
    if (left.equals(right)) {
      return left;
    }
    if (left.kind().isTime() && right.kind().isTime()) {
      return DataType.TIMESTAMP;
    }
    if (!isNumeric(left) || !isNumeric(right)) {
      return null;
    }
    if (left.kind() == TypeKind.DOUBLE || right.kind() == TypeKind.DOUBLE) {
      return DataType.DOUBLE;
    }
    if (isInteger(left) && isInteger(right)) {
      return DataType.BIGINT;
    }
    return reduceScale(
        Math.max(getIntegerDigits(toDecimal(left)), getIntegerDigits(toDecimal(right))),
        Math.max(left.scale(), right.scale()),
        MIN_REDUCED_SCALE);
  }

  /**
   * Returns whether the cast of an exact number to the DECIMAL {@code target} can round or fail.
   */
  public static boolean isNarrowing(DataType source, DataType target) {
    return source.scale() > target.scale()
        || getIntegerDigits(toDecimal(source)) > getIntegerDigits(target);
  }

  /** Returns the type of a sum or difference of two values of the type {@code decimal}. */
  static DataType addCarryDigit(DataType decimal) {
    return reduceScale(getIntegerDigits(decimal) + 1, decimal.scale(), MIN_REDUCED_SCALE);
  }

  /** A remainder is no larger than either operand, so this type always holds it exactly. */
  static DataType getRemainderType(DataType dividend, DataType divisor) {
    return createDecimal(
        Math.min(getIntegerDigits(dividend), getIntegerDigits(divisor)),
        Math.max(dividend.scale(), divisor.scale()));
  }

  /** Returns the type to which SUM and AVG round a computed DECIMAL. */
  public static DataType getSummandType(DataType computed) {
    return computed.scale() > MAX_SUMMAND_SCALE
        ? DataType.decimal(DataType.MAX_PRECISION, MAX_SUMMAND_SCALE)
        : computed;
  }

  static DataType getProductType(DataType left, DataType right) {
    return reduceScale(
        getIntegerDigits(left) + getIntegerDigits(right),
        left.scale() + right.scale(),
        MIN_REDUCED_SCALE);
  }

  static DataType getQuotientType(DataType dividend, DataType divisor) {
    return reduceScale(
        getIntegerDigits(dividend) + divisor.scale(),
        Math.max(MIN_QUOTIENT_SCALE, dividend.scale() + divisor.precision() + 1),
        Math.clamp(dividend.scale(), MIN_QUOTIENT_SCALE, MIN_REDUCED_SCALE));
  }

  public static DataType getSumType(DataType argument) {
    return switch (argument.kind()) {
      case INT -> DataType.BIGINT;
      case DOUBLE -> DataType.DOUBLE;
      default -> DataType.decimal(DataType.MAX_PRECISION, argument.scale());
    };
  }

  public static DataType getAverageType(DataType argument) {
    return argument.kind() == TypeKind.DOUBLE
        ? argument
        : DataType.decimal(DataType.MAX_PRECISION, Math.max(MIN_QUOTIENT_SCALE, argument.scale()));
  }

  public static boolean isCastable(DataType source, DataType target) {
    return source.equals(target)
        || source.kind() == TypeKind.STRING
        || target.kind() == TypeKind.STRING
        || (source.kind().isTime() && target.kind().isTime())
        || (isNumeric(source) && isNumeric(target))
        || (source.kind() == TypeKind.BOOLEAN && isInteger(target))
        || (target.kind() == TypeKind.BOOLEAN && isInteger(source));
  }

  private static DataType reduceScale(int integerDigits, int scale, int minScale) {
    int availableScale = Math.max(DataType.MAX_PRECISION - integerDigits, minScale);
    return createDecimal(integerDigits, Math.min(scale, availableScale));
  }
}
