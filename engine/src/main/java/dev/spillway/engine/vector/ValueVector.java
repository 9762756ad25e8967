package dev.spillway.engine.vector;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One column of a batch of rows. Every type is stored as a long: 0 or 1, an integer, an unscaled
 * decimal, the bits of a finite double, epoch milliseconds, or an arena slice of valid UTF-8.
 * Setters throw {@link DataException} for a value outside the type's range.
 */
public final class ValueVector {
  public static final byte PRESENT = 0;
  public static final byte NULL = 1;

  /** Evaluation failed; see {@link #getFailure}. */
  public static final byte FAILED = 2;

  /** A decimal that does not fit in a long: the value is a slice of two's complement bytes. */
  public static final byte WIDE = 4;

  /** The state bits of a row without a value. */
  public static final int ABSENT = NULL | FAILED;

  public final DataType type;
  public final ByteArena arena;

  /** The unit of a JSON number that is decoded into this vector as a time. */
  public final EpochUnit epochUnit;

  public final long[] values;
  public final byte[] states;

  private final long minimum;
  private final long maximum;
  private String[] failures = new String[0];
  private boolean readsEpochDays;
  private boolean refusesSignedYears;

  public ValueVector(DataType type, ByteArena arena, int capacity) {
    this(type, arena, capacity, EpochUnit.AUTO);
  }

  public ValueVector(DataType type, ByteArena arena, int capacity, EpochUnit epochUnit) {
    this.epochUnit = epochUnit;
    this.type = type;
    this.arena = arena;
    values = new long[capacity];
    states = new byte[capacity];
    if (type.kind() == TypeKind.DECIMAL && !canBeWide(type)) {
      maximum = Decimals.getPowerOfTen(type.precision()) - 1;
      minimum = -maximum;
    } else {
      maximum = type.kind() == TypeKind.INT ? Integer.MAX_VALUE : Long.MAX_VALUE;
      minimum = -maximum - 1;
    }
  }

  public static boolean canBeWide(DataType type) {
    return type.canBeWide();
  }

  /** Makes a DATE read a small JSON integer as days since the epoch, as Debezium writes it. */
  public void enableEpochDays() {
    readsEpochDays = type.kind() == TypeKind.DATE;
  }

  public boolean readsEpochDays() {
    return readsEpochDays;
  }

  /**
   * Makes a time refuse a JSON string whose year has a sign. At feature level 1, all executors must
   * agree with release 0.7.0 on the dead letters of a keyed table.
   */
  public void refuseSignedYears() {
    refusesSignedYears = true;
  }

  public boolean refusesSignedYears() {
    return refusesSignedYears;
  }

  public boolean isAbsent(int row) {
    return (states[row] & ABSENT) != 0;
  }

  /** Returns whether the row's value is stored in the arena. */
  public boolean isSlice(int row) {
    return states[row] == WIDE || (!isAbsent(row) && isText());
  }

  /** Returns whether the values are strings or JSON text. */
  public boolean isText() {
    return type.kind() == TypeKind.STRING || type.kind().isJsonText();
  }

  public boolean isTrue(int row) {
    return states[row] == PRESENT && values[row] != 0;
  }

  public double getDouble(int row) {
    return Double.longBitsToDouble(values[row]);
  }

  public String getString(int row) {
    return arena.getString(values[row]);
  }

  public BigInteger getUnscaled(int row) {
    long value = values[row];
    return states[row] == WIDE
        ? new BigInteger(arena.getArray(), ByteArena.getOffset(value), ByteArena.getLength(value))
        : BigInteger.valueOf(value);
  }

  /** Returns an INT, BIGINT or DECIMAL value. */
  public BigDecimal getDecimal(int row) {
    return states[row] == WIDE
        ? new BigDecimal(getUnscaled(row), type.scale())
        : BigDecimal.valueOf(values[row], type.scale());
  }

  public String getFailure(int row) {
    return failures[row];
  }

  /** Returns false if no row can be in the state {@link #FAILED}. */
  public boolean hasEverFailed() {
    return failures.length > 0;
  }

  /** Sets the stored representation, without a range check. */
  public void setRaw(int row, long value) {
    values[row] = value;
    states[row] = PRESENT;
  }

  /** As {@link #setRaw}, for rows from 0, and {@code count} indexes from index {@code start}. */
  public void gatherRaw(long[] source, int[] indexes, int start, int count) {
    for (int row = 0; row < count; row++) {
      values[row] = source[indexes[start + row]];
    }
    Arrays.fill(states, 0, count, PRESENT);
  }

  public void setNull(int row) {
    states[row] = NULL;
  }

