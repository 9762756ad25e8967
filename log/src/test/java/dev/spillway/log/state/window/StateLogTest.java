package dev.spillway.log.state.window;

import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.VirtualGroupRange;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.plan.Window.Kind;
import dev.spillway.log.state.LostInput;
import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.membership.StatePlacement;
import dev.spillway.log.state.result.PublishedWindows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The sequencer's part of long windows. The simulator checks their rows. */
class StateLogTest {
  private static final int VIEW_ID = 2;
  private static final long START = 1_000_000;
  private static final long DAY_MILLIS = 86_400_000;
  private static final Expression NEVER = new Expression.Literal(DataType.BOOLEAN, false);
  private static final Window HOP = new Window(Kind.HOP, 3000, 1000, 0);
  private static final Window TODAY = new Window(Kind.CUMULATE, DAY_MILLIS, 1000, 0);

  private final SequencerFixture sequencer = new SequencerFixture();

  @ParameterizedTest
  @EnumSource
  void segmentCountIsLogarithmicAndAllAreDeletedWithTheView(Kind kind) {
    deploy(
        kind == Kind.UNBOUNDED
            ? Window.unbounded(1000)
            : new Window(kind, DAY_MILLIS, kind == Kind.TUMBLE ? DAY_MILLIS : 1000, 0));
    reportLoaded(1, sequencer.state.getKeyGroups(), 0, 1);

    int maxCount = 0;
    for (int second = 0; second < 300; second++) {
      runSecond();
      maxCount = Math.max(maxCount, getLog().getSegmentsAfter(0).size());
    }

    assertThat(maxCount).isLessThan(32);
    assertThat(getLog().getSegmentsAfter(0).stream().mapToLong(StateSegment::recordCount).sum())
        .isEqualTo(300);
    sequencer.setViews();
    assertThat(sequencer.state.getChunks().stream()).isEmpty();
  }

  @Test
  void updatingViewPublishesAnOutageAsOneWindowWithItsCounts() {
    deploy(Window.unbounded(1000));
    runSecond();
    runSecond();

    sequencer.advanceTo(sequencer.timeMillis + 7 * DAY_MILLIS);
    runSecond();

    assertThat(sequencer.getPublished(VIEW_ID))
        .extracting(
            PublishedWindows::windowCount,
            PublishedWindows::windowMillis,
            PublishedWindows::acknowledgedCount)
        .endsWith(tuple(1L, 7 * DAY_MILLIS, 2L), tuple(1L, 1000L, 1L));
  }

  @Test
  void eachLongStepOfASlidingWindowEndsAsOneSegment() {
    deploy(new Window(Kind.HOP, DAY_MILLIS, 20_000, 0));
    reportLoaded(1, sequencer.state.getKeyGroups(), 0, 1);
    for (int second = 0; second < 70; second++) {
      runSecond();
    }

    assertThat(getLog().getSegmentsAfter(0))
        .extracting(StateSegment::recordCount)
        .startsWith(20L, 20L, 20L, 1L);
  }

  @Test
  void stepsWithoutInputArePublishedWithRowsUntilTheWindowIsEmpty() {
    deploy(HOP);
    runSecond();
    sequencer.advanceTo(START + 6000);
    completeIntervals();

    assertThat(listBounds())
        .hasSize(6)
        .startsWith(List.of(-2000L, 1000L))
        .endsWith(List.of(3000L, 6000L));
    assertThat(sequencer.getPublished(VIEW_ID))
        .extracting(PublishedWindows::windowCount, PublishedWindows::getRowCount)
        .containsExactly(tuple(1L, 1L), tuple(1L, 1L), tuple(1L, 1L), tuple(3L, 0L));
    assertThat(getLog().getSegmentsAfter(0)).isEmpty();
  }

