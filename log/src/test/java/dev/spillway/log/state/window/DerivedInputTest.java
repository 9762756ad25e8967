package dev.spillway.log.state.window;

import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.batch.BatchExtent;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.ViewShape;
import dev.spillway.engine.plan.Window;
import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.result.PublishedWindows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The sequencer's part of views that read inner views. Their rows are checked in the simulator. */
class DerivedInputTest {
  private static final int VIEW_ID = 2;
  private static final int LEFT_ID = 3;
  private static final int RIGHT_ID = 4;
  private static final long START_MILLIS = 1_000_000;
  private static final Window SECOND = Window.tumble(1000);
  private static final Window SLIDING = new Window(Window.Kind.HOP, 5000, 1000, 0);

  private final SequencerFixture sequencer = new SequencerFixture();

  /** The latest chunk that each interval has committed. */
  private final Map<IntervalId, Long> chunkIds = new HashMap<>();

  @Test
  void joinWaitsForBothSidesAndReleasesTheirRows() {
    sequencer.setViews(createJoin(SECOND, Expression.Literal.TRUE));
    runSeconds(2, RIGHT_ID);

    assertThat(sequencer.getPublished(VIEW_ID)).isEmpty();
    assertThat(chunkIds.values()).hasSize(2).noneMatch(sequencer.state::isGarbage);

    runSeconds(1);
    assertThat(sequencer.getPublished(VIEW_ID))
        .map(PublishedWindows::acknowledgedCount)
        .containsExactly(1L, 1L, 1L);
    assertThat(listChunkIds(LEFT_ID, RIGHT_ID)).hasSize(6).allMatch(sequencer.state::isGarbage);
    assertThat(sequencer.state.getWindows().getSlices()).isEmpty();
  }

  @Test
  void eventTimeThatBeginsAtZeroKeepsItsFirstWindow() {
    ViewDefinition view =
        derive(Window.tumble(2000), createScan(LEFT_ID, SECOND, Expression.Literal.TRUE));
    var version = OutputVersion.forView(view, new ClusterSettings(2, 2, 60_000, 1 << 20));
    OutputProgress output = new OutputProgress(view.getOutputId(), view.name(), version, 0);
    DerivedInput input = output.findDerivedInput().orElseThrow();
    for (long startMillis = 0; startMillis < 5000; startMillis += 1000) {
      var summary = new WindowSummary(startMillis, 1000, 1, 0, 0, false, 0, Optional.empty());
      input.addWindows(LEFT_ID, summary, List.of());
    }

    input.readFinishedWindows(new RejectedEffects());

    assertThat(output.getNextWindowStart()).isZero();
    assertThat(output.getClockMillis(START_MILLIS)).isEqualTo(5000);
  }

  /** Windows without rows have no effects. */
  private static final class RejectedEffects implements DerivedInput.Effects {
    @Override
    public void addSlice(ViewDefinition view, long endMillis, List<InputChunk> chunks) {
      throw new AssertionError("unexpected slice");
    }

    @Override
    public long skipInput(OutputProgress output, long timeMillis, long recordCount) {
      throw new AssertionError("unexpected skip");
    }

    @Override
    public void releaseChunks(List<Command.CommitResult> chunks) {
      throw new AssertionError("unexpected release");
    }

    @Override
    public long restartInnerViews(ViewDefinition view) {
      throw new AssertionError("unexpected restart");
    }
  }

  @Test
  void droppedViewReleasesItsQueuedRows() {
    sequencer.setViews(createJoin(SLIDING, Expression.Literal.TRUE));
    runSeconds(2, RIGHT_ID);
    sequencer.setViews();

    assertThat(chunkIds.values()).isNotEmpty().allMatch(sequencer.state::isGarbage);
    assertThat(sequencer.state.getWindows().getStateLogs()).isEmpty();
  }

  @Test
  void longerWindowStartsWithItsFirstWholeInnerWindow() {
    sequencer.advanceTo(START_MILLIS + 1500);
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    Window day = new Window(Window.Kind.CUMULATE, 86_400_000, 20_000, 0);
    sequencer.setViews(
        derive(day, createScan(LEFT_ID, Window.tumble(10_000), Expression.Literal.TRUE)));
    sequencer.advanceTo(START_MILLIS + 10_000);
    runSeconds(10);

    assertThat(listWindows()).containsExactly("10 to 20: 1");
  }

  @Test
  void newAggregateOnOneSideRestartsBoth() {
    sequencer.setViews(createJoin(SLIDING, Expression.Literal.TRUE));
    runSeconds(2);
    sequencer.setViews(
        createJoin(SLIDING, new Expression.Literal(Expression.Literal.TRUE.type(), false)));
    runSeconds(2);

    assertThat(listWindows()).containsExactly("-4 to 1: 1", "-3 to 2: 1", "2 to 3: 1", "2 to 4: 1");
  }

