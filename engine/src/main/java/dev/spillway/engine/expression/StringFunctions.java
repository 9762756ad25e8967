package dev.spillway.engine.expression;

import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** String functions. Most work on UTF-8 slices, and return a part of their input without a copy. */
final class StringFunctions {

  private static final int MAX_SEARCH_COST = 1_000_000_000;

  private final ValueVector[] arguments;
  private final ValueVector result;
  private final ByteArena arena;
  private final Utf8Slices text;
  private final EvaluationProgress progress;

  private StringFunctions(
      ValueVector[] arguments, ValueVector result, EvaluationProgress progress) {
    this.progress = progress;
    this.arguments = arguments;
    this.result = result;
    arena = result.arena;
    text = new Utf8Slices(arena);
  }

  static RowFunction bind(
      ScalarFunction function,
      ValueVector[] arguments,
      ValueVector result,
      EvaluationProgress progress) {
    return new StringFunctions(arguments, result, progress).bindFunction(function);
  }

  static void checkResultLength(long length) {
    if (length > LengthBound.MAX_GROWTH) {
      throw new DataException("string result is longer than " + LengthBound.MAX_GROWTH);
    }
  }

  /** A search compares each position of {@code text} with all of {@code search} at worst. */
  private static void checkSearchCost(long text, long search) {
    if ((long) ByteArena.getLength(text) * ByteArena.getLength(search) > MAX_SEARCH_COST) {
      throw new DataException(
          "a search for %d bytes in %d bytes is too slow; the limit of their product is %d"
              .formatted(ByteArena.getLength(search), ByteArena.getLength(text), MAX_SEARCH_COST));
    }
  }

  private RowFunction bindFunction(ScalarFunction function) {
    long[] first = arguments[0].values;
    long[] last = arguments[arguments.length - 1].values;
    return switch (function) {
      case CONCAT -> row -> joinArguments(row, 0, 0);
      case CONCAT_WS -> this::joinWithSeparator;
      case UPPER -> row -> convertCase(row, true);
      case LOWER -> row -> convertCase(row, false);
      case CHAR_LENGTH -> row -> result.setRaw(row, text.countCodePoints(first[row]));
      case SUBSTRING -> this::extractSubstring;
      case LTRIM -> row -> trimText(row, true);
      case RTRIM -> row -> trimText(row, false);
      case REPLACE -> this::replaceAll;
      case POSITION -> this::findPosition;
      case LPAD -> row -> padText(row, true);
      case RPAD -> row -> padText(row, false);
      case REVERSE ->
          row ->
              result.setString(
                  row, new StringBuilder(arguments[0].getString(row)).reverse().toString());
      case SPLIT_INDEX -> this::extractField;
      case STARTS_WITH -> row -> result.setBoolean(row, text.startsWith(first[row], last[row]));
      case ENDS_WITH -> row -> result.setBoolean(row, text.endsWith(first[row], last[row]));
      case MD5 -> bindDigest("MD5");
      case SHA256 -> bindDigest("SHA-256");
      default -> throw new IllegalArgumentException(function + " is not a string function");
    };
  }

  private void joinWithSeparator(int row) {
    if (arguments[0].isAbsent(row)) {
      result.setNull(row);
    } else {
      joinArguments(row, 1, arguments[0].values[row]);
    }
  }

  private void joinArguments(int row, int firstIndex, long separator) {
    int offset = arena.getSize();
    boolean needsSeparator = false;
    for (int index = firstIndex; index < arguments.length; index++) {
      if (!arguments[index].isAbsent(row)) {
        if (needsSeparator) {
          text.append(separator);
        }
        text.append(arguments[index].values[row]);
        needsSeparator = true;
      }
    }
    result.setRaw(row, arena.getSliceFrom(offset));
  }

  private void convertCase(int row, boolean toUpper) {
    int offset = arena.getSize();
    text.append(arguments[0].values[row]);
    byte[] bytes = arena.getArray();
    int firstLetter = toUpper ? 'a' : 'A';
    int allBits = 0;
    for (int position = offset; position < arena.getSize(); position++) {
      int character = bytes[position];
      allBits |= character;
      int isOutside = ((character - firstLetter) | (firstLetter + 25 - character)) >> 31;
      bytes[position] = (byte) (character ^ (0x20 & ~isOutside));
    }
    if (allBits >= 0) {
      result.setRaw(row, arena.getSliceFrom(offset));
      return;
    }
    String value = arguments[0].getString(row);
    result.setString(
        row,
        toUpper ? CaseConversion.toUpperCase(value) : CaseConversion.toLowerCase(value, progress));
  }

