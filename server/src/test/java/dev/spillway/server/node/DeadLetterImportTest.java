package dev.spillway.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.Command;
import dev.spillway.server.api.ResultStreams;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeadLetterImportTest {

  @Test
  void marksEachPublishedDeadLetter() throws IOException {
    assertThat(countMarks(2_500)).isEqualTo(2_500);
  }

  @Test
  @ExpectedToFail(
      value = "N1: the import stops at 100,000 marks",
      withExceptions = AssertionError.class)
  void marksAnyNumberOfDeadLetters() throws IOException {
    assertThat(countMarks(101_000)).isEqualTo(101_000);
  }

  private static int countMarks(long rowCount) throws IOException {
    ResultStreams.OffsetRange range = new ResultStreams.OffsetRange(0, rowCount);
    ResultStreams results =
        (ResultStreams)
            Proxy.newProxyInstance(
                ResultStreams.class.getClassLoader(),
                new Class<?>[] {ResultStreams.class},
                (_, method, arguments) ->
                    CompletableFuture.completedFuture(
                        switch (method.getName()) {
                          case "findOffset" -> Optional.of(new ResultStreams.TimedOffset(0, 0));
                          case "fetch" -> fetchRows(range, (Long) arguments[2]);
                          default -> range;
                        }));
    TablePlan plan =
        new TablePlan(new TableDefinition(1, "t", "", false, List.of(), List.of()), List.of());
    Set<Command> marks = new HashSet<>();
    DeadLetterImport.markRecords(
        results,
        List.of(new DeadLetterImport.Input(plan, 0, 1_000)),
        mark -> CompletableFuture.completedFuture(marks.add(mark)));
    return marks.size();
  }

  private static ResultStreams.FetchResult fetchRows(ResultStreams.OffsetRange range, long offset) {

    SimpleRecord[] rows =
        LongStream.range(offset, range.endOffset())
            .limit(1_000)
            .mapToObj(index -> new SimpleRecord(0, formatRow(index).getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    return new ResultStreams.FetchResult(
        range, MemoryRecords.withRecords(offset, Compression.NONE, rows).buffer());
  }

  private static String formatRow(long offset) {
    return """
      {"table": "t", "view": null, "partition": 0, "offset": %d, "arrival_time": "1970-01-01T00:00:00Z"}"""
        .formatted(offset);
  }
}