  @Test
  void replacedInnerViewsFinishTheirWindowsAndAreRemoved() {
    sequencer.setViews(createJoin(SECOND, Expression.Literal.TRUE));
    runSeconds(1, RIGHT_ID);
    sequencer.setViews(createScan(VIEW_ID, SECOND, Expression.Literal.TRUE));
    runSeconds(1, RIGHT_ID);
    assertThat(listWindows()).isEmpty();

    runSeconds(1);
    assertThat(listWindows()).containsExactly("0 to 1: 1", "1 to 2: 1", "2 to 3: 1");
    assertThat(listChunkIds(LEFT_ID, RIGHT_ID)).hasSize(2);
    assertThat(sequencer.state.getWindows().findNextWindowStart(new OutputId.Rows(RIGHT_ID)))
        .isEmpty();
  }

  @Test
  void joinIsSkippedUntilBothSidesHaveRestarted() {
    sequencer.setViews(createJoin(SLIDING, Expression.Literal.TRUE));
    runSeconds(1);
    runSeconds(4, RIGHT_ID);
    skipChunks(listChunkIds(RIGHT_ID));
    runSeconds(2);

    assertThat(listWindows())
        .containsExactly(
            "-4 to 1: 1",
            "1 to 2: skipped",
            "1 to 3: skipped",
            "1 to 4: skipped",
            "1 to 5: skipped",
            "1 to 6: 1",
            "6 to 7: 1");
  }

  @Test
  void skippedInnerWindowSkipsTheLongerOne() {
    sequencer.setViews(
        derive(Window.tumble(4000), createScan(LEFT_ID, SECOND, Expression.Literal.TRUE)));
    loseSecondInput();
    runSeconds(6);

    assertThat(listWindows()).containsExactly("0 to 4: skipped", "4 to 8: 4");
    assertThat(listChunkIds(LEFT_ID)).allMatch(sequencer.state::isGarbage);
  }

  @Test
  void skippedInnerWindowRestartsTheLongOne() {
    sequencer.setViews(derive(SLIDING, createScan(LEFT_ID, SECOND, Expression.Literal.TRUE)));
    loseSecondInput();
    runSeconds(2);

    assertThat(listWindows())
        .containsExactly("-4 to 1: 1", "1 to 2: skipped", "2 to 3: 1", "2 to 4: 1");
  }

  @Test
  void newReaderWaitsForThePanesOfItsUpstreamViewAndSharesThem() {
    ViewDefinition upstream = startReader();
    runSeconds(2, LEFT_ID);
    assertThat(listWindows()).isEmpty();

    runSeconds(1);
    sequencer.setViews(upstream);
    assertThat(sequencer.state.getWindows().getStateLogs().getFirst().streamChunkIds())
        .isNotEmpty()
        .noneMatch(sequencer.state::isGarbage);
  }

  @Test
  void newReaderHasTheWindowStartsOfItsUpstreamView() {
    startReader();
    runSeconds(2);

    assertThat(listWindows()).containsExactly("-1 to 4: 1", "0 to 5: 1");
  }

  @Test
  void newReaderWithAnotherAggregateTakesNoState() {
    ViewDefinition upstream = startReader();
    sequencer.setViews(
        createScan(VIEW_ID, SLIDING, new Expression.Literal(Expression.Literal.TRUE.type(), false)),
        upstream);
    runSeconds(2);

    assertThat(listWindows()).containsExactly("3 to 4: 1", "3 to 5: 1");
  }

  @Test
  void newReaderStartsWithTheScheduledRestartOfItsUpstreamView() {
    Window window = new Window(Window.Kind.HOP, 20_000, 10_000, 0);
    Expression filter = new Expression.Literal(Expression.Literal.TRUE.type(), false);
    sequencer.setViews(createScan(LEFT_ID, window, Expression.Literal.TRUE));
    runSeconds(1);
    ViewDefinition upstream = createScan(LEFT_ID, window, filter);

    sequencer.setViews(
        createScan(VIEW_ID, window, filter)
            .withShape(new ViewShape.Aggregation(Optional.of(upstream.name()))),
        upstream);

    assertThat(sequencer.state.getWindows().findDefinitionStart(VIEW_ID))
        .contains(START_MILLIS + 10_000);
  }

  @Test
  void secondReplacementWithinAStepRestartsBothSidesOfANewJoin() {
    sequencer.setViews(
        derive(SLIDING.toInherited(), createScan(LEFT_ID, SLIDING, Expression.Literal.TRUE)));
    runSeconds(1);
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    ViewDefinition join = createJoin(SLIDING, Expression.Literal.TRUE);

    sequencer.setViews(join);
    sequencer.setViews(join.withIdentity(VIEW_ID, "corrected"));
    runSeconds(3);

    assertThat(listWindows()).endsWith("2 to 3: 1", "2 to 4: 1");
  }

