package dev.spillway.server.http.ingest;

import static dev.spillway.server.http.ingest.Bodies.compressGzip;
import static dev.spillway.server.http.ingest.Bodies.decodeEvents;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.github.luben.zstd.Zstd;
import dev.spillway.codec.BatchFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A compressed body may be stored as it is, and an executor must then read the same events. */
class EventBatchTest {
  private static final String LINES = "{\"product\":1}\n".repeat(20);
  private static final List<String> FRAGMENTS =
      List.of(LINES, "{}", "\n", "\r", " ", "\t", "\uFEFF", "\f");

  @ParameterizedTest
  @EnumSource(names = {"GZIP", "ZSTD"})
  void compressionChangesNeitherEventsNorDigest(ContentEncoding encoding) throws IOException {
    Random random = new Random(1);
    int reusedCount = 0;
    for (int iteration = 0; iteration < 2000; iteration++) {
      StringBuilder text = new StringBuilder();
      random.ints(4, 0, FRAGMENTS.size()).forEach(index -> text.append(FRAGMENTS.get(index)));
      byte[] body = compress(encoding, text.toString());

      EventBatch actual = EventBatch.encode(body, encoding, true);

      EventBatch expected =
          EventBatch.encode(text.toString().getBytes(UTF_8), ContentEncoding.IDENTITY, true);
      assertThat(actual.digest()).isEqualTo(expected.digest());
      assertThat(decodeEvents(actual.batch(), actual.eventCount()))
          .isEqualTo(decodeEvents(expected.batch(), expected.eventCount()));
      reusedCount +=
          actual.batch().position(BatchFormat.HEADER_BYTES).equals(ByteBuffer.wrap(body)) ? 1 : 0;
    }
    assertThat(reusedCount).isBetween(20, 1000);
  }

  @ParameterizedTest
  @EnumSource(names = {"GZIP", "ZSTD"})
  void acceptsOnlyABodyOfWholeFrames(ContentEncoding encoding) throws IOException {
    Random random = new Random(1);
    // The second text is several read buffers long when compressed.
    String longLines =
        random.longs(1500).mapToObj(id -> "{\"id\":" + id + "}\n").collect(joining());
    for (String lines : List.of(LINES, longLines)) {
      byte[] frame = compress(encoding, lines);
      byte[] frames = ByteBuffer.allocate(2 * frame.length + 20).put(frame).put(frame).array();
      for (int length = 1; length <= frames.length; length++) {
        int frameCount = length / frame.length;
        int extraBytes = length % frame.length;
        byte[] body = Arrays.copyOf(frames, length);
        if (extraBytes == 0 && frameCount <= 2) {
          EventBatch events = EventBatch.encode(body, encoding, true);
          assertThat(decodeEvents(events.batch(), events.eventCount()))
              .hasSize(frameCount * (int) lines.lines().count());
        } else if (extraBytes <= 40 || extraBytes >= frame.length - 40) {
          assertRejected(body, encoding);
        }
      }
      assertRejected(
          ByteBuffer.allocate(2 * frame.length + 1).put(frame).put((byte) 0).put(frame).array(),
          encoding);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"GZIP", "ZSTD"})
  void readsPastTheEndOfAJsonArray(ContentEncoding encoding) throws IOException {
    byte[] frame = compress(encoding, "[{},\n{}]");
    assertRejected(Arrays.copyOf(frame, frame.length + 1), encoding);
  }

  private static void assertRejected(byte[] body, ContentEncoding encoding) {
    assertThatIOException()
        .as("%d bytes", body.length)
        .isThrownBy(() -> EventBatch.encode(body, encoding, false));
  }

  private static byte[] compress(ContentEncoding encoding, String text) throws IOException {
    byte[] bytes = text.getBytes(UTF_8);
    return encoding == ContentEncoding.GZIP ? compressGzip(bytes) : Zstd.compress(bytes);
  }
}
