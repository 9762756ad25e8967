package dev.spillway.server.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.command.Command;
import dev.spillway.server.api.ChunkUnavailableException;
import dev.spillway.server.api.ResultStreams;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class DeadLetterImportTest {

  @Test
  void marksEachPublishedDeadLetter() throws IOException {
    assertThat(countMarks(2_500)).isEqualTo(2_500);
  }

  @Test
  void marksAnyNumberOfDeadLetters() throws IOException {
    assertThat(countMarks(101_000)).isEqualTo(101_000);
  }

  @Test
  void skipsOnlyTheRowsOfALostChunk() throws IOException {
    assertThat(countMarks(3_000, 1, Set.of(1L), _ -> true)).isEqualTo(2_000);
  }

  @Test
  void failsWhileAnUnavailableChunkMayReturn() {
    assertThatThrownBy(() -> countMarks(3_000, 1, Set.of(1L), _ -> false))
        .hasCauseInstanceOf(ChunkUnavailableException.class);
  }

  @Test
  void marksEveryRecordOfARejectedBatch() throws IOException {
    assertThat(countMarks(3, 50, Set.of(), _ -> false)).isEqualTo(150);
  }

  private static int countMarks(long rowCount) throws IOException {
    return countMarks(rowCount, 1, Set.of(), _ -> false);
  }

  /** Each row covers {@code recordCount} records, and each chunk has 1,000 rows. */
  private static int countMarks(
      long rowCount, int recordCount, Set<Long> unavailableChunkIds, LongPredicate isChunkLost)
      throws IOException {
    ResultStreams.OffsetRange range = new ResultStreams.OffsetRange(0, rowCount);
    ResultStreams results =
        (ResultStreams)
            Proxy.newProxyInstance(
                ResultStreams.class.getClassLoader(),
                new Class<?>[] {ResultStreams.class},
                (_, method, arguments) ->
                    CompletableFuture.supplyAsync(
                        () ->
                            switch (method.getName()) {
                              case "findOffset" -> Optional.of(new ResultStreams.TimedOffset(0, 0));
                              case "fetch" -> {
                                long offset = (Long) arguments[2];
                                if (unavailableChunkIds.contains(offset / 1_000)) {
                                  throw new ChunkUnavailableException(
                                      offset / 1_000, "unavailable");
                                }
                                yield fetchRows(range, offset, recordCount);
                              }
                              default -> range;
                            }));
    TablePlan plan =
        new TablePlan(new TableDefinition(1, "t", "", false, List.of(), List.of()), List.of());
    Set<Long> marks = new HashSet<>();
    DeadLetterImport.markRecords(
        results,
        List.of(new DeadLetterImport.Input(plan, 0, 1_000)),
        isChunkLost,
        command -> {
          for (Command.OffsetRun run : ((Command.ImportDeadLetters) command).runs()) {
            LongStream.range(run.firstOffset(), run.firstOffset() + run.count())
                .forEach(marks::add);
          }
          return CompletableFuture.completedFuture(true);
        });
    return marks.size();
  }

  private static ResultStreams.FetchResult fetchRows(
      ResultStreams.OffsetRange range, long offset, int recordCount) {

    SimpleRecord[] rows =
        LongStream.range(offset, range.endOffset())
            .limit(1_000)
            .mapToObj(
                index ->
                    new SimpleRecord(
                        0, formatRow(index * recordCount, recordCount).getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    return new ResultStreams.FetchResult(
        range, MemoryRecords.withRecords(offset, Compression.NONE, rows).buffer());
  }

  private static String formatRow(long offset, int recordCount) {
    return """
      {"table": "t", "view": null, "partition": 0, "offset": %d, "record_count": %d, "arrival_time": "1970-01-01T00:00:00Z"}"""
        .formatted(offset, recordCount);
  }
}
