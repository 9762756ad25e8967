package dev.spillway.engine.json;

import static dev.spillway.engine.vector.Bytes.HIGH_BITS;
import static dev.spillway.engine.vector.Bytes.LOW_BITS;

import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import java.util.HexFormat;

/**
 * Validates the tokens of RFC 8259, eight bytes at a time. No method takes a limit: the caller puts
 * a zero byte after the text, which is valid in no token, and pads the array.
 */
final class JsonScanner {
  static final int MAX_DEPTH = 128;

  private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
  private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";
  private static final int UNICODE_ESCAPE_LENGTH = 6;
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private JsonScanner() {}

  static int skipWhitespace(byte[] bytes, int start) {
    int position = start;
    while (isWhitespace(bytes[position])) {
      position++;
    }
    return position;
  }

  static boolean isWhitespace(byte character) {
    return character <= ' '
        && (character == ' ' || character == '\n' || character == '\r' || character == '\t');
  }

  /**
   * Sets the high bit of the first byte that is a quote, a backslash, a control character or not
   * ASCII, and of no earlier byte. The XOR with 2 moves the quote next to the control characters,
   * so that one subtraction finds both.
   */
  static long findSpecialBytes(long word) {
    long quoteOrControl = (word ^ (2 * LOW_BITS)) - 0x21 * LOW_BITS;
    long backslash = (word ^ ('\\' * LOW_BITS)) - LOW_BITS;
    return (quoteOrControl | backslash) & HIGH_BITS;
  }

  /** Returns the position of the first byte that {@link #findSpecialBytes} marks. */
  static int skipPlainText(byte[] bytes, int start) {
    int position = start;
    long special;
    while ((special = findSpecialBytes(Bytes.getWord(bytes, position))) == 0) {
      position += Long.BYTES;
    }
    return position + (Long.numberOfTrailingZeros(special) >>> 3);
  }

  /** Validates a string's content from {@code start} and returns its closing quote's position. */
  static int findStringEnd(byte[] bytes, int start) {
    int position = skipPlainText(bytes, start);
    return bytes[position] == '"' ? position : findComplexStringEnd(bytes, position);
  }

  private static int findComplexStringEnd(byte[] bytes, int start) {
    int position = start;
    while (true) {
      byte character = bytes[position];
      if (character == '"') {
        return position;
      } else if (character < 0) {
        int length = getUtf8Length(bytes, position);
        if (length == 0) {
          throw new SyntaxException("invalid UTF-8", position);
        }
        position += length;
      } else if (character == '\\') {
        position = skipEscape(bytes, position);
      } else if (character < ' ') {
        throw new SyntaxException("unescaped control character in a string", position);
      } else {
        position = skipPlainText(bytes, position);
      }
    }
  }

  /** Returns the length of the multi-byte sequence at {@code position}, or 0 if it is invalid. */
  static int getUtf8Length(byte[] bytes, int position) {
    int word = (int) Bytes.getWord(bytes, position);
    int lead = word & 0xFF;
    int second = word >>> 8 & 0xFF;
    if ((word & 0xC0E0) == 0x80C0) {
      return lead >= 0xC2 ? 2 : 0;
    }
    if ((word & 0xC0C0F0) == 0x8080E0) {
      boolean isOverlongOrSurrogate = lead == (second < 0xA0 ? 0xE0 : 0xED);
      return isOverlongOrSurrogate ? 0 : 3;
    }
    if ((word & 0xC0C0C0F8) == 0x808080F0) {
      int plane = (lead & 7) << 2 | (second >> 4 & 3);
      return plane >= 1 && plane <= 16 ? 4 : 0;
    }
    return 0;
  }

  private static int skipEscape(byte[] bytes, int position) {
    if (ESCAPE_LETTERS.indexOf(bytes[position + 1]) >= 0) {
      return position + 2;
    }
    if (parseUnicodeEscape(bytes, position) < 0) {
      throw new SyntaxException("invalid escape sequence", position);
    }
    return position + UNICODE_ESCAPE_LENGTH;
  }

  /** Returns the UTF-16 code unit of the escape at {@code position}, or -1 if there is none. */
  private static int parseUnicodeEscape(byte[] bytes, int position) {
    if (bytes[position] != '\\' || bytes[position + 1] != 'u') {
      return -1;
    }
    int codeUnit = 0;
    for (int index = position + 2; index < position + UNICODE_ESCAPE_LENGTH; index++) {
      if (!HexFormat.isHexDigit(bytes[index])) {
        return -1;
      }
      codeUnit = codeUnit << 4 | HexFormat.fromHexDigit(bytes[index]);
    }
    return codeUnit;
  }

