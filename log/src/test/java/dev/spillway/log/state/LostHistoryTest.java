package dev.spillway.log.state;

import static dev.spillway.log.state.SequencerFixture.createView;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.result.OffsetGap;
import dev.spillway.log.state.result.ResultStream;
import dev.spillway.log.state.time.LostHistory;
import dev.spillway.transport.Address;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The sequencer's state after a restore or a forced recovery. */
class LostHistoryTest {
  private static final int VIEW_ID = 5;
  private static final long DAY_MILLIS = 86_400_000;

  private final SequencerFixture fixture = new SequencerFixture(createView(VIEW_ID, 1000));

  @Test
  void everyStreamAndTableContinuesAboveTheGap() {
    fixture.publishWindow(VIEW_ID, 10);
    // With input, the open window is not published before its result commits.
    fixture.append(ProducerKey.ANONYMOUS, 1, 0);

    resumeAfter(DAY_MILLIS);
    long tableOffset = fixture.append(ProducerKey.ANONYMOUS, 1, 0).baseOffset();

    long minOffset = getLostHistory().minOffset();
    assertThat(minOffset).isGreaterThan(DAY_MILLIS / 1000 * 10_000_000);
    assertThat(tableOffset).isEqualTo(minOffset);
    assertThat(fixture.state.getResults().getStreams())
        .allMatch(stream -> stream.getEndOffset(0) == minOffset);
    OffsetGap gap = getStream(VIEW_ID).getGaps().getFirst();
    assertThat(List.of(10L, 11L, minOffset - 1, minOffset))
        .map(offset -> gap.isLost(0, offset))
        .containsExactly(false, true, true, false);
    assertThat(getStream(VIEW_ID).countOffsets(0, 4, minOffset)).isEqualTo(6);
  }

  @Test
  void lostWindowsGetNoReceiptsButUnpublishedInputDoes() {
    long startMillis = fixture.timeMillis;
    fixture.advanceTo(startMillis + 299);
    fixture.append(ProducerKey.ANONYMOUS, 7, 0);

    resumeAfter(DAY_MILLIS + 201);
    fixture.advanceTo(fixture.timeMillis + 2500);
    fixture.commitResult(VIEW_ID, startMillis, 3, 7);

    assertThat(listWindows(VIEW_ID, startMillis))
        .containsExactly(
            List.of(0L, 300L, 7L),
            List.of(DAY_MILLIS + 500, DAY_MILLIS + 1000, 0L),
            List.of(DAY_MILLIS + 1000, DAY_MILLIS + 3000, 0L));
  }

  @Test
  void aWindowThatSpansTheLostTimeIsPublishedInTwoParts() {
    long startMillis = fixture.timeMillis;
    fixture.setViews(createView(6, 10_000));
    fixture.advanceTo(startMillis + 2499);
    fixture.append(ProducerKey.ANONYMOUS, 7, 0);

    resumeAfter(7001);
    fixture.append(ProducerKey.ANONYMOUS, 2, 0);
    fixture.advanceTo(startMillis + 10_000);
    var pane =
        new IntervalId.Pane(SequencerFixture.getWindowId(6, startMillis), startMillis + 3000);
    fixture.commitChunk(new ResultHeader(pane, 0, 0, true, 1, 7, 0, 0, 0), 0);
    fixture.commitResult(6, startMillis, 1, 7);
    fixture.commitResult(6, startMillis + 9500, 1, 2);

    assertThat(listWindows(6, startMillis))
        .containsExactly(List.of(0L, 2500L, 7L), List.of(9500L, 10_000L, 2L));
  }

  @Test
  void inputAfterARestoreWithClocksThatAreBehindGetsItsOwnWindow() {
    long startMillis = fixture.timeMillis;
    fixture.advanceTo(startMillis + 99);
    fixture.append(ProducerKey.ANONYMOUS, 7, 0);

    resumeAfter(0);
    long arrivalMillis = fixture.append(ProducerKey.ANONYMOUS, 2, 0).arrivalMillis();
    fixture.advanceTo(startMillis + 2000);
    fixture.commitResult(VIEW_ID, startMillis, 1, 7);
    fixture.commitResult(VIEW_ID, startMillis + 1000, 1, 2);

    assertThat(arrivalMillis).isEqualTo(startMillis + 1000);
    assertThat(listWindows(VIEW_ID, startMillis))
        .containsExactly(List.of(0L, 100L, 7L), List.of(1000L, 2000L, 2L));
  }

  @Test
  void aViewCreatedAfterTheRestoreStartsNoWindowInTheLostTime() {
    long startMillis = fixture.timeMillis;
    resumeAfter(14_000);

    fixture.setViews(createView(6, 10_000));
    fixture.advanceTo(startMillis + 20_000);

    assertThat(listWindows(6, startMillis)).containsExactly(List.of(14_000L, 20_000L, 0L));
  }

  @Test
  void resultsDoNotAgeBetweenTheBackupAndTheRestore() {
    long retentionMillis = DAY_MILLIS / 24;
    fixture.applyAsLeader(
        new Command.SetRetention(Optional.of(retentionMillis), Optional.of(1L << 30)));
    long chunkId = fixture.publishWindow(VIEW_ID, 1);

    resumeAfter(30 * DAY_MILLIS);
    long expiryMillis = fixture.timeMillis + retentionMillis;
    while (fixture.timeMillis < expiryMillis) {
      fixture.advanceTo(fixture.timeMillis + 10_000);
    }

    assertThat(fixture.state.isGarbage(chunkId)).isFalse();
    fixture.advanceTo(expiryMillis + 1);
    assertThat(fixture.state.isGarbage(chunkId)).isTrue();
  }

