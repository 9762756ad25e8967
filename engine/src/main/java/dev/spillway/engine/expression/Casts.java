package dev.spillway.engine.expression;

import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.Booleans;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.Decimals;
import dev.spillway.engine.vector.Timestamps;
import dev.spillway.engine.vector.ValueVector;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Conversions between types. */
final class Casts {
  private Casts() {}

  static RowFunction bindCast(ValueVector source, ValueVector result) {
    TypeKind from = source.type.kind();
    TypeKind to = result.type.kind();
    if (from == to && from != TypeKind.DECIMAL) {
      return row -> result.copyRow(row, source);
    } else if (to == TypeKind.STRING) {
      return bindFormat(source, result);
    } else if (from == TypeKind.STRING) {
      return row -> parseText(source.getString(row).trim(), result, row);
    } else if (to == TypeKind.DATE) {
      return row -> result.setRaw(row, Timestamps.floorToDay(source.values[row]));
    } else if (from == TypeKind.DOUBLE) {
      return row -> convertDouble(source.getDouble(row), result, row);
    } else if (from == TypeKind.DECIMAL) {
      return row -> {
        if (to == TypeKind.DECIMAL && source.states[row] == ValueVector.PRESENT) {
          result.setDecimal(row, source.values[row], source.type.scale());
        } else {
          convertDecimal(source.getDecimal(row), result, row);
        }
      };
    }
    return row -> convertLong(source.values[row], result, row);
  }

  static RowFunction bindTryCast(ValueVector source, ValueVector result) {
    if (source.type.kind() == TypeKind.BIGINT && result.type.kind() == TypeKind.TIMESTAMP) {
      return row -> {
        if (Timestamps.hasFourDigitYear(source.values[row])) {
          result.setRaw(row, source.values[row]);
        } else {
          result.setNull(row);
        }
      };
    }
    RowFunction cast = bindCast(source, result);
    return row -> {
      try {
        cast.apply(row);
      } catch (DataException e) {
        result.setNull(row);
      }
    };
  }

  static RowFunction bindTimestampFormat(
      String pattern, ValueVector timestamp, ValueVector result) {
    DateTimeFormatter format =
        DateTimeFormatter.ofPattern(pattern, Locale.US).withZone(ZoneOffset.UTC);
    return row -> {
      try {
        result.setString(row, format.format(Instant.ofEpochMilli(timestamp.values[row])));
      } catch (DateTimeException e) {
        throw new DataException(
            "the timestamp does not fit the pattern '" + pattern + "': " + e.getMessage());
      }
    };
  }

  private static RowFunction bindFormat(ValueVector source, ValueVector result) {
    return switch (source.type.kind()) {
      case BOOLEAN -> row -> result.setString(row, source.isTrue(row) ? "TRUE" : "FALSE");
      case DOUBLE -> row -> result.setString(row, Double.toString(source.getDouble(row)));
      case DECIMAL -> row -> result.setString(row, source.getDecimal(row).toPlainString());
      case TIMESTAMP -> bindTimestampFormat("uuuu-MM-dd HH:mm:ss.SSS", source, result);
      case DATE -> bindTimestampFormat("uuuu-MM-dd", source, result);
      default -> row -> result.setString(row, Long.toString(source.values[row]));
    };
  }

  private static void convertLong(long value, ValueVector result, int row) {
    switch (result.type.kind()) {
      case BOOLEAN -> result.setBoolean(row, value != 0);
      case DOUBLE -> result.setDouble(row, (double) value);
      default -> result.setDecimal(row, value, 0);
    }
  }

  private static void convertDouble(double value, ValueVector result, int row) {
    TypeKind kind = result.type.kind();
    if (kind == TypeKind.DECIMAL || kind == TypeKind.BOOLEAN) {
      convertDecimal(BigDecimal.valueOf(value), result, row);
    } else if (Math.abs(value) < 0x1p63) {
      result.setLong(row, (long) value);
    } else {
      convertDecimal(new BigDecimal(value), result, row);
    }
  }

  private static void convertDecimal(BigDecimal value, ValueVector result, int row) {
    switch (result.type.kind()) {
      case BOOLEAN -> result.setBoolean(row, value.signum() != 0);
      case DOUBLE -> result.setDouble(row, value.doubleValue());
      case DECIMAL -> result.setDecimal(row, value);
      default -> result.setDecimal(row, Decimals.rescale(value, 0, RoundingMode.DOWN));
    }
  }

  private static void parseText(String text, ValueVector result, int row) {
    switch (result.type.kind()) {
      case BOOLEAN -> result.setBoolean(row, Booleans.parse(text));
      case INT, BIGINT -> {
        BigDecimal value = Decimals.parse(text);
        if (text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
          throw new DataException("'" + text + "' is not an integer");
        }
        convertDecimal(value, result, row);
      }
      case TIMESTAMP, DATE -> {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        result.setRaw(row, Timestamps.parse(bytes, 0, bytes.length, result.type.kind()));
      }
      default -> convertDecimal(Decimals.parse(text), result, row);
    }
  }
}
