package dev.spillway.server.http.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventReaderTest {
  private static List<String> readAll(EventReader reader) throws IOException {
    List<String> events = new ArrayList<>();
    for (ByteBuffer event = reader.readEvent(); event != null; event = reader.readEvent()) {
      events.add(UTF_8.decode(event).toString());
    }
    return events;
  }

  private static EventReader openReader(String text) throws IOException {
    return EventReader.detectFormat(new ByteArrayInputStream(text.getBytes(UTF_8)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"a\":1}\n{\"a\":\"é\"}\n",
        "\uFEFF{\"a\":1}\r\n\r\n \t\r\n{\"a\":\"é\"}  ",
        "\uFEFF{\"a\":1}\n\uFEFF{\"a\":\"é\"}\n",
        "{\"a\":1}\r{\"a\":\"é\"}\r",
        "[{\"a\":1},{\"a\":\"é\"}]",
        "\uFEFF\r\n[\r\n  {\"a\": 1},\r\n  {\"a\": \"é\"}\r\n]\r\n",
        "[{\"a\":1}]\n[]\n[{\"a\":\"é\"}]",
        "{\n  \"a\": 1\n}\n{\n  \"a\": \"é\"\n}\n",
        "{ \"a\": 1\n}\n{ \"a\": \"é\"\n}",
        "{\"a\":\r\n  1}\r\n{\"a\":\"é\"}",
        "{\"a\":1}{\"a\":\"é\"}"
      })
  void everyLayoutGivesTheSameEvents(String text) throws IOException {
    assertThat(readAll(openReader(text))).containsExactly("{\"a\":1}", "{\"a\":\"é\"}");
  }

  @Test
  void arrayElementsKeepTheirDigitsAndStructure() throws IOException {
    String event = "{\"a\":0.10000000000000000001,\"b\":[1e400,-0.0,{\"c\":null}],\"d\":\"\\n\"}";
    assertThat(readAll(openReader("[" + event + ",[1],2]"))).containsExactly(event, "[1]", "2");
  }

  @Test
  void errorsAndEventsCarryTheirLineNumber() throws IOException {
    EventReader lines = openReader("\n{}\r\n\r\nbad");
    lines.readEvent();
    lines.readEvent();
    assertThat(lines.getLineNumber()).isEqualTo(4);
    assertThatThrownBy(() -> readAll(openReader("\n\n[{},\n{}")))
        .hasMessageStartingWith("invalid JSON on line 4");
  }

  @Test
  void linesSurviveAnyReadBoundaries() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<String> expected = new ArrayList<>();
      StringBuilder text = new StringBuilder();
      for (int i = random.nextInt(40); i > 0; i--) {
        expected.add("é".repeat(1 + random.nextInt(random.nextInt(20) == 0 ? 100_000 : 50)));
        text.append(random.nextInt(4) == 0 ? "\uFEFF" : "").append(expected.getLast());
        text.append(List.of("\n", "\r\n", " \n\n", "\r").get(random.nextInt(4)));
      }
      int maxReadLength = 1 + random.nextInt(seed % 2 == 0 ? 7 : 100_000);
      InputStream input =
          new FilterInputStream(new ByteArrayInputStream(text.toString().getBytes(UTF_8))) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
              return in.read(buffer, offset, Math.min(length, maxReadLength));
            }
          };
      assertThat(readAll(EventReader.detectFormat(input))).as("seed %s", seed).isEqualTo(expected);
    }
  }

  @Test
  void arrayElementsKeepTheirEscapes() throws IOException {
    String event =
        "{\"a\":{\"b\":\"\\u00e9 \\/ \\\" 😀 \\\\\",\"c\":\"" + " ".repeat(100_000) + "\"}}";
    assertThat(readAll(openReader("[" + event.replace(":", " : ") + " ,\n" + event + "] 1 2")))
        .containsExactly(event, event, "1", "2");
  }

  @Test
  void nestedObjectOnALineOfItsOwnIsNoEvent() throws IOException {
    assertThat(readAll(openReader("{\"a\": [\n{\"a\": 7}\n]}")))
        .containsExactly("{\"a\":[{\"a\":7}]}");
    assertThatThrownBy(() -> readAll(openReader("{\"a\": 1,\n\"b\": [\n{\"a\": 7}\n}")))
        .hasMessageStartingWith("invalid JSON on line 4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"a\":1", "{\"a\":1,", "{\"a\":", "{\"a\":[", "{\"a\":\"x", "{oops"})
  void truncatedFirstLineIsAnEventOfItsOwn(String line) throws IOException {
    assertThat(readAll(openReader(line + "\n{\"a\":2}\n{}")))
        .containsExactly(line, "{\"a\":2}", "{}");
  }

  @Test
  void longFirstObjectMayShareItsLine() throws IOException {
    String event = "{\"a\":\"" + "x".repeat(300_000) + "\"}";
    assertThat(readAll(openReader(event + "{}"))).containsExactly(event, "{}");
    assertThat(readAll(openReader(event + "\nbad"))).containsExactly(event, "bad");
  }

  @Test
  void indentedObjectAmongLinesIsOneEvent() throws IOException {
    EventReader reader = openReader("{}\n{bad\n{\"a\":[\n{\"a\":7}\n]}\nbad");
    assertThat(readAll(reader)).containsExactly("{}", "{bad", "{\"a\":[ {\"a\":7} ]}", "bad");
    assertThat(reader.getLineNumber()).isEqualTo(6);
    assertThat(reader.isVerbatim()).isFalse();
  }

  @Test
  void indentedObjectContinuesAfterALineThatEndsWithABrace() throws IOException {
    assertThat(readAll(openReader("{}\n{\"a\":{}\n,\"b\":[\n{\"a\":7}\n]}")))
        .containsExactly("{}", "{\"a\":{} ,\"b\":[ {\"a\":7} ]}");
  }

  @Test
  void indentedObjectIsJoinedAfterManyTruncatedLines() throws IOException {
    assertThat(readAll(openReader("{}\n" + "{\"a\n{\0\0\0\n".repeat(500) + "{\"a\":\n{}\n}")))
        .hasSize(1002)
        .endsWith("{\"a\": {} }");
  }
}