  public void setFailure(int row, String reason) {
    if (failures.length == 0) {
      failures = new String[values.length];
    }
    failures[row] = reason;
    states[row] = FAILED;
  }

  public void setBoolean(int row, boolean value) {
    setRaw(row, value ? 1 : 0);
  }

  /** Sets an integer, or a decimal's unscaled value. */
  public void setLong(int row, long value) {
    if (value < minimum || value > maximum) {
      throw createRangeException(BigDecimal.valueOf(value, type.scale()));
    }
    setRaw(row, value);
  }

  public void setDouble(int row, double value) {
    if (!Double.isFinite(value)) {
      throw createRangeException(value);
    }
    setRaw(row, Double.doubleToRawLongBits(value));
  }

  /** Sets a string, or NULL. */
  public void setString(int row, @Nullable String value) {
    if (value == null) {
      setNull(row);
    } else {
      setRaw(row, appendBytes(value.getBytes(StandardCharsets.UTF_8)));
    }
  }

  /** Sets an INT, BIGINT or DECIMAL value, rounded half up to the type's scale. */
  public void setDecimal(int row, BigDecimal value) {
    setUnscaled(row, Decimals.rescale(value, type.scale(), RoundingMode.HALF_UP).unscaledValue());
  }

  /** Sets {@code unscaled} divided by 10 to the power of {@code scale}, as {@link #setDecimal}. */
  public void setDecimal(int row, long unscaled, int scale) {
    int shift = type.scale() - scale;
    if (Math.abs(shift) > Decimals.MAX_LONG_DIGITS
        || (shift > 0 && Decimals.isProductOverflow(unscaled, Decimals.getPowerOfTen(shift)))) {
      setDecimal(row, BigDecimal.valueOf(unscaled, scale));
    } else if (shift >= 0) {
      setLong(row, unscaled * Decimals.getPowerOfTen(shift));
    } else {
      setLong(row, Decimals.roundOffDigits(unscaled, -shift));
    }
  }

  public void setUnscaled(int row, BigInteger unscaled) {
    if (unscaled.bitLength() < Long.SIZE) {
      setLong(row, unscaled.longValue());
    } else {
      checkPrecision(new BigDecimal(unscaled, type.scale()));
      setWide(row, unscaled);
    }
  }

  /** As {@link #setUnscaled}, but a wide DECIMAL may exceed its precision. */
  public void setSum(int row, BigInteger unscaled) {
    if (type.canBeWide() && unscaled.bitLength() >= Long.SIZE) {
      setWide(row, unscaled);
    } else {
      setUnscaled(row, unscaled);
    }
  }

  /** Throws if {@code value} has more digits than the type. */
  public void checkPrecision(BigDecimal value) {
    if (value.precision() > type.precision()) {
      throw createRangeException(value);
    }
  }

  private void setWide(int row, BigInteger unscaled) {
    values[row] = appendBytes(unscaled.toByteArray());
    states[row] = WIDE;
  }

  /** Sets null, a Boolean, an Integer, a Long, a Double, a BigDecimal or a String. */
  public void setObject(int row, @Nullable Object value) {
    if (value == null) {
      setNull(row);
      return;
    }
    switch (type.kind()) {
      case BOOLEAN, ROW -> setBoolean(row, (Boolean) value);
      case INT, BIGINT, TIMESTAMP, DATE -> setLong(row, ((Number) value).longValue());
      case DOUBLE -> setDouble(row, ((Number) value).doubleValue());
      case DECIMAL -> setDecimal(row, (BigDecimal) value);
      case STRING, ARRAY, MAP, ELEMENT_ROW -> setString(row, (String) value);
    }
  }

  /** Copies the value, NULL or failure of a vector with the same type and arena. */
  public void copyRow(int row, ValueVector source) {
    copyRow(row, source, row);
  }

  public void copyRow(int row, ValueVector source, int sourceRow) {
    if (source.states[sourceRow] == FAILED) {
      setFailure(row, source.failures[sourceRow]);
    } else {
      values[row] = source.values[sourceRow];
      states[row] = source.states[sourceRow];
    }
  }

  /** Copies the first row, which must not be a failure, to every row. */
  public void repeatFirstRow() {
    Arrays.fill(values, values[0]);
    Arrays.fill(states, states[0]);
  }

  private long appendBytes(byte[] bytes) {
    int offset = arena.getSize();
    arena.append(bytes);
    return arena.getSliceFrom(offset);
  }

  private DataException createRangeException(Object value) {
    return new DataException("value " + value + " is out of range for " + type);
  }
}
