package dev.spillway.log.state.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.mirror.MirrorPosition;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.PrimaryKey;
import dev.spillway.engine.plan.RowView;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.LostInput;
import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.UnavailableData;
import dev.spillway.log.state.WaitingInput;
import dev.spillway.log.state.WindowTable;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.command.Stall;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.producer.AppendResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TableLogTest {
  private static final int TABLE_ID = 5;
  private static final TableDefinition TABLE =
      new TableDefinition(
          TABLE_ID,
          "prices",
          "",
          false,
          EpochUnit.AUTO,
          List.of(new Column(List.of("id"), DataType.BIGINT)),
          List.of(),
          Optional.of(new PrimaryKey(List.of("id"), PrimaryKey.Format.JSON)));

  private final SequencerFixture sequencer = new SequencerFixture();

  @BeforeEach
  void createTable() {
    setTables(TABLE);
  }

  @Test
  void offsetsAscendOverAllPartitions() {
    assertThat(Stream.of(1, 0, 1).map(partition -> append(partition).baseOffset()))
        .containsExactly(0L, 1L, 2L);
  }

  @Test
  void segmentsStayFewAndOutliveTheRetentionUntilTheDrop() {
    Set<Long> chunkIds = new HashSet<>();
    for (int index = 0; index < 200; index++) {
      runWindow();
      getLog().streamChunkIds().forEach(chunkIds::add);
      assertThat(getLog().listSegments(Long.MAX_VALUE)).hasSizeLessThan(32);
    }
    sequencer.runFor(Duration.ofMinutes(10));
    completeIntervals();

    assertThat(
            getLog().listSegments(Long.MAX_VALUE).stream()
                .mapToLong(StateSegment::recordCount)
                .sum())
        .isEqualTo(200);
    assertThat(getLog().streamChunkIds()).allMatch(sequencer.state.getChunks()::contains);
    assertThat(chunkIds)
        .filteredOn(sequencer.state.getChunks()::contains)
        .isSubsetOf(getLog().streamChunkIds().toList());
    setTables();
    assertThat(chunkIds).noneMatch(sequencer.state.getChunks()::contains);
  }

  @Test
  void onlyACompactionFromTheFirstSegmentDropsDeletions() {
    Set<String> stageNames = new HashSet<>();
    for (int index = 0; index < 120; index++) {
      append(0);
      sequencer.advanceTo(sequencer.timeMillis + RowView.WINDOW_MILLIS);
      SequencerState restored = SequencerState.decodeSnapshot(sequencer.state.encodeSnapshot());
      for (Compaction compaction : restored.getWindows().listCompactions()) {
        String name = compaction.getStages().getFirst().getDefinition().getName();
        assertThat(name)
            .isEqualTo(
                getLog().listSegments(compaction.startMillis()).isEmpty()
                    ? "full compaction"
                    : "compaction");
        stageNames.add(name);
      }
      completeIntervals();
    }

    assertThat(stageNames).hasSize(2);
  }

  @Test
  void allSegmentsAreCompactedOnceTheLaterOnesReachHalfOfTheFirst() {
    int fullCompactionCount = 0;
    for (int index = 0; index < 300; index++) {
      append(0);
      sequencer.advanceTo(sequencer.timeMillis + RowView.WINDOW_MILLIS);
      for (Compaction compaction : sequencer.state.getWindows().listCompactions()) {
        List<StateSegment> segments = getLog().listSegments(compaction.endMillis());
        long laterBytes = segments.stream().skip(1).mapToLong(StateSegment::getByteCount).sum();
        if (laterBytes >= segments.getFirst().getByteCount() / 2) {
          assertThat(compaction.getInputs()).isEqualTo(segments);
          fullCompactionCount++;
        }
      }
      completeIntervals(20);
    }

    assertThat(fullCompactionCount).isGreaterThan(2);
  }

  @Test
  void lostRowsRefuseInputAndCannotBeSkipped() {
    runWindow();
    List<Long> chunkIds = getLog().streamChunkIds().toList();
    skip(chunkIds);

    assertThat(getLog().streamChunkIds()).containsExactlyElementsOf(chunkIds);
    assertThat(new LostInput(sequencer.state).findRefusal(TABLE).orElseThrow().reason())
        .contains("restore a backup");
    assertThat(UnavailableData.find(sequencer.state, 0, Stream.empty()).orElseThrow().contents())
        .containsExactly("rows of table prices");
  }

  @Test
  void skippedChangesAreCountedAndKeepTheEarlierRows() {
    runWindow();
    append(0);
    sequencer.advanceTo(sequencer.timeMillis + 1000);
    skip(
        sequencer.state.getWindows().getSlices().stream()
            .flatMap(slice -> slice.listChunks().stream())
            .map(InputChunk::chunkId)
            .skip(1)
            .toList());

    assertThat(getLog().getSkippedRecordCount()).isEqualTo(1);
    assertThat(getLog().getAppliedMillis()).isEqualTo(sequencer.timeMillis);
    assertThat(getLog().listSegments(Long.MAX_VALUE)).hasSize(1);
  }

  @Test
  void unpublishedWindowKeepsItsVersionAndItsTable() {
    createJoiningView();
    IntStream.range(0, 12).forEach(_ -> runWindow());
    long versionMillis = Lookup.getVersionMillis(sequencer.timeMillis + 1000);
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    List<StateSegment> version = getLog().listSegments(versionMillis);
    IntStream.range(0, 60).forEach(_ -> runWindow());

    assertThat(getLog().listSegments(versionMillis)).isNotEmpty().isEqualTo(version);
    assertThat(
            sequencer.state.findCatalogRefusalReason(
                new Catalog(
                    99,
                    List.of(SequencerFixture.TABLE),
                    List.of(SequencerFixture.createView(7, 1000)),
                    List.of())))
        .get()
        .asString()
        .contains("view7 join table prices");
    setCatalog(List.of(SequencerFixture.TABLE, TABLE), List.of());
    // One compaction takes at most 48 of the 72 segments.
    runWindow();
    runWindow();
    assertThat(getLog().listSegments(Long.MAX_VALUE)).hasSizeLessThan(16);
  }

  @Test
  void changesThatAWaitingViewKeepsFromCompactionAreBounded() {
    createJoiningView();
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    IntStream.range(0, 60).forEach(_ -> runWindow());
    assertThat(findWaitingRefusal()).isEmpty();

    Stall stall = new Stall(List.of(7), "no model", Optional.empty());
    sequencer.applyAsLeader(
        new Command.Report(1, NodeReport.IDLE.withStalls(List.of(stall)), false));

    assertThat(findWaitingRefusal().map(Refusal::cause)).contains(Refusal.Cause.MEMORY);
    setCatalog(List.of(SequencerFixture.TABLE, TABLE), List.of());
    assertThat(findWaitingRefusal()).isEmpty();
  }

  @Test
  void mirrorThatKeepsUpGetsEachWindowOnceAndNoCompaction() {
    MirrorPosition position = MirrorPosition.EMPTY;
    List<MirrorStep.Part> parts = new ArrayList<>();
    for (int index = 0; index < 120; index++) {
      runWindow();
      if (MirrorStep.isDue(getLog(), position)) {
        MirrorStep step = MirrorStep.plan(getLog(), position);
        assertThat(step.isRestart()).isFalse();
        parts.addAll(step.parts());
        position = step.position();
      }
    }

    int keyGroupCount = getLog().listSegments(Long.MAX_VALUE).getLast().keyGroups().count();
    assertThat(getLog().getBaseMillis()).isPositive();
    assertThat(parts)
        .doesNotHaveDuplicates()
        .hasSizeBetween(117 * keyGroupCount, 120 * keyGroupCount);
    assertThat(position.hasVersion(Lookup.getRecordVersionMillis(sequencer.timeMillis))).isTrue();
  }

  @Test
  void mirrorBehindDroppedDeletionsStartsAgainAndGetsEachChunkOnce() {
    IntStream.range(0, 8).forEach(_ -> runWindow());
    MirrorPosition position = MirrorStep.plan(getLog(), MirrorPosition.EMPTY).position();
    IntStream.range(0, 40).forEach(_ -> runWindow());

    SequencerState restored = SequencerState.decodeSnapshot(sequencer.state.encodeSnapshot());
    TableLog log = restored.getWindows().findTableLog(TABLE_ID).orElseThrow();
    List<MirrorStep> steps = new ArrayList<>();
    while (MirrorStep.isDue(log, position)) {
      steps.add(MirrorStep.plan(log, position));
      position = steps.getLast().position();
    }

    assertThat(steps)
        .hasSizeGreaterThan(1)
        .filteredOn(MirrorStep::isRestart)
        .containsExactly(steps.getFirst());
    assertThat(steps.stream().flatMap(step -> step.parts().stream()).map(MirrorStep.Part::chunkId))
        .containsExactlyElementsOf(
            log.listSegments(position.completeMillis()).stream()
                .flatMap(StateSegment::streamChunkIds)
                .toList());
  }

  private void createJoiningView() {
    Expression row =
        new Lookup(
                TABLE_ID,
                TABLE.name(),
                TABLE.epochUnit(),
                List.of(new Expression.Literal(DataType.BIGINT, 1L)))
            .toCall(DataType.elementRow(List.of()));
    ViewDefinition plain = SequencerFixture.createView(7, 1000);
    ViewDefinition joining =
        new ViewDefinition(
            7,
            plain.name(),
            "joining",
            plain.tableId(),
            1000,
            Optional.empty(),
            plain.filter(),
            List.of(),
            List.of(),
            plain.having(),
            Optional.empty(),
            List.of(new NamedExpression("row", row)));
    setCatalog(List.of(SequencerFixture.TABLE, TABLE), List.of(joining));
  }

  private Optional<Refusal> findWaitingRefusal() {
    WaitingInput input = new WaitingInput(1 << 20);
    input.update(sequencer.state);
    return input.findRefusal(TABLE, Long.MAX_VALUE);
  }

  private void setCatalog(List<TableDefinition> tables, List<ViewDefinition> views) {
    sequencer.applyAsLeader(
        new Command.UpdateCatalog(
            sequencer.state.getCatalogVersion(), new Catalog(99, tables, views, List.of())));
  }

  private void skip(List<Long> chunkIds) {
    sequencer.applyAsLeader(new Command.MarkUnavailable(chunkIds));
    sequencer.applyAsLeader(new Command.SkipWindows(TABLE_ID));
  }

  private void setTables(TableDefinition... tables) {
    setCatalog(List.of(tables), List.of());
  }

  private TableLog getLog() {
    return sequencer.state.getWindows().findTableLog(TABLE_ID).orElseThrow();
  }

  private AppendResult append(int partition) {
    return sequencer.append(
        new BatchDescriptor(TABLE_ID, partition, ProducerKey.ANONYMOUS, 1, 0, 100));
  }

  private void runWindow() {
    append(0);
    sequencer.advanceTo(sequencer.timeMillis + RowView.WINDOW_MILLIS);
    completeIntervals();
  }

  private void completeIntervals() {
    completeIntervals(200);
  }

  private void completeIntervals(int firstChunkCount) {
    WindowTable windows = sequencer.state.getWindows();
    for (PendingInterval interval :
        Stream.concat(
                windows.listIncompleteIntervals().stream(), windows.listCompactions().stream())
            .filter(other -> other.getWindow().tableId() == TABLE_ID)
            .toList()) {
      int rowCount = interval instanceof DeadLetterWindow ? 0 : 1;
      // The first segment is over twice the next ones together, as after a load.
      int chunkCount =
          interval instanceof Compaction && getLog().listSegments(interval.startMillis()).isEmpty()
              ? firstChunkCount
              : 1;
      for (int group = 0; group < Math.max(1, interval.getRowGroupCount()); group++) {
        for (int index = 0; index < chunkCount; index++) {
          sequencer.commitChunk(
              new ResultHeader(
                  interval.getId(),
                  group,
                  index,
                  index == chunkCount - 1,
                  rowCount,
                  interval.getRecordCount(),
                  0,
                  0,
                  0),
              0);
        }
      }
    }
  }
}
