package dev.spillway.server.http.ingest;

import dev.spillway.codec.LineEnds;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns the non-blank lines of the input, trimmed, without decoding them. A byte order mark is
 * skipped on any line, because concatenated files have one each.
 */
final class LineReader implements EventReader {
  private static final int MIN_BUFFER_BYTES = 512;
  private static final int STREAMING_BUFFER_BYTES = 64 * 1024;
  private static final int MAX_PEEK_BYTES = STREAMING_BUFFER_BYTES;

  /** The bytes that failed joins may scan, which bounds the time for malformed input. */
  private static final int JOIN_BUDGET_BYTES = 20 * MAX_EVENT_BYTES;

  /** Accounts for the parser and the exception of a failed join. */
  private static final int MIN_JOIN_COST_BYTES = 4096;

  private static final byte[] BYTE_ORDER_MARK = HexFormat.of().parseHex("efbbbf");

  /** UTF-16 and UTF-32 byte order marks, and the gzip and zstd magic numbers. */
  private static final List<byte[]> BINARY_PREFIXES =
      List.of("fffe", "feff", "1f8b", "28b5").stream().map(HexFormat.of()::parseHex).toList();

  private final InputStream input;
  private byte[] buffer;
  private int position;
  private int limit;
  private long lineNumber = 1;
  private boolean isAtEndOfEvent;
  private boolean isVerbatim = true;

  private int remainingJoinBytes;

  /** The line ends inside the last event. */
  private int joinedLineCount;

  LineReader(InputStream input) throws IOException {
    this.input = input;
    boolean isInMemory = input instanceof ByteArrayInputStream;
    buffer =
        new byte
            [isInMemory
                ? Math.clamp(input.available() + 1L, MIN_BUFFER_BYTES, STREAMING_BUFFER_BYTES)
                : STREAMING_BUFFER_BYTES];
    boolean hasNulByte = ensureBuffered(2) && (buffer[0] == 0 || buffer[1] == 0);
    if (hasNulByte || BINARY_PREFIXES.stream().anyMatch(this::startsWith)) {
      throw new IOException("the input is not UTF-8 text; it looks like UTF-16 or compressed data");
    }
  }

  @Override
  public @Nullable ByteBuffer readEvent() throws IOException {
    lineNumber += joinedLineCount;
    joinedLineCount = 0;
    skipWhitespace();
    int length = joinIndentedObject(findLineLength(MAX_EVENT_BYTES));
    if (length > MAX_EVENT_BYTES) {
      throw new SizeLimitException(
          "line " + lineNumber + " exceeds the limit of " + MAX_EVENT_BYTES + " bytes per event");
    }
    ByteBuffer line = wrapTrimmed(length);
    position += length;
    isVerbatim &= line.remaining() == length;
    isAtEndOfEvent = true;
    return length == 0 ? null : line;
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  @Override
  public boolean isVerbatim() {
    return isVerbatim;
  }

  /** Makes a valid object that spans lines one event, so that no object in it counts as one. */
  LineReader allowIndentedObjects() {
    remainingJoinBytes = JOIN_BUDGET_BYTES;
    return this;
  }

  /** Returns the length of the next event, after replacing any line ends in it with spaces. */
  private int joinIndentedObject(int lineLength) throws IOException {
    if (remainingJoinBytes <= 0
        || lineLength == 0
        || buffer[position] != '{'
        || !mayContinue(lineLength)) {
      return lineLength;
    }
    int length = JsonValueReader.measureObject(openLookahead());
    if (length <= lineLength) {
      remainingJoinBytes -= length > 0 ? 0 : Math.max(MIN_JOIN_COST_BYTES, -length);
      return lineLength;
    }
    for (int index = position; index < position + length; index++) {
      joinedLineCount += buffer[index] == '\n' ? 1 : 0;
      buffer[index] = isWhitespace(buffer[index]) ? (byte) ' ' : buffer[index];
    }
    isVerbatim = false;
    return length;
  }

  /** Reads only buffered bytes, so that a complete line does not wait for the next one. */
  private boolean mayContinue(int lineLength) {
    int index = wrapTrimmed(lineLength).limit();
    if (buffer[index - 1] != '}') {
      return true;
    }
    while (index < limit && isWhitespace(buffer[index])) {
      index++;
    }
    // Jackson would wait for four bytes of an empty object, to detect their encoding.
    return index == limit
        ? lineLength >= 4
        : buffer[index] == ',' || buffer[index] == ']' || buffer[index] == '}';
  }

  /** Returns the next non-blank line, or a long prefix of it, without consuming it. */
  ByteBuffer peekLine() throws IOException {
    skipWhitespace();
    return wrapTrimmed(findLineLength(MAX_PEEK_BYTES));
  }

  /** Returns a stream of the next bytes, as many as one event can have, that consumes nothing. */
  InputStream openLookahead() {
    return new InputStream() {
      private int peekedBytes;

      @Override
      public int read() throws IOException {
        return hasMoreBytes() ? buffer[position + peekedBytes++] & 0xFF : -1;
      }

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        if (!hasMoreBytes()) {
          return -1;
        }
        int readCount = Math.min(length, limit - position - peekedBytes);
        System.arraycopy(buffer, position + peekedBytes, target, offset, readCount);
        peekedBytes += readCount;
        return readCount;
      }

      private boolean hasMoreBytes() throws IOException {
        return peekedBytes <= MAX_EVENT_BYTES && ensureBuffered(peekedBytes + 1);
      }
    };
  }

