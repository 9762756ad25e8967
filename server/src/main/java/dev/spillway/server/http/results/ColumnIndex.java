package dev.spillway.server.http.results;

import java.util.Arrays;

/**
 * A hash index of one column of a {@link RowSet}. Immutable and thread-safe.
 *
 * <p>Each value has a 64-bit code. An even code identifies one value, such as an integer. An odd
 * code is a hash, so a match must be confirmed by reading the row.
 */
final class ColumnIndex {
  /** A code, a chain link and at most two buckets. */
  static final int BYTES_PER_ROW = Long.BYTES + 3 * Integer.BYTES;

  static final int NO_ROW = -1;

  /** The code of a row without an error that does not have the column. */
  static final long ABSENT_CODE = Long.MIN_VALUE + 2;

  /** The code of a row with an error whose column is NULL or absent. */
  static final long FAILED_CODE = Long.MIN_VALUE + 4;

  private static final long NULL_CODE = Long.MIN_VALUE;

  /** The value's text is neither a short integer nor an ASCII string without escapes. */
  private static final long UNPARSED_CODE = Long.MIN_VALUE + 6;

  private static final int MAX_INTEGER_DIGITS = 18;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final long[] codes;
  private final int[] nextRows;
  private final int[] firstRows;

  ColumnIndex(RowSet rows, String column) {
    codes = readCodes(rows, column);
    nextRows = new int[codes.length];
    firstRows = new int[2 * Integer.highestOneBit(Math.max(1, codes.length))];
    Arrays.fill(firstRows, NO_ROW);
    for (int row = codes.length - 1; row >= 0; row--) {
      int bucket = getBucket(codes[row]);
      nextRows[row] = firstRows[bucket];
      firstRows[bucket] = row;
    }
  }

  static long computeCode(ColumnValue value) {
    if (value.text() != null) {
      return encodeHash(value.text().hashCode());
    }
    if (value.number() != null
        && value.number().scale() <= 0
        && (long) value.number().precision() - value.number().scale() <= MAX_INTEGER_DIGITS) {
      return value.number().longValue() << 1;
    }
    return value.equals(ColumnValue.NULL) ? NULL_CODE : encodeHash(value.hashCode());
  }

  static boolean isHash(long code) {
    return (code & 1) != 0;
  }

  long getCode(int row) {
    return codes[row];
  }

  /** Returns the first row that has {@code code}, or {@link #NO_ROW}. */
  int findFirstRow(long code) {
    return skipOtherCodes(firstRows[getBucket(code)], code);
  }

  /** Returns the next row that has the code of {@code row}, or {@link #NO_ROW}. */
  int findNextRow(int row) {
    return skipOtherCodes(nextRows[row], codes[row]);
  }

  private int skipOtherCodes(int firstRow, long code) {
    int row = firstRow;
    while (row != NO_ROW && codes[row] != code) {
      row = nextRows[row];
    }
    return row;
  }

  private int getBucket(long code) {
    return (int) ((code * GOLDEN_RATIO) >>> Integer.SIZE) & (firstRows.length - 1);
  }

  /**
   * The key usually follows only the window's bounds. A row that repeats the previous row's text up
   * to the value has its value at the same offset, and needs no parser.
   */
  private static long[] readCodes(RowSet rows, String column) {
    byte[] json = rows.getJson();
    long[] codes = new long[rows.getRowCount()];
    int prefixStart = 0;
    int prefixLength = -1;
    for (int row = 0; row < codes.length; row++) {
      int start = rows.getStart(row);
      if (prefixLength < 0
          || prefixLength >= rows.getLength(row)
          || !Arrays.equals(
              json, start, start + prefixLength, json, prefixStart, prefixStart + prefixLength)) {
        prefixStart = start;
        prefixLength = rows.findValueOffset(row, column);
      }
      long code = prefixLength < 0 ? ABSENT_CODE : parseCode(json, start + prefixLength);
      if (code == UNPARSED_CODE) {
        code = computeCode(rows.readKey(row, column));
      }
      boolean isFailed =
          (code == NULL_CODE || code == ABSENT_CODE)
              && rows.hasReservedMember(row, RowQuery.ERROR_MEMBER);
      codes[row] = isFailed ? FAILED_CODE : code;
    }
    return codes;
  }

  private static long parseCode(byte[] json, int start) {
    return json[start] == '"' ? parseStringCode(json, start + 1) : parseIntegerCode(json, start);
  }

  private static long parseStringCode(byte[] json, int start) {
    int hash = 0;
    for (int index = start; json[index] != '"'; index++) {
      if (json[index] < 0 || json[index] == '\\') {
        return UNPARSED_CODE;
      }
      hash = 31 * hash + json[index]; // The definition of String.hashCode.
    }
    return encodeHash(hash);
  }

  private static long parseIntegerCode(byte[] json, int start) {
    int digitStart = json[start] == '-' ? start + 1 : start;
    int index = digitStart;
    long magnitude = 0;
    for (; json[index] >= '0' && json[index] <= '9'; index++) {
      magnitude = 10 * magnitude + (json[index] - '0');
    }
    if (index == digitStart
        || index - digitStart > MAX_INTEGER_DIGITS
        || (json[index] != ',' && json[index] != '}')) {
      return UNPARSED_CODE;
    }
    return (digitStart == start ? magnitude : -magnitude) << 1;
  }

  private static long encodeHash(int hash) {
    return (long) hash << 1 | 1;
  }
}
