package dev.spillway.server.http.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.spillway.server.http.protocol.Json;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a sequence of JSON values. Each element of a top-level array is an event of its own. */
final class JsonValueReader implements EventReader {
  /** The parts of Jackson's messages that address a Java programmer. */
  private static final Pattern PARSER_INTERNALS =
      Pattern.compile(" ?\\([^(]*\\[Source:.*|: enable `.*|, from `[^`]*`");

  private static final int MAX_PENDING_BYTES = 64 * 1024;

  private final JsonParser parser;
  private final long firstLineNumber;
  private final ValueRecorder recorder;
  private boolean isInArray;
  private long lineNumber;

  JsonValueReader(InputStream input, long firstLineNumber) throws IOException {
    recorder = new ValueRecorder(input);
    this.parser = Json.FACTORY.createParser(recorder);
    this.firstLineNumber = firstLineNumber;
  }

  /** Returns whether the input of {@code lines} cannot be split at line ends. */
  @SuppressWarnings("ByteBufferBackingArray") // LineReader returns buffers at array offset 0
  static boolean isRequiredFor(LineReader lines) throws IOException {
    ByteBuffer firstLine = lines.peekLine();
    if (!firstLine.hasRemaining()) {
      return false;
    }
    byte firstByte = firstLine.get(firstLine.position());
    if (firstByte == '[' || (firstByte == '{' && firstLine.remaining() == 1)) {
      return true;
    }
    try (JsonParser line =
        Json.FACTORY.createParser(firstLine.array(), firstLine.position(), firstLine.remaining())) {
      return line.nextToken() == JsonToken.START_OBJECT
          && line.skipChildren().nextToken() == JsonToken.START_OBJECT;
    } catch (IOException incompleteLine) {
      return firstByte == '{' && isObjectNotOneLine(lines.openLookahead());
    }
  }

  /**
   * Returns whether the first object continues on another line, or shares a long line with another.
   * A truncated line of NDJSON does not continue: the next line adds no member to it, and closes
   * nothing of it.
   */
  private static boolean isObjectNotOneLine(InputStream input) throws IOException {
    try (JsonParser object = Json.FACTORY.createParser(input)) {
      int depth = 0;
      int firstLineDepth = 0;
      for (JsonToken token = object.nextToken(); token != null; token = object.nextToken()) {
        if (object.currentTokenLocation().getLineNr() > 1) {
          if (depth == firstLineDepth && token != JsonToken.START_OBJECT) {
            return true;
          }
        } else {
          firstLineDepth += getDepthChange(token);
        }
        depth += getDepthChange(token);
        if (depth == 0) {
          return object.nextToken() == JsonToken.START_OBJECT
              && object.currentTokenLocation().getLineNr() == 1;
        }
      }
      return false;
    } catch (JsonProcessingException malformedLine) {
      return false;
    }
  }

  /**
   * Returns the byte count of the object that starts {@code input}. If it is invalid, returns the
   * negated count of scanned bytes.
   */
  static int measureObject(InputStream input) throws IOException {
    try (JsonParser object = Json.FACTORY.createParser(input)) {
      try {
        object.nextToken();
        return (int) object.skipChildren().currentLocation().getByteOffset();
      } catch (JsonProcessingException malformed) {
        return (int) -Math.max(0, object.currentLocation().getByteOffset());
      }
    } catch (CharConversionException notUtf8) {
      return 0;
    }
  }

  private static int getDepthChange(JsonToken token) {
    return (token.isStructStart() ? 1 : 0) - (token.isStructEnd() ? 1 : 0);
  }

  @Override
  public @Nullable ByteBuffer readEvent() throws IOException {
    try {
      JsonToken token = parser.nextToken();
      while (token == (isInArray ? JsonToken.END_ARRAY : JsonToken.START_ARRAY)) {
        isInArray = !isInArray;
        token = parser.nextToken();
      }
      if (token == null) {

        return null;
      }
      lineNumber = firstLineNumber - 1 + parser.currentTokenLocation().getLineNr();
      copyValue();
      return ByteBuffer.wrap(recorder.getValue());
    } catch (JsonProcessingException e) {
      long errorLine = firstLineNumber - 1 + parser.currentLocation().getLineNr();
      String cause = PARSER_INTERNALS.matcher(e.getOriginalMessage()).replaceAll("");
      throw new IOException("invalid JSON on line " + errorLine + ": " + cause, e);
    }
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  /** Copies the value's own text, so that a column reads the same as from a line of NDJSON. */
  private void copyValue() throws IOException {
    recorder.startValue(parser.currentTokenLocation().getByteOffset());
    int depth = 0;
    do {
      JsonToken token = parser.currentToken();
      parser.finishToken();
      depth += getDepthChange(token);
      if ((depth == 0 || recorder.getPendingBytes() > MAX_PENDING_BYTES)
          && recorder.extendValue(parser.currentLocation().getByteOffset()) > MAX_EVENT_BYTES) {
        throw new SizeLimitException(
            "the event on line "
                + lineNumber
                + " exceeds the limit of "
                + MAX_EVENT_BYTES
                + " bytes");
      }
    } while (depth > 0 && parser.nextToken() != null);
  }
}
