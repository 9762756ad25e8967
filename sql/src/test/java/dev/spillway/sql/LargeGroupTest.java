package dev.spillway.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Combiner;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.running.RunningState;
import dev.spillway.engine.spill.BlockStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One group of a long window has far more values than its state may keep in memory. */
@SuppressWarnings("InlineFormatString") // The query is too long to read inside its call.
class LargeGroupTest {
  private static final String QUERY =
      """
      SELECT COUNT(DISTINCT b) AS numbers, COUNT(DISTINCT CAST(b AS STRING)) AS strings,
        PERCENTILE(b, 0.5) AS median
      FROM TABLE(%s(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND, INTERVAL '%d' SECOND))
      $group""";
  private static final int BLOCK_BYTES = 8 << 10;
  private static final int MAX_MEMORY_BYTES = 400_000;
  private static final int STEP_COUNT = 40;
  private static final int STEP_VALUE_COUNT = 2_000;

  private final Random random = new Random(1);
  private final BlockStore store = new BlockStore(BLOCK_BYTES, this::writeBlock);
  private final List<long[]> steps = new ArrayList<>();
  private TablePlan plan;
  private ViewDefinition view;
  private RunningState state;
  private int blockCount;
  private int readCount;
  private int writesUntilFailure = Integer.MAX_VALUE;

  @ParameterizedTest
  @CsvSource({"CUMULATE, 3600, true", "CUMULATE, 3600, false", "HOP, 25, true", "HOP, 25, false"})
  void itIsExactAndIncrementalOnDisk(String window, int seconds, boolean isAscending) {
    plan = Fixtures.planViews(QUERY.formatted(window, seconds));
    view = plan.views().getFirst();
    state = new RunningState(view, KeyGroups.SINGLE, 0, 0);
    for (int step = 0; step < STEP_COUNT; step++) {
      long lowest = isAscending ? 3_000L * step : 0;
      runStep(
          random
              .longs(STEP_VALUE_COUNT, lowest, lowest + (isAscending ? 4_000 : 150_000))
              .toArray());
      limitMemory();
    }
    assertThat(state.isSpilled()).as("the group's shard is evicted").isFalse();
    assertThat(blockCount).isGreaterThan(4 * MAX_MEMORY_BYTES / BLOCK_BYTES);

    if (window.equals("CUMULATE")) {
      readCount = 0;
      runStep(new long[] {7});
      assertThat(readCount).as("the blocks read for one value").isLessThan(blockCount / 5);
      state.loadSpilledState(Long.MAX_VALUE);
      assertThat(blockCount).isZero();
    }
    state.loadSpilledState(Long.MAX_VALUE);
    runStep(new long[] {-1});
    state.spillState(store, state.getMemoryBytes() / 4);
    state.close();
    assertThat(blockCount).isZero();
  }

  /** The first attempt often finds the disk full after some blocks. */
  private void limitMemory() {
    for (int attempt = 0; attempt < 8 && state.getMemoryBytes() > MAX_MEMORY_BYTES; attempt++) {
      writesUntilFailure = attempt == 0 ? random.nextInt(200) : Integer.MAX_VALUE;
      try {
        state.spillState(store, state.getMemoryBytes() / 4);
      } catch (UncheckedIOException e) {
        assertThat(attempt).isZero();
      }
    }
    writesUntilFailure = Integer.MAX_VALUE;
    assertThat(state.getMemoryBytes()).isLessThanOrEqualTo(MAX_MEMORY_BYTES);
  }

  /** Checks the row of the next step, which has {@code values}, and then commits it. */
  private void runStep(long[] values) {
    steps.add(values);
    long endMillis = 1000L * steps.size();
    WindowMerger pane = mergeValues(values);
    WindowMerger result = new WindowMerger(view.id(), Optional.of(view.withFinishedAggregates()));
    state.finishStep(pane, endMillis, result::add);

    long[] sorted =
        steps.stream()
            .skip(state.getWindowStart(endMillis) / 1000)
            .flatMapToLong(Arrays::stream)
            .sorted()
            .toArray();
    double median = (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2.0;
    ByteBuffer rows = result.finish(0, endMillis).encodeAll().batches().slice();
    assertThat(MemoryRecords.readableRecords(rows).records())
        .extracting(row -> UTF_8.decode(row.value()).toString())
        .containsExactly(
            "{\"numbers\":%1$d,\"strings\":%1$d,\"median\":%2$s}"
                .formatted(Arrays.stream(sorted).distinct().count(), median));

    state.addRows(pane.finishPane().encodeAll().batches());
    state.advanceTo(endMillis);
  }

  private WindowMerger mergeValues(long[] values) {
    SimpleRecord[] records =
        Arrays.stream(values)
            .mapToObj(value -> new SimpleRecord(("{\"b\":" + value + "}").getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    ByteBuffer batch = MemoryRecords.withRecords(Compression.NONE, records).buffer();
    BatchRange range = new BatchRange(batch, 0, 0, 0, values.length, 0, values.length, null);
    Combiner combiner = new Combiner(plan);
    combiner.add(new TaskExecutor(plan, getClass().getClassLoader()).execute(List.of(range)));
    WindowMerger merger = new WindowMerger(plan, view.id());
    merger.add(combiner.split(view.id(), KeyGroups.SINGLE)[0]);
    return merger;
  }

  private BlockStore.ReleasableReader writeBlock(ByteBuffer bytes) {
    if (writesUntilFailure-- <= 0) {
      throw new UncheckedIOException(new IOException("the disk is full"));
    }
    blockCount++;
    return new BlockStore.ReleasableReader() {
      private boolean isReleased;

      @Override
      public ByteBuffer get() {
        assertThat(isReleased).as("the block is released").isFalse();
        readCount++;
        return bytes.duplicate();
      }

      @Override
      public void close() {
        assertThat(isReleased).as("the block is released twice").isFalse();
        isReleased = true;
        blockCount--;
      }
    };
  }
}