  /**
   * Returns a slice with the value of validated string content: the content itself, or an appended
   * copy if it has escapes. An unpaired surrogate becomes U+FFFD, since UTF-8 cannot hold it.
   */
  static long unescape(ByteArena arena, int start, int end) {
    byte[] bytes = arena.getArray();
    int position = start;
    while (position < end && bytes[position] != '\\') {
      position++;
    }
    if (position == end) {
      return ByteArena.createSlice(start, end - start);
    }
    int offset = arena.getSize();
    arena.append(bytes, start, position - start);
    while (position < end) {
      if (bytes[position] != '\\') {
        arena.appendByte(bytes[position++]);
      } else if (bytes[position + 1] != 'u') {
        arena.appendByte(ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(bytes[position + 1])));
        position += 2;
      } else {
        position = appendUnicodeEscape(arena, position);
      }
    }
    return arena.getSliceFrom(offset);
  }

  private static int appendUnicodeEscape(ByteArena arena, int position) {
    char first = (char) parseUnicodeEscape(arena.getArray(), position);
    char second = (char) parseUnicodeEscape(arena.getArray(), position + UNICODE_ESCAPE_LENGTH);
    if (Character.isSurrogatePair(first, second)) {
      appendCodePoint(arena, Character.toCodePoint(first, second));
      return position + 2 * UNICODE_ESCAPE_LENGTH;
    }
    appendCodePoint(arena, Character.isSurrogate(first) ? REPLACEMENT_CHARACTER : first);
    return position + UNICODE_ESCAPE_LENGTH;
  }

  private static void appendCodePoint(ByteArena arena, int codePoint) {
    if (codePoint < 0x80) {
      arena.appendByte(codePoint);
      return;
    }
    int continuationCount = codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    arena.appendByte(0xFF80 >> continuationCount | codePoint >> (6 * continuationCount));
    for (int shift = 6 * (continuationCount - 1); shift >= 0; shift -= 6) {
      arena.appendByte(0x80 | (codePoint >> shift & 0x3F));
    }
  }

  /** Returns how many bytes of {@code word}, from the first, are decimal digits. */
  static int countDigits(long word) {
    long values = word ^ ('0' * LOW_BITS);
    return Long.numberOfTrailingZeros(((values + 0x76 * LOW_BITS) | values) & HIGH_BITS) >>> 3;
  }

  /** Skips one or more digits. */
  static int skipDigits(byte[] bytes, int start) {
    int position = start;
    int count;
    while ((count = countDigits(Bytes.getWord(bytes, position))) == Long.BYTES) {
      position += Long.BYTES;
    }
    if (position + count == start) {
      throw new SyntaxException("expected a digit", start);
    }
    return position + count;
  }

  /** Skips a number's integer part, which starts after any sign. */
  static int skipInteger(byte[] bytes, int start) {
    int end = skipDigits(bytes, start);
    if (bytes[start] == '0' && end > start + 1) {
      throw new SyntaxException("number has a leading zero", start);
    }
    return end;
  }

  static int skipFraction(byte[] bytes, int position) {
    return bytes[position] == '.' ? skipDigits(bytes, position + 1) : position;
  }

  static int skipExponent(byte[] bytes, int position) {
    if ((bytes[position] | 0x20) != 'e') {
      return position;
    }
    boolean hasSign = bytes[position + 1] == '+' || bytes[position + 1] == '-';
    return skipDigits(bytes, position + (hasSign ? 2 : 1));
  }

  static int skipNumber(byte[] bytes, int start) {
    int digitsStart = bytes[start] == '-' ? start + 1 : start;
    return skipExponent(bytes, skipFraction(bytes, skipInteger(bytes, digitsStart)));
  }

  static boolean isNumberStart(byte character) {
    return (character >= '0' && character <= '9') || character == '-';
  }

  static boolean isNull(long word) {
    return (int) word == 0x6C6C756E;
  }

  static boolean isMemberEnd(byte character) {
    return character == ',' || character == '}';
  }

  /** Skips the character {@code token} and the whitespace after it. */
  static int skipToken(byte[] bytes, int position, char token, String errorMessage) {
    if (bytes[position] != token) {
      throw new SyntaxException(errorMessage, position);
    }
    return skipWhitespace(bytes, position + 1);
  }

  static void checkDepth(int depth, int position) {
    if (depth > MAX_DEPTH) {
      throw new SyntaxException("nesting exceeds " + MAX_DEPTH + " levels", position);
    }
  }

  static boolean isContainerStart(byte character) {
    return character == '{' || character == '[';
  }

  /** Skips any value, which is inside {@code depth} objects and arrays. */
  static int skipValue(byte[] bytes, int start, int depth) {
    if (!isContainerStart(bytes[start])) {
      return skipScalar(bytes, start);
    }
    checkDepth(depth + 1, start);
    boolean isObject = bytes[start] == '{';
    char closingToken = isObject ? '}' : ']';
    int position = skipWhitespace(bytes, start + 1);
    for (boolean isFirst = true; bytes[position] != closingToken; isFirst = false) {
      if (!isFirst) {
        position =
            skipToken(
                bytes, position, ',', isObject ? "expected ',' or '}'" : "expected ',' or ']'");
      }
      if (isObject) {
        position = skipColon(bytes, findStringEnd(bytes, skipNameQuote(bytes, position)));
      }
      position = skipWhitespace(bytes, skipValue(bytes, position, depth + 1));
    }
    return position + 1;
  }

  static int skipNameQuote(byte[] bytes, int position) {
    if (bytes[position] != '"') {
      throw new SyntaxException("expected a member name", position);
    }
    return position + 1;
  }

  /** Returns the position of the value after the member name that ends at {@code closingQuote}. */
  static int skipColon(byte[] bytes, int closingQuote) {
    return skipToken(bytes, skipWhitespace(bytes, closingQuote + 1), ':', "expected ':'");
  }

  /** Skips a value that is neither an object nor an array. */
  static int skipScalar(byte[] bytes, int start) {
    byte first = bytes[start];
    if (first == '"') {
      return findStringEnd(bytes, start + 1) + 1;
    }
    return isNumberStart(first) ? skipNumber(bytes, start) : skipKeyword(bytes, start);
  }

  /** Skips {@code true}, {@code false} or {@code null}. */
  static int skipKeyword(byte[] bytes, int position) {
    long word = Bytes.getWord(bytes, position);
    if (isNull(word) || (int) word == 0x65757274) {
      return position + 4;
    }
    if ((word & 0xFFFFFFFFFFL) == 0x65736C6166L) {
      return position + 5;
    }
    throw new SyntaxException("expected a value", position);
  }
}
