package dev.spillway.server.http.ingest;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Retains what a parser reads, so that a value can be copied with its own escapes and digits. */
final class ValueRecorder extends InputStream {
  private final InputStream input;
  private final ByteArrayOutputStream value = new ByteArrayOutputStream();
  private byte[] buffer = new byte[0];
  private int position;
  private int limit;

  /** The offset in the input of the byte at {@link #position}. */
  private long inputOffset;

  private boolean isInString;
  private boolean isEscaped;

  ValueRecorder(InputStream input) {
    this.input = input;
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = readNBytes(1);
    return bytes.length == 0 ? -1 : bytes[0] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int readCount = input.read(target, offset, length);
    if (readCount > 0) {
      if (limit + readCount > buffer.length) {
        limit -= position;
        buffer = Arrays.copyOfRange(buffer, position, position + 2 * (limit + readCount));
        position = 0;
      }
      System.arraycopy(target, offset, buffer, limit, readCount);
      limit += readCount;
    }
    return readCount;
  }

  /** Returns the bytes that have been read, but neither copied nor skipped. */
  int getPendingBytes() {
    return limit - position;
  }

  /** Starts a value at {@code startOffset} of the input. */
  void startValue(long startOffset) {
    position += (int) (startOffset - inputOffset);
    inputOffset = startOffset;
    value.reset();
  }

  /**
   * Adds the input up to {@code endOffset}, without the whitespace between tokens, and returns the
   * value's length.
   */
  int extendValue(long endOffset) {
    int start = position;
    int keptEnd = start;
    for (; inputOffset < endOffset; inputOffset++) {
      byte character = buffer[position++];
      if (isInString || !LineReader.isWhitespace(character)) {
        buffer[keptEnd++] = character;
      }
      isInString ^= character == '"' && !isEscaped;
      isEscaped = character == '\\' && !isEscaped;
    }
    value.write(buffer, start, keptEnd - start);
    return value.size();
  }

  byte[] getValue() {
    return value.toByteArray();
  }
}