  @Test
  void viewOnATableWithInputStartsInsideItsFirstStep() {
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    deploy(new Window(Kind.TUMBLE, 100_000, 100_000, 0));
    sequencer.advanceTo(START + 1000);
    runSecond();
    sequencer.runFor(Duration.ofSeconds(198));
    completeIntervals();

    assertThat(listBounds()).containsExactly(List.of(1000L, 100_000L), List.of(100_000L, 200_000L));
  }

  @Test
  void shortTumbleWithAnOffsetWaitsForItsNextWindow() {
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    deploy(new Window(Kind.TUMBLE, 10_000, 10_000, 3000));
    sequencer.runFor(Duration.ofSeconds(13));

    assertThat(listBounds()).containsExactly(List.of(3000L, 13_000L));
  }

  @Test
  void onlyAReplacementOfTheAggregateRestartsTheState() {
    deploy(TODAY);
    runSecond();
    sequencer.setViews(createView(TODAY, Expression.Literal.TRUE, NEVER));
    runSecond();
    sequencer.setViews(createView(TODAY, NEVER, NEVER));
    runSecond();
    runSecond();

    assertThat(listBounds())
        .containsExactly(
            List.of(-START, 1000L),
            List.of(-START, 2000L),
            List.of(2000L, 3000L),
            List.of(2000L, 4000L));
  }

  @Test
  void revertedReplacementDoesNotContinueStateThatWasDeleted() {
    deploy(TODAY);
    runSecond();
    deploy(HOP);
    deploy(TODAY);
    runSecond();

    assertThat(listBounds()).endsWith(List.of(1000L, 2000L));
  }

  @Test
  void windowsEndBeforeALostHistoryAndBeginAgainAfterIt() {
    deploy(HOP);
    runSecond();
    sequencer.advanceTo(START + 1399);
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    sequencer.state.continueAsNewCluster(2, sequencer.timeMillis);
    sequencer.advanceTo(START + 2500);
    sequencer.advanceTo(START + 6000);
    completeIntervals();

    assertThat(listBounds())
        .containsExactly(
            List.of(-2000L, 1000L),
            List.of(-1000L, 1400L),
            List.of(2500L, 3000L),
            List.of(2500L, 4000L),
            List.of(2500L, 5000L),
            List.of(3000L, 6000L));
    assertThat(listIncompleteFlags()).containsExactly(false, true, false, false, false, false);
  }

  @Test
  void updatingViewKeepsItsStateAcrossALostHistory() {
    deploy(Window.unbounded(1000));
    runSecond();
    sequencer.advanceTo(START + 1399);
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    sequencer.state.continueAsNewCluster(2, sequencer.timeMillis);
    sequencer.advanceTo(START + 2500);
    sequencer.advanceTo(START + 4000);
    completeIntervals();

    assertThat(listBounds())
        .containsExactly(
            List.of(-START, 1000L),
            List.of(-START, 1400L),
            List.of(-START, 3000L),
            List.of(-START, 4000L));
    assertThat(getLog().getSegmentsAfter(0).stream().mapToLong(StateSegment::recordCount).sum())
        .isEqualTo(2);
    assertThat(listIncompleteFlags()).containsExactly(false, true, true, true);
  }

  @Test
  void skippedPaneSkipsItsStepAndRestartsTheLaterWindows() {
    deploy(TODAY);
    runSecond();
    sequencer.append(ProducerKey.ANONYMOUS, 5, 0);
    Slice slice = List.copyOf(sequencer.state.getWindows().getSlices()).getLast();
    sequencer.advanceTo(START + 2000);
    skip(slice.listChunks().getFirst().chunkId());
    runSecond();

    assertThat(listBounds())
        .containsExactly(List.of(-START, 1000L), List.of(1000L, 2000L), List.of(2000L, 3000L));
    assertThat(sequencer.getPublished(VIEW_ID))
        .extracting(PublishedWindows::skippedCount)
        .containsExactly(0L, 5L, 0L);
  }

