package dev.spillway.engine;

import static dev.spillway.engine.Plans.COUNT_ALL;
import static dev.spillway.engine.Plans.ID;
import static dev.spillway.engine.Plans.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.running.RunningState;
import dev.spillway.engine.spill.BlockStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The costs and the life cycle of the state. The SQL module compares its rows with two models. */
class RunningStateTest {
  private static final long STEP_MILLIS = 1000;

  private final AtomicInteger readCount = new AtomicInteger();
  private final BlockStore store =
      new BlockStore(
          4096,
          bytes ->
              () -> {
                readCount.incrementAndGet();
                return bytes.duplicate();
              });

  private TablePlan plan = Plans.createPlan();
  private long passedGroupCount;

  @Test
  void stepPassesOnOnlyTheGroupsThatPassHaving() {
    RunningState state = createState(countAbove(2), Window.Kind.HOP, 100);
    addStep(state, IntStream.range(0, 20_000));
    addStep(state, IntStream.of(7, 7, 8));

    assertThat(finishStep(state, IntStream.of(8)))
        .containsExactly("{'k0':7,'a0':3}", "{'k0':8,'a0':3}");
    assertThat(passedGroupCount).isEqualTo(2);
    assertThat(finishStep(state, IntStream.of(9))).containsExactly("{'k0':7,'a0':3}");
  }

  @Test
  void stepPassesOnFewCandidatesAlthoughAllCountsTie() {
    RunningState state =
        createState(new ViewBuilder(List.of(ID), COUNT_ALL).setTopK(2), Window.Kind.HOP, 100);
    addStep(state, IntStream.range(0, 20_000));

    assertThat(finishStep(state, IntStream.of(900)))
        .containsExactly("{'k0':900,'a0':2,'rank':1}", "{'k0':0,'a0':1,'rank':2}");
    assertThat(passedGroupCount).isLessThan(30);
  }

  @Test
  void replacementKeepsTheAggregates() {
    RunningState state = createState(countAbove(5), Window.Kind.CUMULATE, 100);
    addStep(state, IntStream.of(1, 1, 2));
    assertThat(finishStep(state, IntStream.of(3))).isEmpty();

    state.replaceView(planView(countAbove(1), Window.Kind.CUMULATE, 100));

    assertThat(finishStep(state, IntStream.of(3))).containsExactly("{'k0':1,'a0':2}");
    assertThatThrownBy(() -> state.replaceView(planView(countAbove(1), Window.Kind.HOP, 100)))
        .hasMessageContaining("another aggregate");
  }

  @Test
  void memoryFollowsTheLiveGroups() {
    ViewBuilder view =
        new ViewBuilder(List.of(NAME), Plans.createAggregate(AggregateFunction.MAX, ID));
    RunningState state = createState(view.setTopK(1), Window.Kind.HOP, 4);
    List<Long> sizes = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      int firstKey = 1000 * (step + 100);
      addStep(state, IntStream.range(firstKey, firstKey + (step == 100 ? 50_000 : 1000)));
      sizes.add(state.getMemoryBytes());
    }

