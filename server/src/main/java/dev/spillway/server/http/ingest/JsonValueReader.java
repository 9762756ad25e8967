package dev.spillway.server.http.ingest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.spillway.server.http.protocol.Json;
import java.io.ByteArrayOutputStream;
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

  private final JsonParser parser;
  private final long firstLineNumber;
  private final ByteArrayOutputStream event = new ByteArrayOutputStream();
  private final JsonGenerator generator;
  private boolean isInArray;
  private long lineNumber;

  JsonValueReader(InputStream input, long firstLineNumber) throws IOException {
    this.parser = Json.FACTORY.createParser(input);
    this.firstLineNumber = firstLineNumber;
    this.generator = Json.FACTORY.createGenerator(event).setRootValueSeparator(null);
  }

  /** Returns whether input that starts with {@code firstLine} cannot be split at line ends. */
  @SuppressWarnings("ByteBufferBackingArray") // LineReader returns buffers at array offset 0
  static boolean isRequiredFor(ByteBuffer firstLine) {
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
    } catch (IOException malformedLine) {
      return false;
    }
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
        generator.close();
        return null;
      }
      lineNumber = firstLineNumber - 1 + parser.currentTokenLocation().getLineNr();
      copyValue();
      return ByteBuffer.wrap(event.toByteArray());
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

  /** Copies numbers as text, so that no digit is lost to a conversion. */
  private void copyValue() throws IOException {
    event.reset();
    int depth = 0;
    do {
      JsonToken token = parser.currentToken();
      if (token.isNumeric()) {
        generator.writeNumber(parser.getText());
      } else {
        generator.copyCurrentEvent(parser);
      }
      depth += (token.isStructStart() ? 1 : 0) - (token.isStructEnd() ? 1 : 0);
      if (event.size() > MAX_EVENT_BYTES) {
        throw new SizeLimitException(
            "the event on line "
                + lineNumber
                + " exceeds the limit of "
                + MAX_EVENT_BYTES
                + " bytes");
      }
    } while (depth > 0 && parser.nextToken() != null);
    generator.flush();
  }
}