  @Test
  void lostSegmentRefusesInputOnlyOnceAStepWaitsForItAndCanBeSkipped() {
    deploy(TODAY);
    runSecond();
    long lostChunkId = getLog().streamChunkIds().findFirst().orElseThrow();
    runSecond();
    sequencer.applyAsLeader(new Command.MarkUnavailable(List.of(lostChunkId)));
    LostInput lostInput = new LostInput(sequencer.state);
    sequencer.advanceTo(START + 3000);
    assertThat(lostInput.findRefusal(SequencerFixture.TABLE)).isEmpty();
    sequencer.advanceTo(START + 6000);
    assertThat(lostInput.findRefusal(SequencerFixture.TABLE)).isPresent();

    skip(lostChunkId);
    completeIntervals();

    assertThat(lostInput.findRefusal(SequencerFixture.TABLE)).isEmpty();
    assertThat(listBounds()).contains(List.of(1000L, 3000L)).endsWith(List.of(1000L, 6000L));
    assertThat(sequencer.state.getChunks().contains(lostChunkId)).isFalse();
  }

  @Test
  void lostSegmentOfAnOpenStepCanBeSkippedAtOnce() {
    deploy(new Window(Kind.TUMBLE, 100_000, 100_000, 0));
    runSecond();
    long lostChunkId = getLog().streamChunkIds().findFirst().orElseThrow();
    runSecond();
    sequencer.applyAsLeader(new Command.MarkUnavailable(List.of(lostChunkId)));
    LostInput lostInput = new LostInput(sequencer.state);
    assertThat(lostInput.findRefusal(SequencerFixture.TABLE)).isEmpty();
    assertThat(lostInput.listDamagedWindows())
        .containsExactly(new LostInput.DamagedWindow(TABLE_ID, "long", START, START + 1000, 1));

    skip(lostChunkId);

    assertThat(sequencer.state.getChunks().contains(lostChunkId)).isFalse();
    assertThat(lostInput.listDamagedWindows()).isEmpty();
    sequencer.runFor(Duration.ofSeconds(100));
    completeIntervals();
    assertThat(listBounds()).containsExactly(List.of(1000L, 100_000L));
  }

  /** The dead letters of that second still retain the slice, as a view that waits would. */
  @Test
  void snapshotDoesNotGiveASkippedPaneItsSliceAgain() {
    deploy(new Window(Kind.TUMBLE, 100_000, 100_000, 0));
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    sequencer.advanceTo(START + 1000);
    complete(getLog().findLatestWindow().orElseThrow().getPanes().getFirst());

    skip(getLog().streamChunkIds().findFirst().orElseThrow());

    assertThat(sequencer.state.getWindows().getSlices()).hasSize(1);
    SequencerState restored = SequencerState.decodeSnapshot(sequencer.state.encodeSnapshot());
    assertThat(restored.getWindows().listIncompleteIntervals())
        .map(PendingInterval::getId)
        .containsExactlyElementsOf(
            sequencer.state.getWindows().listIncompleteIntervals().stream()
                .map(PendingInterval::getId)
                .toList());
  }

  @Test
  void rowsThatAssumeOtherDeadLettersThanTheClosingPaneAreDiscarded() {
    deploy(HOP);
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    sequencer.advanceTo(START + 1000);
    StepWindow step = getLog().findLatestWindow().orElseThrow();
    sequencer.commitChunk(new ResultHeader(step.getId(), 0, 0, true, 1, 1, 1, 77, 0), 0);
    assertThat(step.isComplete()).isFalse();

    complete(step.findClosingPane().orElseThrow());

    assertThat(step.getGeneration()).isEqualTo(1);
    assertThat(sequencer.getPublished(VIEW_ID)).isEmpty();
  }