    assertThat(state.getGroupCount()).isEqualTo(3000);
    assertThat(sizes.get(99)).isLessThan(2 * sizes.get(10));
    assertThat(sizes.get(100)).isGreaterThan(4 * sizes.get(99));
    assertThat(sizes.get(199)).isLessThan(2 * sizes.get(99));
  }

  @Test
  void hopSpillsItsStepsAndReadsFewOfThemPerSlide() {
    var maximum = Plans.createAggregate(AggregateFunction.MAX, ID);
    RunningState state = createState(new ViewBuilder(List.of(), maximum), Window.Kind.HOP, 20_000);
    ByteBuffer pane = createPane(IntStream.of(5));
    for (int step = 0; step < 30_000; step++) {
      state.addRows(pane);
      state.replayTo(state.getEndMillis() + STEP_MILLIS);
    }
    long memoryBytes = state.getMemoryBytes();

    state.spillState(store, state.getMemoryBytes() / 4);
    addStep(state, IntStream.of(6));

    assertThat(state.getMemoryBytes()).isLessThan(memoryBytes / 4);
    assertThat(finishStep(state, IntStream.empty())).containsExactly("{'a0':6}");
    assertThat(readCount).hasValueLessThan(3);
  }

  @ParameterizedTest
  @CsvSource({"HOP, false", "HOP, true", "CUMULATE, false", "CUMULATE, true"})
  void stepReadsOnlyTheColdGroupsThatItChanges(Window.Kind kind, boolean isTopK) {
    RunningState state = createState(isTopK ? countAbove(0).setTopK(1) : countAbove(1), kind, 100);
    addStep(state, IntStream.range(0, 100_000));
    long memoryBytes = state.getMemoryBytes();
    state.spillState(store, memoryBytes * 2 / 3);
    assertThat(state.getMemoryBytes()).isLessThanOrEqualTo(memoryBytes / 3);
    readCount.set(0);

    for (int key = 50_000; key > 49_900; key--) {
      assertThat(finishStep(state, IntStream.of(key)))
          .singleElement(STRING)
          .startsWith("{'k0':" + key + ",'a0':2");
    }
    assertThat(readCount).hasValueBetween(50, 200);
    readCount.set(0);
    finishStep(state, IntStream.range(-1000, 0));
    assertThat(readCount).as("the reads for new keys").hasValueLessThan(50);
  }

  @ParameterizedTest
  @EnumSource(names = {"HOP", "CUMULATE"})
  void replacementFindsTheColdGroupsThatNowPass(Window.Kind kind) {
    RunningState state = createState(countAbove(5), kind, 100);
    addStep(state, IntStream.concat(IntStream.range(0, 50_000), IntStream.range(0, 100)));
    state.spillState(store, state.getMemoryBytes() / 2);

    state.replaceView(planView(countAbove(1), kind, 100));

    assertThat(finishStep(state, IntStream.empty())).hasSize(100);
    addStep(state, IntStream.of(-1));
    assertThat(finishStep(state, IntStream.of(-1))).hasSize(101);
  }

  @ParameterizedTest
  @EnumSource(names = {"HOP", "CUMULATE"})
  void evictedShardIsMergedAgainOnlyIfItChanges(Window.Kind kind) {
    RunningState state = createState(countAbove(1), kind, 100);
    addStep(state, IntStream.of(7));
    addStep(state, IntStream.range(0, 60_000));
    state.spillState(store, state.getMemoryBytes());
    assertThat(state.isSpilled()).isTrue();
    assertThat(finishStep(state, IntStream.empty())).containsExactly("{'k0':7,'a0':2}");
    addStep(state, IntStream.empty());
    readCount.set(0);

    assertThat(finishStep(state, IntStream.empty())).containsExactly("{'k0':7,'a0':2}");
    assertThat(readCount).hasValue(0);
    assertThat(finishStep(state, IntStream.of(8))).hasSize(2);

    state.loadSpilledState(Long.MAX_VALUE / 2);
    assertThat(state.isSpilled()).isFalse();
    assertThat(finishStep(state, IntStream.empty())).containsExactly("{'k0':7,'a0':2}");
  }

  @ParameterizedTest
  @EnumSource(names = {"HOP", "CUMULATE"})
  void failedSpillLosesNothing(Window.Kind kind) {
    RunningState state = createState(countAbove(2), kind, 100);
    addStep(state, IntStream.range(0, 30_000));
    addStep(state, IntStream.range(0, 30_000));
    AtomicInteger writeCount = new AtomicInteger();
    BlockStore failingStore =
        new BlockStore(
            4096,
            bytes -> {
              if (writeCount.incrementAndGet() % 23 == 0) {
                throw new IllegalStateException("the disk is full");
              }
              return bytes::duplicate;
            });

    for (int count = 0; count < 5; count++) {
      assertThatThrownBy(() -> state.spillState(failingStore, state.getMemoryBytes()))
          .hasMessage("the disk is full");
    }

    assertThat(finishStep(state, IntStream.range(0, 30_000)))
        .hasSize(30_000)
        .allMatch(row -> row.endsWith("'a0':3}"));
  }

  private static ViewBuilder countAbove(long count) {
    Expression actualCount = new Expression.AggregateReference(DataType.BIGINT, 0);
    return new ViewBuilder(List.of(ID), COUNT_ALL)
        .setHaving(
            Plans.createCall(
                DataType.BOOLEAN,
                ScalarFunction.GREATER_THAN,
                actualCount,
                Plans.createLiteral(count)));
  }

  private ViewDefinition planView(ViewBuilder view, Window.Kind kind, int stepCount) {
    plan =
        Plans.createPlan(view.setWindow(new Window(kind, stepCount * STEP_MILLIS, STEP_MILLIS, 0)));
    return plan.views().getFirst();
  }

  private RunningState createState(ViewBuilder view, Window.Kind kind, int stepCount) {
    RunningState state =
        new RunningState(planView(view, kind, stepCount), KeyGroups.SINGLE, 0, Long.MIN_VALUE);
    state.advanceTo(Pipeline.WINDOW_START);
    return state;
  }

  private ByteBuffer createPane(IntStream keys) {
    List<String> events =
        keys.mapToObj(key -> "{'id':" + key + ",'name':'name of " + key + "'}").toList();
    Combiner combiner = new Combiner(plan);
    if (!events.isEmpty()) {
      combiner.add(
          new TaskExecutor(plan, Pipeline.UDFS)
              .execute(List.of(Pipeline.createRange(0, 0, events))));
    }
    return combiner.split(1, KeyGroups.SINGLE)[0];
  }

  private void addStep(RunningState state, IntStream keys) {
    state.addRows(createPane(keys));
    state.advanceTo(state.getEndMillis() + STEP_MILLIS);
  }

  /** Returns the rows with single quotes for double quotes, and sets {@link #passedGroupCount}. */
  private List<String> finishStep(RunningState state, IntStream uncommittedKeys) {
    WindowMerger input = new WindowMerger(plan, 1);
    input.add(createPane(uncommittedKeys));
    WindowMerger result =
        new WindowMerger(1, Optional.of(plan.views().getFirst().withFinishedAggregates()));
    long endMillis = state.getEndMillis() + STEP_MILLIS;
    state.finishStep(input, endMillis, result::add);
    passedGroupCount = result.getKeyCount();
    List<String> rows = new ArrayList<>();
    ByteBuffer batches =
        result.finish(state.getWindowStart(endMillis), endMillis).encodeAll().batches();
    MemoryRecords.readableRecords(batches)
        .records()
        .forEach(row -> rows.add(Utils.utf8(row.value()).replace('"', '\'')));
    return rows;
  }
}
