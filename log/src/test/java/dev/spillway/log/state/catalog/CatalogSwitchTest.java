package dev.spillway.log.state.catalog;

import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static dev.spillway.log.state.SequencerFixture.createView;
import static dev.spillway.log.state.command.ProducerKey.ANONYMOUS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.StateListener;
import dev.spillway.log.state.WindowTable;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.window.DiscardedWindows;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.ViewWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class CatalogSwitchTest {
  private static final long START = 1_000_000;
  private static final int VIEW_ID = 3;
  private static final int OTHER_TABLE_ID = 2;

  private final SequencerFixture sequencer = new SequencerFixture(createView(VIEW_ID, 1_000));
  private final WindowTable windows = sequencer.state.getWindows();

  @Test
  void openWindowKeepsItsVersion() {
    sequencer.append(ANONYMOUS, 5, 0);
    ViewDefinition replacement = defineView(VIEW_ID, TABLE_ID, 1_000, "new", false);
    sequencer.setViews(replacement);
    sequencer.timeMillis = START + 900;
    sequencer.append(ANONYMOUS, 6, 0);
    sequencer.timeMillis = START + 1_000;
    sequencer.append(ANONYMOUS, 7, 0);

    assertThat(windows.findDefinitionStart(VIEW_ID)).contains(START + 1_000);
    assertThat(windows.getSlices())
        .extracting(slice -> slice.plan().views().getFirst().sql())
        .containsExactly("", "", "new");
  }

  @Test
  void otherLengthStartsAtCommonBoundary() {
    sequencer.append(ANONYMOUS, 5, 0);
    sequencer.setViews(createView(VIEW_ID, 1_500));
    sequencer.advanceTo(START + 5_000);
    commitClosedWindows();

    assertThat(sequencer.getPublished(VIEW_ID))
        .extracting(
            entry -> entry.startMillis() - START,
            PublishedWindows::windowMillis,
            PublishedWindows::windowCount)
        .containsExactly(
            tuple(0L, 1_000L, 1L), tuple(1_000L, 1_000L, 1L), tuple(2_000L, 1_500L, 2L));
  }

  @Test
  void columnsOfOneTableDoNotWaitForTheViewsOfAnother() {
    List<ViewDefinition> views =
        List.of(createView(VIEW_ID, 1_000), createView(VIEW_ID + 1, OTHER_TABLE_ID, 60_000));
    for (String column : List.of("old", "new")) {
      List<TableDefinition> tables =
          List.of(defineTable(TABLE_ID, column), defineTable(OTHER_TABLE_ID, column));
      sequencer.applyAsLeader(
          new Command.UpdateCatalog(
              sequencer.state.getCatalogVersion(), new Catalog(99, tables, views, List.of())));
      sequencer.append(ANONYMOUS, 1, 0);
    }

    assertThat(windows.getColumnSwitchMillis(TABLE_ID)).isEqualTo(START + 1_000);
  }

  @Test
  void secondReplacementCancelsOneThatHasNotStarted() {
    sequencer.append(ANONYMOUS, 5, 0);
    sequencer.setViews(createView(VIEW_ID, 60_000));
    sequencer.setViews(createView(VIEW_ID, 500));

    assertThat(windows.findDefinitionStart(VIEW_ID)).contains(START + 1_000);
  }

  @ParameterizedTest
  @CsvSource({"note, 2", "userId, 1", "payload, 1"})
  void addedColumnWaitsForABoundaryIfItChangesWhatOthersRead(String name, int expectedCount) {
    TableDefinition table = defineTable(TABLE_ID, "userid");
    setTable(table);
    sequencer.append(ANONYMOUS, 1, 0);
    List<Column> columns =
        List.of(table.columns().getFirst(), new Column(List.of(name), DataType.INT));
    setTable(new TableDefinition(TABLE_ID, table.name(), "", false, columns, List.of()));
    for (long offsetMillis : List.of(900, 1_000)) {
      sequencer.timeMillis = START + offsetMillis;
      sequencer.append(ANONYMOUS, 1, 0);
    }

    assertThat(windows.getSlices())
        .extracting(slice -> slice.plan().table().columns().size())
        .containsExactly(1, expectedCount, 2);
  }

  @Test
  void addedColumnDoesNotReachAnOpenWindow() {
    TableDefinition table = defineTable(TABLE_ID, "id");
    setTable(table);
    sequencer.append(ANONYMOUS, 1, 0);
    List<Column> columns =
        List.of(table.columns().getFirst(), new Column(List.of("coupon"), DataType.INT));
    setTable(new TableDefinition(TABLE_ID, table.name(), "", false, columns, List.of()));
    sequencer.timeMillis = START + 900;
    sequencer.append(ANONYMOUS, 1, 0);
    sequencer.timeMillis = START + 1_000;
    sequencer.append(ANONYMOUS, 1, 0);

    assertThat(windows.getSlices())
        .extracting(slice -> slice.plan().getColumnCount(getView(slice, VIEW_ID)))
        .containsExactly(1, 1, 2);
  }

  private void setTable(TableDefinition table) {
    Catalog catalog =
        new Catalog(99, List.of(table), sequencer.state.getCatalog().views(), List.of());
    sequencer.applyAsLeader(
        new Command.UpdateCatalog(sequencer.state.getCatalogVersion(), catalog));
  }

  @Test
  void refusesLengthsThatRarelyShareABoundary() {
    sequencer.setViews(createView(VIEW_ID, 1_000), createView(4, 59_999));
    Catalog before = sequencer.state.getCatalog();
    sequencer.setViews(createView(VIEW_ID, 1_000), createView(4, 60_000));

    assertThat(sequencer.state.getCatalog()).isEqualTo(before);
  }

  @Test
  void keyedReplacementContinuesTheOnlyPartition() {
    sequencer.append(ANONYMOUS, 5, 0);
    sequencer.setViews(defineView(VIEW_ID, TABLE_ID, 1_000, "keyed", true));
    sequencer.timeMillis = START + 1_000;
    sequencer.append(ANONYMOUS, 7, 0);
    sequencer.advanceTo(START + 2_000);
    commitClosedWindows();

    assertThat(windows.getPartitionCounts()).containsEntry(VIEW_ID, 1);
    assertThat(sequencer.getPublished(VIEW_ID))
        .flatExtracting(PublishedWindows::parts)
        .extracting(PublishedWindows.Part::baseOffset, PublishedWindows.Part::getRowCount)
        .containsExactly(tuple(0L, 1L), tuple(1L, 2L));
  }

  @Test
  void dropReportsUnpublishedWindows() {
    sequencer.append(ANONYMOUS, 5, 0);
    sequencer.timeMillis = START + 2_000;
    sequencer.append(ANONYMOUS, 7, 0);
    List<DiscardedWindows> reports = new ArrayList<>();
    Catalog withoutView = new Catalog(99, List.of(SequencerFixture.TABLE), List.of(), List.of());
    Command drop = new Command.UpdateCatalog(sequencer.state.getCatalogVersion(), withoutView);

    sequencer.state.apply(
        new SequencerEntry(START + 2_000, List.of(Proposal.create(ProposalId.LEADER, drop))),
        new StateListener() {
          @Override
          public void onViewDropped(DiscardedWindows discarded) {
            reports.add(discarded);
          }
        });

    assertThat(reports).containsExactly(new DiscardedWindows(VIEW_ID, START, 2, 12));
  }

  @Test
  void unchangedKeysKeepTheirPartitionsUnderATopK() {
    ViewDefinition keyed = defineView(4, TABLE_ID, 1_000, "", true);
    sequencer.setViews(keyed);
    sequencer.advanceTo(START + 1_000);
    Expression always = Expression.Literal.TRUE;
    TopK topK = new TopK(List.of(), List.of(), 10, always);
    sequencer.setViews(
        new ViewDefinition(
            4,
            keyed.name(),
            "",
            TABLE_ID,
            1_000,
            Optional.empty(),
            always,
            keyed.groupKeys(),
            List.of(),
            always,
            Optional.of(topK),
            List.of()));
    sequencer.append(ANONYMOUS, 7, 0);
    sequencer.advanceTo(START + 2_000);

    assertThat(
            windows
                .findInterval(SequencerFixture.getWindowId(4, START + 1_000))
                .orElseThrow()
                .getWindow()
                .getPartitioning(2)
                .keyIndexes())
        .containsExactly(0);
    sequencer.commitChunk(
        new ResultHeader(
            SequencerFixture.getWindowId(4, START + 1_000), 0, 0, false, 3, 7, 0, 0, 0, 0),
        0);
    sequencer.commitChunk(
        new ResultHeader(
            SequencerFixture.getWindowId(4, START + 1_000), 0, 1, true, 4, 7, 0, 0, 0, 1),
        0);

    assertThat(sequencer.getPublished(4).getLast().parts())
        .extracting(PublishedWindows.Part::getRowCount)
        .containsExactly(3L, 4L);
  }

  @ParameterizedTest
  @CsvSource({"7, true", "6, false"})
  void keyIsHashedAsItsFirstTypeAfterItIsWidened(int entryVersion, boolean isRetained) {
    sequencer.entryVersion = entryVersion;
    DataType first = DataType.decimal(10, 2);
    for (DataType type : List.of(first, DataType.decimal(20, 2), DataType.decimal(30, 2))) {
      Expression key = new Expression.ColumnReference(type, 0);
      sequencer.setViews(defineView(4, TABLE_ID, 1_000, "", true).mapRecordExpressions(_ -> key));
    }
    sequencer.append(ANONYMOUS, 7, 0);

    WindowTable restored =
        SequencerState.decodeSnapshot(sequencer.state.encodeSnapshot()).getWindows();
    PendingWindow window =
        restored.findInterval(SequencerFixture.getWindowId(4, START)).orElseThrow().getWindow();
    assertThat(window.getPartitioning(2).keyIndexes())
        .isEqualTo(isRetained ? List.of(0) : List.of());
    assertThat(window.getPartitioning(2).keyTypes())
        .isEqualTo(isRetained ? List.of(first) : List.of());
  }

  private void scheduleColumnChange() {
    sequencer.setViews(createView(VIEW_ID, 1_000), createView(4, 59_000));
    setTable(defineTable(TABLE_ID, "removed"));
    sequencer.append(ANONYMOUS, 1, 0);
    setTable(SequencerFixture.TABLE);
    assertThat(windows.findDefinitionStart(VIEW_ID)).contains(START + 3_000);
  }

  @Test
  void columnChangeWaitsUntilItsLastViewIsDropped() {
    scheduleColumnChange();
    sequencer.setViews(createView(VIEW_ID, 1_000));
    assertThat(windows.findDefinitionStart(VIEW_ID)).contains(START + 3_000);

    sequencer.setViews(createView(5, 1_000));

    assertThat(windows.findDefinitionStart(5)).contains(START + 1_000);
  }

  @Test
  void newViewStartsBeforeAScheduledColumnChange() {
    scheduleColumnChange();

    sequencer.setViews(createView(VIEW_ID, 1_000), createView(5, 1_000));

    assertThat(windows.findDefinitionStart(5)).contains(START + 1_000);
  }

  @ParameterizedTest
  @CsvSource({"8, 4000", "7, 2000"})
  void viewWaitsForAColumnChangeInsideOneOfItsWindows(int entryVersion, long offsetMillis) {
    sequencer.entryVersion = entryVersion;
    scheduleColumnChange();

    sequencer.setViews(createView(VIEW_ID, 1_000), createView(5, 2_000));

    assertThat(windows.findDefinitionStart(5)).contains(START + offsetMillis);
  }

  @ParameterizedTest
  @CsvSource({"'', false, 3000", "new, false, 3000", "new, true, 3000", "'', true, 1000"})
  void recompiledViewDoesNotAdvanceAScheduledQuery(
      String scheduledSql, boolean replacesFunction, long expectedOffsetMillis) {
    ViewDefinition other = createView(4, 59_000);
    sequencer.setViews(callFunction("", "first", true), other);
    setTable(defineTable(TABLE_ID, "removed"));
    sequencer.append(ANONYMOUS, 1, 0);
    sequencer.setViews(callFunction(scheduledSql, "first", true), other);
    assertThat(windows.findDefinitionStart(VIEW_ID)).contains(START + 3_000);

    sequencer.setViews(
        callFunction(scheduledSql, replacesFunction ? "second" : "first", false), other);

    assertThat(windows.findDefinitionStart(VIEW_ID)).contains(START + expectedOffsetMillis);
  }

  private static ViewDefinition callFunction(String sql, String methodName, boolean argument) {
    Expression call =
        new Expression.UdfCall(
            DataType.BOOLEAN,
            new FunctionDefinition("f", "Functions", methodName, List.of()),
            List.of(new Expression.Literal(DataType.BOOLEAN, argument)));
    return createView(VIEW_ID, 1_000).mapRecordExpressions(_ -> call).withIdentity(VIEW_ID, sql);
  }

  @Test
  void keysThatATopKIntroducedStayInTheFirstPartition() {
    sequencer.setViews(defineView(4, TABLE_ID, 1_000, "", true));
    Expression otherKey = new Expression.ColumnReference(DataType.STRING, 1);
    ViewDefinition keyed = withKey(otherKey, Optional.empty());
    TopK topK = new TopK(List.of(), List.of(), 10, Expression.Literal.TRUE);
    for (ViewDefinition view :
        List.of(withKey(otherKey, Optional.of(topK)), keyed, keyed.withIdentity(4, "edited"))) {
      sequencer.advanceTo(sequencer.timeMillis + 1_000);
      sequencer.setViews(view);
    }
    sequencer.append(ANONYMOUS, 7, 0);
    sequencer.advanceTo(START + 4_000);

    commitClosedWindows();

    assertThat(sequencer.getPublished(4).getLast().parts())
        .extracting(PublishedWindows.Part::getRowCount)
        .containsExactly(2L, 0L);
  }

  private static ViewDefinition withKey(Expression key, Optional<TopK> topK) {
    Expression always = Expression.Literal.TRUE;
    Expression output = new Expression.GroupKeyReference(key.type(), 0);
    return new ViewDefinition(
        4,
        defineView(4, TABLE_ID, 1_000, "", true).name(),
        "",
        TABLE_ID,
        1_000,
        Optional.empty(),
        always,
        List.of(key),
        List.of(),
        always,
        topK,
        List.of(new NamedExpression("other_key", output)));
  }

  @Test
  void viewContinuesTheOffsetsOfADroppedOneWithItsName() {
    sequencer.append(ANONYMOUS, 5, 0);
    sequencer.advanceTo(START + 1_000);
    sequencer.commitResult(VIEW_ID, START, 3, 5);
    sequencer.setViews();

    sequencer.setViews(createView(VIEW_ID, 1_000).withIdentity(4, ""), createView(5, 1_000));

    ResultIndex results = sequencer.state.getResults();
    assertThat(results.findStream(4).orElseThrow().getStartOffset(0)).isEqualTo(3);
    assertThat(results.findStream(5).orElseThrow().getStartOffset(0)).isZero();
  }

  @Test
  void leaderRepairsAWindowThatEntryVersion4SwitchedAfterItsInput() {
    SequencerFixture sequencer = new SequencerFixture(SequencerFixture.LEVEL_1_RELEASE);
    WindowTable windows = sequencer.state.getWindows();
    ViewDefinition original = createView(VIEW_ID, 20_000);
    sequencer.setViews(original);
    sequencer.append(ANONYMOUS, 10, 0);
    sequencer.advanceTo(START + 2_000);
    sequencer.entryVersion = 4;
    for (String sql : List.of("moved", "replaced")) {
      Catalog catalog =
          new Catalog(
              99,
              List.of(defineTable(OTHER_TABLE_ID, "a")),
              List.of(defineView(VIEW_ID, OTHER_TABLE_ID, 20_000, sql, false)),
              List.of());
      sequencer.applyAsLeader(
          new Command.UpdateCatalog(sequencer.state.getCatalogVersion(), catalog));
    }
    sequencer.entryVersion = SequencerEntry.VERSION;
    sequencer.append(new BatchDescriptor(OTHER_TABLE_ID, 0, ANONYMOUS, 5, 0, 100));
    PendingWindow window =
        windows
            .findInterval(SequencerFixture.getWindowId(VIEW_ID, START))
            .orElseThrow()
            .getWindow();
    assertThat(window.getRecordCount(0)).isEqualTo(15);

    windows.listVersionRepairs().forEach(sequencer::applyAsLeader);

    assertThat(((ViewWindow) window).view()).isEqualTo(original);
    assertThat(window.getRecordCount(0)).isEqualTo(10);
    assertThat(windows.findDefinitionStart(VIEW_ID)).contains(START + 20_000);
    assertThat(windows.listVersionRepairs()).isEmpty();
  }

  @Test
  void snapshotDoesNotRepeatAViewForEachPlanThatHasIt() {
    List<ViewDefinition> views = new ArrayList<>();
    for (int id = 10; id < 40; id++) {
      views.add(defineView(id, TABLE_ID, 1_000, " ".repeat(10_000), false));
      sequencer.setViews(views.toArray(ViewDefinition[]::new));
      sequencer.timeMillis += 1_000;
      sequencer.append(ANONYMOUS, 1, 0);
    }

    assertThat(sequencer.state.encodeSnapshot().remaining()).isLessThan(4 * 10_000 * views.size());
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 40);
  }

  /** Both tables get the same input, so a view's counts do not depend on which one it reads. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomReplacementsCountEachRecordOnce(long seed) {
    Random random = new Random(seed);
    long[] lengths = {100, 250, 300, 1_000, 2_000};
    String[] layouts = {"a", "b"};
    List<Long> arrivals = new ArrayList<>();
    for (int step = 0; step < 150; step++) {
      if (step == 0 || random.nextInt(8) == 0) {
        if (random.nextInt(3) == 0) {
          layouts[random.nextInt(2)] = "layout" + step;
        }
        List<ViewDefinition> views = new ArrayList<>();
        for (int viewId = VIEW_ID; viewId < VIEW_ID + 2; viewId++) {
          int tableIndex = random.nextInt(2);
          long windowMillis = step == 0 ? 1_000 : lengths[random.nextInt(lengths.length)];
          views.add(
              defineView(
                      viewId,
                      1 + tableIndex,
                      windowMillis,
                      layouts[tableIndex],
                      random.nextBoolean())
                  .mapRecordExpressions(_ -> new Expression.ColumnReference(DataType.INT, 0)));
        }
        List<TableDefinition> tables =
            List.of(defineTable(TABLE_ID, layouts[0]), defineTable(OTHER_TABLE_ID, layouts[1]));
        sequencer.applyAsLeader(
            new Command.UpdateCatalog(
                sequencer.state.getCatalogVersion(), new Catalog(99, tables, views, List.of())));
      }
      sequencer.timeMillis += random.nextInt(random.nextInt(10) == 0 ? 1_500 : 200);
      arrivals.add(sequencer.timeMillis);
      sequencer.append(ANONYMOUS, 1, 0);
      sequencer.append(new BatchDescriptor(OTHER_TABLE_ID, 0, ANONYMOUS, 1, 0, 100));
      if (random.nextInt(4) == 0) {
        commitClosedWindows();
      }
    }
    sequencer.advanceTo(sequencer.timeMillis + 2_000);
    commitClosedWindows();

    for (int viewId = VIEW_ID; viewId < VIEW_ID + 2; viewId++) {
      long endMillis = START;
      for (PublishedWindows entry : sequencer.getPublished(viewId)) {
        assertThat(entry.startMillis()).isEqualTo(endMillis);
        assertThat(entry.startMillis() % entry.windowMillis()).isZero();
        assertThat(arrivals)
            .filteredOn(time -> time >= entry.startMillis() && time < entry.getEndMillis())
            .hasSize((int) entry.acknowledgedCount());
        endMillis = entry.getEndMillis();
      }
      assertThat(endMillis).isGreaterThan(arrivals.getLast());
    }
  }

  /** Checks that each window has one version, which matches the columns of its slices' table. */
  private void commitClosedWindows() {
    for (PendingWindow window : windows.getPendingWindows()) {
      if (!(window instanceof ViewWindow viewWindow) || window.endMillis() > sequencer.timeMillis) {
        continue;
      }
      ViewDefinition view = viewWindow.view();
      assertThat(view.windowMillis()).isEqualTo(window.endMillis() - window.startMillis());
      for (Slice slice :
          window.streamIntervals().flatMap(part -> part.getSlices().stream()).toList()) {
        assertThat(getView(slice, view.id())).isEqualTo(view);
        assertThat(slice.plan().table().columns())
            .allMatch(column -> column.getName().equals(view.sql()));
      }
      for (int group = 0; group < window.getRowGroupCount(); group++) {
        long recordCount = window.getRecordCount(group);
        sequencer.commitChunk(
            new ResultHeader(
                SequencerFixture.getWindowId(view.id(), window.startMillis()),
                group,
                0,
                true,
                1,
                recordCount,
                0,
                0,
                0),
            0);
      }
    }
  }

  private static ViewDefinition getView(Slice slice, int viewId) {
    return slice.plan().views().stream()
        .filter(view -> view.id() == viewId)
        .findAny()
        .orElseThrow();
  }

  private static TableDefinition defineTable(int id, String columnName) {
    List<Column> columns = List.of(new Column(List.of(columnName), DataType.INT));
    return new TableDefinition(id, "table" + id, "", false, columns, List.of());
  }

  private static ViewDefinition defineView(
      int id, int tableId, long windowMillis, String sql, boolean isKeyed) {
    Expression always = Expression.Literal.TRUE;
    return new ViewDefinition(
        id,
        "view" + id,
        sql,
        tableId,
        windowMillis,
        Optional.empty(),
        always,
        isKeyed ? List.of(always) : List.of(),
        List.of(),
        always,
        Optional.empty(),
        List.of());
  }
}