  @Test
  void keyGroupsChangeOnlyWhenAllAssignedNodesHaveLoadedThem() {
    deploy(TODAY);
    KeyGroups before = sequencer.state.getKeyGroups();
    reportLoaded(1, before, 0, 1);
    for (int incarnation = 2; incarnation <= 3; incarnation++) {
      sequencer.changeNode();
      sequencer.applyAsLeader(new Command.SetRampStep(incarnation, Member.WARM_STEP));
    }
    KeyGroups after = sequencer.state.getKeyGroups();
    assertThat(after.count()).isEqualTo(3);
    reportLoaded(2, after, 0, 1, 2);
    reportLoaded(3, after, 0, 1, 2);
    assertThat(getLog().getHolders().getPlacement().keyGroups()).isEqualTo(before);
    assertThat(getLog().getHolders().getPlacement().holdersByGroup().getFirst()).containsExactly(1);

    reportLoaded(1, after, 0, 1, 2);

    StatePlacement placement = getLog().getHolders().getPlacement();
    assertThat(placement.keyGroups()).isEqualTo(after);
    assertThat(placement.holdersByGroup()).allMatch(holders -> holders.size() == 2);
    assertThat(placement.holdersByGroup())
        .extracting(List::getFirst)
        .containsExactlyInAnyOrder(1, 2, 3);
  }

  private void deploy(Window window) {
    sequencer.setViews(createView(window, Expression.Literal.TRUE, Expression.Literal.TRUE));
  }

  private static ViewDefinition createView(Window window, Expression filter, Expression having) {
    return new ViewDefinition(
        VIEW_ID,
        "long",
        "",
        TABLE_ID,
        window,
        Optional.empty(),
        filter,
        List.of(),
        List.of(),
        having,
        Optional.empty(),
        List.of());
  }

  private List<Boolean> listIncompleteFlags() {
    return sequencer.getPublished(VIEW_ID).stream()
        .flatMap(
            run ->
                LongStream.range(0, run.windowCount())
                    .mapToObj(
                        index -> run.isIncomplete(run.startMillis() + index * run.windowMillis())))
        .toList();
  }

  private StateLog getLog() {
    return sequencer.state.getWindows().findStateLog(VIEW_ID).orElseThrow();
  }

  private void reportLoaded(int incarnation, KeyGroups keyGroups, int... groups) {
    List<VirtualGroupRange> ranges = IntStream.of(groups).mapToObj(keyGroups::getRange).toList();
    sequencer.applyAsLeader(new Command.ReportLoadedState(incarnation, VIEW_ID, ranges));
  }

  private void skip(long chunkId) {
    sequencer.applyAsLeader(new Command.MarkUnavailable(List.of(chunkId)));
    sequencer.applyAsLeader(new Command.SkipWindows(TABLE_ID));
  }

  /** Appends a record, lets a second pass, and commits all that has closed. */
  private void runSecond() {
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    sequencer.advanceTo(sequencer.timeMillis + 1000);
    completeIntervals();
  }

  private void completeIntervals() {
    List<PendingInterval> intervals =
        new ArrayList<>(sequencer.state.getWindows().listIncompleteIntervals());
    getLog().findCompaction().ifPresent(intervals::add);
    intervals.stream()
        .filter(interval -> interval.endMillis() <= sequencer.timeMillis)
        .forEach(this::complete);
  }

  private void complete(PendingInterval interval) {
    int rowCount = interval instanceof DeadLetterWindow ? 0 : 1;
    sequencer.commitChunk(
        new ResultHeader(
            interval.getId(),
            0,
            0,
            true,
            rowCount,
            interval.getRecordCount(),
            0,
            0,
            interval.getGeneration()),
        0);
  }

  /** Returns the start and the end of each published window, in times since {@link #START}. */
  private List<List<Long>> listBounds() {
    return sequencer.getPublished(VIEW_ID).stream()
        .flatMap(
            entry ->
                LongStream.range(0, entry.windowCount())
                    .map(index -> entry.startMillis() + index * entry.windowMillis())
                    .mapToObj(
                        step ->
                            List.of(
                                entry.getWindowStart(step) - START,
                                step + entry.windowMillis() - START)))
        .toList();
  }
}
