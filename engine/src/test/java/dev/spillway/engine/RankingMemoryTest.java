package dev.spillway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.spill.BlockStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sort keys and heaps of a top-k can be far larger than its groups. */
class RankingMemoryTest {
  private static final int GROUP_COUNT = 1_000;
  private static final int LIMIT = 900;
  private static final int KEY_BYTES = 100_000;
  private static final int BLOCK_BYTES = 256 << 10;

  /** With LPAD the keys differ only at their end, and with RPAD at their start. */
  @ParameterizedTest
  @CsvSource({"LPAD, true", "LPAD, false", "RPAD, true", "RPAD, false"})
  void ranksByTheWholeKey(ScalarFunction padding, boolean isDescending) {
    TablePlan plan = createPlan(padding, isDescending);

    List<String> rows = new Pipeline(plan, createEvents().toArray(String[]::new)).getRows(1);

    assertThat(rows)
        .isEqualTo(
            IntStream.range(0, LIMIT)
                .mapToObj(
                    index ->
                        "{'k0':'%04d','a0':1,'rank':%d}"
                            .formatted(isDescending ? GROUP_COUNT - 1 - index : index, index + 1))
                .toList());
  }

  @Test
  void retainsFewKeysWhileItRanks() {
    WindowMerger merger = mergeEvents(createPlan(ScalarFunction.RPAD, true), createEvents());

    assertThat(measureRankingBytes(merger)).isLessThan((long) LIMIT * KEY_BYTES / 2);
  }

  @Test
  void countsTheRankingOfAPartitionPerGroup() {
    ViewBuilder view = new ViewBuilder(List.of(Plans.ID), Plans.COUNT_ALL).setTopK(1, 0);
    List<String> events = IntStream.range(0, 250_000).mapToObj("{'id':%d}"::formatted).toList();
    WindowMerger merger = mergeEvents(Plans.createPlan(view), events);
    long countedBytes = merger.getMemoryBytes();

    assertThat(measureRankingBytes(merger)).isLessThan(countedBytes);
  }

  private static WindowMerger mergeEvents(TablePlan plan, List<String> events) {
    Combiner combiner = new Combiner(plan);
    combiner.add(
        new TaskExecutor(plan, Pipeline.UDFS).execute(List.of(Pipeline.createRange(0, 0, events))));
    WindowMerger merger = new WindowMerger(plan, 1);
    merger.add(combiner.split(1, KeyGroups.SINGLE)[0]);
    return merger;
  }

  /** Spills all groups as one range, and returns the memory of that range and its ranking. */
  private static long measureRankingBytes(WindowMerger merger) {
    merger.spillState(new BlockStore(BLOCK_BYTES, block -> block::duplicate));
    long initialBytes = PausedResultTest.measureUsedHeap();
    List<Long> usedBytes = new ArrayList<>();
    merger.rankRuns(
        0,
        1000,
        new BlockStore(
            BLOCK_BYTES,
            _ -> {
              if (usedBytes.isEmpty()) {
                usedBytes.add(PausedResultTest.measureUsedHeap() - initialBytes);
              }
              return () -> ByteBuffer.allocate(0);
            }));
    return usedBytes.getFirst();
  }

  private static TablePlan createPlan(ScalarFunction padding, boolean isDescending) {
    ViewBuilder view = new ViewBuilder(List.of(Plans.NAME), Plans.COUNT_ALL);
    var paddedName =
        Plans.createCall(
            DataType.STRING,
            padding,
            view.getKey(0),
            Plans.createLiteral(KEY_BYTES),
            Plans.createLiteral("x"));
    return Plans.createPlan(view.setTopK(new SortKey(paddedName, isDescending, true), LIMIT));
  }

  private static List<String> createEvents() {
    List<String> events =
        new ArrayList<>(
            IntStream.range(0, GROUP_COUNT).mapToObj("{'name':'%04d'}"::formatted).toList());
    Collections.shuffle(events, new Random(1));
    return events;
  }
}