  @Test
  void aViewCreatedAfterTheRestoreRefusesThePositionsOfALostViewOfItsName() {
    resumeAfter(DAY_MILLIS);

    fixture.setViews(createView(VIEW_ID, 1000), createView(6, 1000));

    assertThat(getStream(6).getGaps()).singleElement().matches(gap -> gap.isLost(0, 20));
    assertThat(getStream(6).getStartOffset(0)).isZero();
  }

  @Test
  void theSuccessorOfADroppedViewKnowsItsLostOffsets() {
    fixture.publishWindow(VIEW_ID, 10);
    resumeAfter(DAY_MILLIS);

    for (int successorId : List.of(6, 7)) {
      fixture.setViews();
      fixture.setViews(createViewWithSameName(successorId));

      assertThat(List.of(9L, 10L, 11L, getLostHistory().minOffset()))
          .map(offset -> fixture.state.getWindows().isLostInDroppedView(successorId, 0, offset))
          .containsExactly(false, false, true, false);
    }
  }

  @Test
  void aSecondRestoreOfABackupSkipsTheOffsetsOfTheFirst() {
    long backupMillis = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
    LostHistory first =
        LostHistory.NONE.withInterval(
            new LostHistory.Interval(backupMillis - DAY_MILLIS, backupMillis + 1000),
            10,
            backupMillis + 1000);

    LostHistory second =
        LostHistory.NONE.withInterval(
            new LostHistory.Interval(backupMillis, backupMillis + 61_000),
            500,
            backupMillis + 61_000);

    assertThat(second.minOffset() - first.minOffset()).isEqualTo(60 * 10_000_000L);
    assertThat(second.minOffset()).isLessThan(1L << 53);
  }

  @Test
  void aRestoreSpreadsTheChunksOverTheNewNodesAndReusesNoId() {
    for (int index = 0; index < 10; index++) {
      fixture.publishWindow(VIEW_ID, 1);
    }
    fixture.applyAsLeader(new Command.StartBackup(1));
    Map<Integer, Address> seeds =
        IntStream.range(0, 5)
            .boxed()
            .collect(Collectors.toMap(id -> id, id -> new Address("localhost", 7000 + id)));

    fixture.state.startRestoredCluster(77, seeds, fixture.timeMillis);

    assertThat(fixture.state.getClusterId()).isEqualTo(77);
    assertThat(fixture.state.getMembership().getMembers()).hasSize(5).noneMatch(Member::isLive);
    assertThat(fixture.state.getNodes().getLastIncarnation()).isGreaterThan(10_000);
    assertThat(fixture.state.getChunks().getHolds().findExpiryMillis(1)).isEmpty();
    Map<Integer, Long> countsByNodeId =
        fixture.state.getChunks().stream()
            .flatMap(chunk -> chunk.replicas().stream())
            .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
    assertThat(countsByNodeId).containsOnlyKeys(seeds.keySet());
    assertThat(countsByNodeId.values())
        .containsOnly(3 * fixture.state.getChunks().stream().count() / 5);
  }

  @Test
  void nothingCanBeSkippedWhileRestoredSeedsHaveNotStarted() {
    fixture.append(ProducerKey.ANONYMOUS, 7, 0);
    fixture.state.startRestoredCluster(
        77, Map.of(0, new Address("localhost", 1)), fixture.timeMillis);
    fixture.advanceTo(fixture.timeMillis + 5000);
    LostInput lostInput = new LostInput(fixture.state);

    fixture.applyAsLeader(new Command.SkipWindows(SequencerFixture.TABLE_ID));

    assertThat(fixture.getPublished(VIEW_ID)).isEmpty();
    assertThat(lostInput.listDamagedWindows()).isEmpty();
    assertThat(lostInput.findRefusal(SequencerFixture.TABLE).orElseThrow().reason())
        .contains("nodes [0], which have not started")
        .doesNotContain("skip");
  }

  private static ViewDefinition createViewWithSameName(int viewId) {
    return createView(viewId, "view" + VIEW_ID, SequencerFixture.TABLE_ID, 1000);
  }

  private void resumeAfter(long lostMillis) {
    fixture.state.continueAsNewCluster(2, fixture.timeMillis);
    fixture.advanceTo(fixture.timeMillis + lostMillis);
  }

  /** Returns the start, the end and the record count of each entry, in times since the origin. */
  private List<List<Long>> listWindows(int viewId, long originMillis) {
    return fixture.getPublished(viewId).stream()
        .map(
            entry ->
                List.of(
                    entry.startMillis() - originMillis,
                    entry.getEndMillis() - originMillis,
                    entry.acknowledgedCount()))
        .toList();
  }

  private LostHistory getLostHistory() {
    return fixture.state.getResults().getLostHistory();
  }

  private ResultStream getStream(int streamId) {
    return fixture.state.getResults().findStream(streamId).orElseThrow();
  }
}