  InputStream getRemainingInput() {
    return new SequenceInputStream(
        new ByteArrayInputStream(buffer, position, limit - position), input);
  }

  private ByteBuffer wrapTrimmed(int length) {
    int end = position + length;
    while (end > position && isWhitespace(buffer[end - 1])) {
      end--;
    }
    return ByteBuffer.wrap(buffer, position, end - position);
  }

  private void skipWhitespace() throws IOException {
    while (ensureBuffered(1)) {
      if (isWhitespace(buffer[position])) {
        isVerbatim &= isAtEndOfEvent && buffer[position] == '\n';
        isAtEndOfEvent = false;
        lineNumber += buffer[position++] == '\n' ? 1 : 0;
      } else if (buffer[position] == BYTE_ORDER_MARK[0]
          && ensureBuffered(BYTE_ORDER_MARK.length)
          && startsWith(BYTE_ORDER_MARK)) {
        isVerbatim = false;
        position += BYTE_ORDER_MARK.length;
      } else {
        return;
      }
    }
  }

  /** Stops reading as soon as the line is longer than {@code maxLength}. */
  private int findLineLength(int maxLength) throws IOException {
    int length = 0;
    while (length <= maxLength && ensureBuffered(length + 1)) {
      length = LineEnds.findFirst(buffer, position + length, limit) - position;
      if (position + length < limit) {
        break;
      }
    }
    return length;
  }

  /** Returns false if the input ends before {@code count} unconsumed bytes are buffered. */
  private boolean ensureBuffered(int count) throws IOException {
    while (limit - position < count) {
      if (limit == buffer.length) {
        int capacity = position == 0 ? 2 * buffer.length : buffer.length;
        byte[] target = capacity == buffer.length ? buffer : new byte[capacity];
        System.arraycopy(buffer, position, target, 0, limit - position);
        buffer = target;
        limit -= position;
        position = 0;
      }
      int readCount = input.read(buffer, limit, buffer.length - limit);
      if (readCount < 0) {
        return false;
      }
      limit += readCount;
    }
    return true;
  }

  private boolean startsWith(byte[] prefix) {
    int end = position + prefix.length;
    return end <= limit && Arrays.equals(buffer, position, end, prefix, 0, prefix.length);
  }

  static boolean isWhitespace(byte value) {
    return value == ' ' || value == '\t' || value == '\r' || value == '\n';
  }
}