  private void trimText(int row, boolean trimsStart) {
    long value = arguments[0].values[row];
    long characters = arguments[1].values[row];
    checkSearchCost(value, characters);
    result.setRaw(
        row, trimsStart ? text.trimStart(value, characters) : text.trimEnd(value, characters));
  }

  private void extractSubstring(int row) {
    long value = arguments[0].values[row];
    long start = arguments[1].values[row];
    long length = arguments[2].values[row];
    if (length < 0) {
      result.setNull(row);
      return;
    }
    long skippedCount = start < 0 ? text.countCodePoints(value) + start : Math.max(start - 1, 0);
    long rest = Utf8Slices.dropBytes(value, text.countBytes(value, skippedCount));
    result.setRaw(
        row, Utf8Slices.takeBytes(rest, skippedCount < 0 ? 0 : text.countBytes(rest, length)));
  }

  private void replaceAll(int row) {
    long rest = arguments[0].values[row];
    long search = arguments[1].values[row];
    checkSearchCost(rest, search);
    int searchLength = ByteArena.getLength(search);
    int offset = arena.getSize();
    int index;
    while (searchLength > 0 && (index = text.indexOf(rest, search)) >= 0) {
      text.append(Utf8Slices.takeBytes(rest, index));
      text.append(arguments[2].values[row]);
      rest = Utf8Slices.dropBytes(rest, index + searchLength);
      checkGrowth(offset, row);
    }
    text.append(rest);
    result.setRaw(row, arena.getSliceFrom(offset));
  }

  /** Releases the partial result before failing, so that failures do not accumulate memory. */
  private void checkGrowth(int offset, int row) {
    int growth = arena.getSize() - offset - ByteArena.getLength(arguments[0].values[row]);
    if (growth > LengthBound.MAX_GROWTH) {
      arena.setSize(offset);
      checkResultLength(growth);
    }
  }

  private void findPosition(int row) {
    long value = arguments[1].values[row];
    checkSearchCost(value, arguments[0].values[row]);
    int index = text.indexOf(value, arguments[0].values[row]);
    result.setRaw(
        row, index < 0 ? 0 : 1 + text.countCodePoints(Utf8Slices.takeBytes(value, index)));
  }

  private void padText(int row, boolean padsLeft) {
    long length = arguments[1].values[row];
    long padding = arguments[2].values[row];
    if (length < 0 || ByteArena.getLength(padding) == 0) {
      result.setNull(row);
      return;
    }
    checkResultLength(length);
    long value = arguments[0].values[row];
    long kept = Utf8Slices.takeBytes(value, text.countBytes(value, length));
    int offset = arena.getSize();
    text.append(padsLeft ? 0 : kept);
    int paddingLength = text.countCodePoints(padding);
    long missing = length - text.countCodePoints(kept);
    text.appendRepeated(padding, (int) (missing / paddingLength));
    text.append(Utf8Slices.takeBytes(padding, text.countBytes(padding, missing % paddingLength)));
    text.append(padsLeft ? kept : 0);
    result.setRaw(row, arena.getSliceFrom(offset));
  }

  private void extractField(int row) {
    long rest = arguments[0].values[row];
    long separator = arguments[1].values[row];
    checkSearchCost(rest, separator);
    int separatorLength = ByteArena.getLength(separator);
    long firstIndex = ByteArena.getLength(rest) == 0 ? -1 : arguments[2].values[row];
    for (long fieldIndex = firstIndex; fieldIndex >= 0; fieldIndex--) {
      int end = separatorLength == 0 ? -1 : text.indexOf(rest, separator);
      if (fieldIndex == 0) {
        result.setRaw(row, end < 0 ? rest : Utf8Slices.takeBytes(rest, end));
        return;
      }
      if (end < 0) {
        break;
      }
      rest = Utf8Slices.dropBytes(rest, end + separatorLength);
    }
    result.setNull(row);
  }

  private RowFunction bindDigest(String algorithm) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks the digest " + algorithm, e);
    }
    return row -> {
      long value = arguments[0].values[row];
      digest.update(arena.getArray(), ByteArena.getOffset(value), ByteArena.getLength(value));
      result.setString(row, HexFormat.of().formatHex(digest.digest()));
    };
  }
}