  /** Adds a reader at second 3, whose last pane is not committed. Returns its upstream view. */
  private ViewDefinition startReader() {
    ViewDefinition upstream = createScan(LEFT_ID, SLIDING, Expression.Literal.TRUE);
    sequencer.setViews(upstream);
    runSeconds(2);
    runSeconds(1, LEFT_ID);
    sequencer.setViews(
        createScan(VIEW_ID, SLIDING, Expression.Literal.TRUE)
            .withShape(new ViewShape.Aggregation(Optional.of(upstream.name()))),
        upstream);
    return upstream;
  }

  private void loseSecondInput() {
    runSeconds(1);
    runSeconds(1, LEFT_ID);
    skipChunks(
        sequencer.state.getWindows().getSlices().stream()
            .flatMap(slice -> slice.listChunks().stream())
            .map(InputChunk::chunkId)
            .toList());
  }

  private void skipChunks(List<Long> lostIds) {
    sequencer.applyAsLeader(new Command.MarkUnavailable(lostIds));
    sequencer.applyAsLeader(new Command.SkipWindows(TABLE_ID));
  }

  private static ViewDefinition createScan(int id, Window window, Expression filter) {
    return new ViewDefinition(
        id,
        "v" + id,
        "",
        TABLE_ID,
        window,
        Optional.empty(),
        filter,
        List.of(),
        List.of(),
        Expression.Literal.TRUE,
        Optional.empty(),
        List.of());
  }

  private static ViewDefinition derive(Window window, ViewDefinition... inputs) {
    return createScan(VIEW_ID, window, Expression.Literal.TRUE)
        .withShape(new ViewShape.Derived(List.of(inputs), List.of(), Optional.empty()));
  }

  private static ViewDefinition createJoin(Window window, Expression rightFilter) {
    return derive(
        window.toInherited(),
        createScan(LEFT_ID, window, Expression.Literal.TRUE),
        createScan(RIGHT_ID, window, rightFilter));
  }

  private List<Long> listChunkIds(Integer... viewIds) {
    return chunkIds.entrySet().stream()
        .filter(entry -> Set.of(viewIds).contains(entry.getKey().outputId().definitionId()))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns the bounds of each published window in seconds, and the count in its receipt. */
  private List<String> listWindows() {
    List<String> windows = new ArrayList<>();
    for (PublishedWindows run : sequencer.getPublished(VIEW_ID)) {
      LongStream.range(0, run.windowCount())
          .map(index -> run.startMillis() + index * run.windowMillis())
          .mapToObj(
              stepMillis ->
                  "%d to %d: %s"
                      .formatted(
                          (run.getWindowStart(stepMillis) - START_MILLIS) / 1000,
                          (stepMillis + run.windowMillis() - START_MILLIS) / 1000,
                          run.skippedCount() > 0 ? "skipped" : run.acknowledgedCount()))
          .forEach(windows::add);
    }
    return windows;
  }

  /** Appends a record in each second, and commits all that closes, except in the stalled views. */
  private void runSeconds(int count, Integer... stalledIds) {
    for (int second = 0; second < count; second++) {
      sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
      sequencer.advanceTo(sequencer.timeMillis + 1000);
      while (findClosedInterval(Set.of(stalledIds)).isPresent()) {
        commitInterval(findClosedInterval(Set.of(stalledIds)).orElseThrow());
      }
    }
  }

  private Optional<PendingInterval> findClosedInterval(Set<Integer> stalledIds) {
    return sequencer.state.getWindows().listIncompleteIntervals().stream()
        .filter(interval -> interval.isClosed(sequencer.timeMillis))
        .filter(
            interval ->
                !(interval instanceof StepWindow step
                    && step.getLog().getFirstPaneStart() < step.endMillis()))
        .filter(interval -> !stalledIds.contains(interval.outputId().definitionId()))
        .findFirst();
  }

  /** Each view has one row. The count of a step is not checked, and is always 1 here. */
  private void commitInterval(PendingInterval interval) {
    boolean isView = interval.outputId() instanceof OutputId.Rows;
    long recordCount = interval.isRecordCountKnown() ? interval.getRecordCount() : 1;
    List<BatchExtent> batches = isView ? List.of(new BatchExtent(10, 1)) : List.of();
    long chunkId =
        sequencer.commitChunk(
            new ResultHeader(
                interval.getId(),
                0,
                0,
                true,
                batches.size(),
                recordCount,
                0,
                0,
                interval.getGeneration(),
                0,
                Optional.empty(),
                batches),
            0);
    assertThat(interval.isComplete()).as("%s is complete", interval.getId()).isTrue();
    if (isView) {
      chunkIds.put(interval.getId(), chunkId);
    }
  }
}
