package dev.spillway.server.http.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits UTF-8 input into events. Shared by the endpoint and {@code spillway produce}. */
public interface EventReader {
  int MAX_EVENT_BYTES = 8 << 20;

  /** Input that exceeds a size limit. */
  final class SizeLimitException extends IOException {
    private static final long serialVersionUID = 1;

    SizeLimitException(String message) {
      super(message);
    }
  }

  /**
   * Returns the next event, on one line, or null at the end. The buffer is backed by an array at
   * offset 0, and is valid until the next call.
   */
  @Nullable ByteBuffer readEvent() throws IOException;

  /** Returns the line, from 1, on which the last event started. */
  long getLineNumber();

  /** Returns whether the input so far was only the returned events, with one LF between them. */
  default boolean isVerbatim() {
    return false;
  }

  /** Reads one event per line, without validating it: a malformed line becomes a dead letter. */
  static EventReader forLines(InputStream input) throws IOException {
    return new LineReader(input);
  }

  /**
   * Reads lines, unless the first line shows that events and lines do not coincide: an array, an
   * indented object, or several objects. That input must be valid JSON throughout, because after a
   * syntax error the next event cannot be found.
   */
  static EventReader detectFormat(InputStream input) throws IOException {
    LineReader lines = new LineReader(input);
    if (!JsonValueReader.isRequiredFor(lines)) {
      return lines.allowIndentedObjects();
    }
    return new JsonValueReader(lines.getRemainingInput(), lines.getLineNumber());
  }
}
