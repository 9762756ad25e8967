package dev.spillway.server.http.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * Any bytes are split as a regular expression splits them, or rejected with an IOException. The
 * class is also a Jazzer target.
 */
public class EventReaderFuzzTest {
  private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";
  private static final Pattern LINE_END = Pattern.compile("[\r\n]");
  private static final Pattern PADDING =
      Pattern.compile("\\A(?:[ \t]|" + BYTE_ORDER_MARK + ")*+|[ \t]++\\z");
  private static final List<String> FRAGMENTS =
      List.of(
          "{",
          "}",
          "[",
          "]",
          ",",
          ":",
          "\"a\"",
          "\"",
          "1.5",
          "\n",
          "\r",
          " ",
          "\0",
          "\u00ef",
          BYTE_ORDER_MARK);

  @Test
  void randomInputIsSplitOrRejected() {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(random.nextInt(12), 0, FRAGMENTS.size())
          .forEach(index -> text.append(FRAGMENTS.get(index)));
      fuzzerTestOneInput(text.toString().getBytes(ISO_8859_1));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) {
    List<String> expected =
        LINE_END
            .splitAsStream(new String(input, ISO_8859_1))
            .map(line -> PADDING.matcher(line).replaceAll(""))
            .filter(line -> !line.isEmpty())
            .toList();
    try {
      assertThat(readAll(EventReader.forLines(new ByteArrayInputStream(input))))
          .isEqualTo(expected);
      // spillway produce forwards these events as lines.
      assertThat(readAll(EventReader.detectFormat(new ByteArrayInputStream(input))))
          .noneMatch(event -> event.isEmpty() || LINE_END.matcher(event).find());
    } catch (IOException e) {
      assertThat(e).hasMessageMatching("(?s).+");
    }
  }

  private static List<String> readAll(EventReader reader) throws IOException {
    List<String> events = new ArrayList<>();
    for (ByteBuffer event = reader.readEvent(); event != null; event = reader.readEvent()) {
      events.add(ISO_8859_1.decode(event).toString());
    }
    return events;
  }
}
