package dev.spillway.server.http.ingest;

import static dev.spillway.server.http.ingest.Bodies.compressGzip;
import static dev.spillway.server.http.ingest.Bodies.decodeEvents;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.spillway.codec.BatchFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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
  void anyAcceptedPrefixOfTwoFramesAndPaddingIsReadable(ContentEncoding encoding)
      throws IOException {
    byte[] frame = compress(encoding, LINES);
    byte[] frames = ByteBuffer.allocate(2 * frame.length + 20).put(frame).put(frame).array();
    List<Integer> eventCounts = new ArrayList<>();
    for (int length = 1; length <= frames.length; length++) {
      try {
        EventBatch events = EventBatch.encode(Arrays.copyOf(frames, length), encoding, true);
        eventCounts.add(decodeEvents(events.batch(), events.eventCount()).size());
      } catch (IOException rejection) {
        eventCounts.add(0);
      }
    }
    assertThat(eventCounts).containsOnly(0, 20, 40);
  }

  private static byte[] compress(ContentEncoding encoding, String text) throws IOException {
    byte[] bytes = text.getBytes(UTF_8);
    return encoding == ContentEncoding.GZIP ? compressGzip(bytes) : Zstd.compress(bytes);
  }
}
