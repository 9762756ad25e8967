package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The spellings of the window functions, and their bounds. In SQL, $5 stands for 5 seconds. */
class WindowSyntaxTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
      TUMBLE($input, INTERVAL '7' DAY) --> TUMBLE --> 604800000 --> 604800000 --> 0
      TUMBLE($input, INTERVAL '1' DAY, INTERVAL '-9' HOUR) --> TUMBLE --> 86400000 --> 86400000 --> 54000000
      TUMBLE($input, INTERVAL '1' DAY, INTERVAL -'9' HOUR) --> TUMBLE --> 86400000 --> 86400000 --> 54000000
      TUMBLE($input, INTERVAL '1' DAY, -INTERVAL '9' HOUR) --> TUMBLE --> 86400000 --> 86400000 --> 54000000
      TUMBLE($input, INTERVAL '1' DAY, INTERVAL '5:30' HOUR TO MINUTE) --> TUMBLE --> 86400000 --> 86400000 --> 19800000
      TUMBLE($input, INTERVAL '1' DAY, INTERVAL '-5:30' HOUR TO MINUTE) --> TUMBLE --> 86400000 --> 86400000 --> 66600000
      TUMBLE($input, INTERVAL '1' DAY, INTERVAL -'5:30' HOUR TO MINUTE) --> TUMBLE --> 86400000 --> 86400000 --> 66600000
      TUMBLE($input, INTERVAL '1' DAY, -INTERVAL '5:30' HOUR TO MINUTE) --> TUMBLE --> 86400000 --> 86400000 --> 66600000
      TUMBLE($input, INTERVAL '1' DAY, INTERVAL -'-5:30' HOUR TO MINUTE) --> TUMBLE --> 86400000 --> 86400000 --> 19800000
      hop($input, $2, INTERVAL '10' MINUTES) --> HOP --> 600000 --> 2000 --> 0
      HOP($input, $2, $6, $5) --> HOP --> 6000 --> 2000 --> 1000
      HOP($input, $2, $2) --> TUMBLE --> 2000 --> 2000 --> 0
      HOP(DATA => TABLE events, TIMECOL => DESCRIPTOR(arrival), size => $6, slide => $2) --> HOP --> 6000 --> 2000 --> 0
      CUMULATE($input, INTERVAL '0.1' SECOND, INTERVAL '7' DAY) --> CUMULATE --> 604800000 --> 100 --> 0
      CUMULATE(DATA => TABLE events, TIMECOL => DESCRIPTOR(arrival), STEP => $2, SIZE => $6, `OFFSET` => $5) --> CUMULATE --> 6000 --> 2000 --> 5000
      """)
  void plansTableFunction(String call, Window.Kind kind, long size, long step, long offset) {
    ViewDefinition view =
        planView("SELECT window_time, COUNT(*) FROM TABLE(" + call + ") $group, window_time");
    WireWriter writer = new WireWriter();
    view.writeTo(writer);

    assertThat(view.window()).isEqualTo(new Window(kind, size, step, offset));
    assertThat(view.window().offsetMillis()).isEqualTo(offset);
    assertThat(ViewDefinition.readFrom(new WireReader(writer.toBuffer()))).isEqualTo(view);
  }

  @Test
  void groupWindowHasThePlanOfTheTableFunction() {
    ViewDefinition expected =
        planView(
            "SELECT window_start s, window_end e, window_time t, k FROM TABLE(HOP($input, $2, $6)) $group, k");
    ViewDefinition actual =
        planView(
            "SELECT HOP_START(arrival, $2, $6) s, HOP_END(arrival, $2, $6) e, HOP_PROCTIME(arrival, $2, $6) t, k"
                + " FROM events GROUP BY HOP(arrival, $2, $6), k");

    assertThat(actual.withIdentity(expected.id(), expected.sql())).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      textBlock =
          """
      TUMBLE($input, INTERVAL '1' DAY, INTERVAL '-9' HOUR) --> 2027-01-08T15:00:00Z --> 2027-01-09T15:00:00Z
      CUMULATE($input, INTERVAL '1' HOUR, INTERVAL '1' DAY) --> 2027-01-08T00:00:00Z --> 2027-01-09T00:00:00Z
      CUMULATE($input, INTERVAL '1' HOUR, INTERVAL '1' DAY, INTERVAL '330' MINUTE) --> 2027-01-08T05:30:00Z --> 2027-01-09T00:30:00Z
      HOP($input, $2, $6, $1) --> 2027-01-08T23:59:55Z --> 2027-01-09T00:00:01Z
      """)
  void firstWindowOfRecordHasBounds(String call, Instant start, Instant end) {
    Window window = planView("SELECT COUNT(*) FROM TABLE(" + call + ") $group").window();

    assertThat(window.getStepEnd(LocalPipeline.ARRIVAL_MILLIS)).isEqualTo(end.toEpochMilli());
    assertThat(window.getStart(end.toEpochMilli())).isEqualTo(start.toEpochMilli());
  }

  @Test
  void aggregateReadsTheBoundsOfTumbleWithOffset() {
    String query =
        "SELECT MIN(window_start) s, MAX(window_end) e FROM TABLE(TUMBLE($input, INTERVAL '1' DAY, INTERVAL '-9' HOUR)) $group";

    assertThat(LocalPipeline.runQuery(expand(query), List.of("{}"), 1).rows())
        .containsExactly("{\"s\":\"2027-01-08T15:00:00Z\",\"e\":\"2027-01-09T15:00:00Z\"}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
      SELECT 1 FROM TABLE(^SESSION($input, $1)) --> SESSION is not supported; use TUMBLE, HOP or CUMULATE
      SELECT 1 FROM events GROUP BY ^SESSION(arrival, $1) --> SESSION is not supported
      SELECT 1 FROM events GROUP BY ^CUMULATE(arrival, $1, $2) --> CUMULATE is a table function
      SELECT 1 FROM TABLE(TUMBLE($input, ^INTERVAL '8' DAY)) --> from 100 ms to 7 days
      SELECT 1 FROM TABLE(HOP($input, ^INTERVAL '0.05' SECOND, $1)) --> the window slide is 50 ms
      SELECT 1 FROM TABLE(CUMULATE($input, $2, ^$5)) --> must be a multiple of the step of 2000 ms
      SELECT 1 FROM TABLE(HOP($input, $6, ^$2)) --> the slide comes before the size
      SELECT 1 FROM TABLE(TUMBLE($input, $1, ^INTERVAL '5:99' HOUR TO MINUTE)) --> expected an offset such as
      SELECT 1 FROM TABLE(^HOP($input, $1)) --> the argument count of HOP is 3
      SELECT 1 FROM TABLE(HOP(DATA => TABLE events, TIMECOL => DESCRIPTOR(arrival), ^STEP => $1, SIZE => $2)) --> HOP has no parameter STEP
      SELECT 1 FROM TABLE(HOP(DATA => TABLE events, TIMECOL => DESCRIPTOR(arrival), SIZE => $1, SIZE => ^$2)) --> SIZE has two arguments
      SELECT 1 FROM TABLE(CUMULATE($input, $1, $2)) GROUP BY ^window_start --> must include window_start and window_end
      SELECT ROW_NUMBER() OVER ^(PARTITION BY window_start ORDER BY k) FROM TABLE(CUMULATE($input, $1, $2)) $group, k --> must include window_start and window_end
      SELECT 1 FROM TABLE(^HOP($input, $1, $2)) WHERE ts > window_start $group --> cannot read window_start
      SELECT MAX(window_end) FROM TABLE(^CUMULATE($input, $1, $2)) $group --> cannot read window_end
      SELECT ^HOP_END(arrival, $1, $3) FROM events GROUP BY HOP(arrival, $1, $2) --> differ from those of the window in GROUP BY
      """)
  void refusesWindow(String query, String reason) {
    RefusalTest.assertRefusal("CREATE VIEW v AS\n" + expand(query), reason);
  }

  private static ViewDefinition planView(String query) {
    return Fixtures.planView(expand(query));
  }

  private static String expand(String query) {
    return query
        .replace("$input", "TABLE events, DESCRIPTOR(arrival)")
        .replaceAll("\\$(\\d)", "INTERVAL '$1' SECOND");
  }
}
