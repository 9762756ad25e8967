package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.ColumnBindings;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.catalog.TableInput;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.CatalogChange;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.ViewWindow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Creates, replaces and drops random tables and views under input. The model is the list of
 * acknowledged changes: a window has the last one whose effective time is not after its start.
 */
class CatalogModelTest {
  private static final long[] WINDOW_MILLIS = {100, 250, 300, 1_000, 2_000, 5_000};

  private static final Column STABLE_COLUMN = new Column(List.of("stable"), DataType.INT);

  private record Change(
      ViewDefinition view, TableDefinition table, long effectiveMillis, long columnSwitchMillis) {}

  private record Arrival(int tableId, long timeMillis) {}

  private record ComputedWindow(long startMillis, ViewDefinition view) {}

  private final SequencerFixture sequencer = new SequencerFixture();
  private final WindowTable windows = sequencer.state.getWindows();
  private final Map<Integer, TableDefinition> tables = new TreeMap<>();
  private final Map<Integer, ViewDefinition> views = new TreeMap<>();
  private final List<Change> changes = new ArrayList<>();
  private final List<TableDefinition> acknowledgedTables = new ArrayList<>();
  private final List<Arrival> arrivals = new ArrayList<>();
  private final List<ComputedWindow> computedWindows = new ArrayList<>();
  private final Map<ComputedWindow, List<Column>> columnsByWindow = new HashMap<>();
  private final Random random = new Random(0);
  private int nextId = 2;

  private boolean addsColumns;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("catalog.seedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void windowsFollowTheAcknowledgedChanges(long seed) {
    runRandomChanges(seed);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void windowsFollowTheAcknowledgedChangesWithAddedColumns(long seed) {
    addsColumns = true;
    runRandomChanges(seed);
  }

  private void runRandomChanges(long seed) {
    random.setSeed(seed);
    defineTable(nextId++);
    for (int step = 0; step < 150; step++) {
      if (random.nextInt(4) == 0) {
        applyRandomScript();
      }
      sequencer.advanceTo(
          sequencer.timeMillis + random.nextInt(random.nextInt(10) == 0 ? 3_000 : 300));
      for (int tableId : tables.keySet()) {
        if (random.nextInt(3) == 0 && sequencer.state.getCatalog().findTable(tableId).isPresent()) {
          sequencer.append(new BatchDescriptor(tableId, 0, ProducerKey.ANONYMOUS, 1, 0, 100));
          arrivals.add(new Arrival(tableId, sequencer.timeMillis));
        }
      }
      if (random.nextInt(3) == 0) {
        commitClosedWindows();
      }
    }
    sequencer.advanceTo(sequencer.timeMillis + 5_000);
    commitClosedWindows();

    assertThat(windows.getSlices()).isEmpty();
    for (ComputedWindow window : computedWindows) {
      assertThat(window.view).isEqualTo(getChange(window.view.id(), window.startMillis).view);
    }
    views.keySet().forEach(this::checkPublishedWindows);
  }

  private void applyRandomScript() {
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int tableId = selectId(tables);
      switch (random.nextInt(addsColumns ? 12 : 10)) {
        case 10, 11 -> addColumn(tableId);
        case 0 -> defineTable(nextId++);
        case 1 -> defineTable(tableId);
        case 2 -> defineView(nextId++, tableId);
        case 3 -> views.keySet().removeIf(_ -> random.nextInt(5) == 0);
        case 4, 5 ->
            tables
                .keySet()
                .removeIf(
                    id ->
                        id != tableId
                            && views.values().stream().noneMatch(view -> view.tableId() == id));
        default -> defineView(views.isEmpty() ? nextId++ : selectId(views), tableId);
      }
    }
    Catalog base = sequencer.state.getCatalog();
    Catalog next =
        new Catalog(nextId, List.copyOf(tables.values()), List.copyOf(views.values()), List.of());
    sequencer.applyAsLeader(
        new Command.UpdateCatalog(
            sequencer.state.getCatalogVersion(), CatalogChange.between(base, next), Map.of()));
    assertThat(sequencer.state.getCatalog()).isEqualTo(next);
    acknowledgedTables.addAll(next.tables());
    SequencerState restored = SequencerState.decodeSnapshot(sequencer.state.encodeSnapshot());
    for (int tableId : tables.keySet()) {
      assertThat(listNextPlans(restored, tableId))
          .isEqualTo(listNextPlans(sequencer.state, tableId));
    }
    for (ViewDefinition view : next.views()) {
      if (!base.views().contains(view)) {
        long startMillis = windows.findDefinitionStart(view.id()).orElseThrow();
        changes.add(
            new Change(
                view,
                next.findTable(view.tableId()).orElseThrow(),
                startMillis,
                windows.getColumnSwitchMillis(view.tableId())));
      }
    }
  }

  private int selectId(Map<Integer, ?> definitions) {
    return List.copyOf(definitions.keySet()).get(random.nextInt(definitions.size()));
  }

  /** Gives the table other columns, for which its views are compiled again. */
  private void defineTable(int id) {
    List<Column> columns = new ArrayList<>(List.of(STABLE_COLUMN));
    columns.add(random.nextInt(2), new Column(List.of("column" + nextId++), DataType.INT));
    tables.put(id, new TableDefinition(id, "table" + id, "", false, columns, List.of()));
    views.replaceAll(
        (viewId, view) ->
            view.tableId() == id
                ? view.mapRecordExpressions(
                        _ -> new Expression.ColumnReference(DataType.INT, random.nextInt(2)))
                    .withIdentity(viewId, "query" + nextId++)
                : view);
  }

  private void addColumn(int id) {
    List<Column> columns = new ArrayList<>(Objects.requireNonNull(tables.get(id)).columns());
    columns.add(new Column(List.of("added" + nextId++), DataType.INT));
    tables.put(id, new TableDefinition(id, "table" + id, "", false, columns, List.of()));
  }

  /** The view reads one column, which is the stable one at a changing index or another. */
  private void defineView(int id, int tableId) {
    int columnCount = Objects.requireNonNull(tables.get(tableId)).columns().size();
    Expression column = new Expression.ColumnReference(DataType.INT, random.nextInt(columnCount));
    long windowMillis = WINDOW_MILLIS[random.nextInt(WINDOW_MILLIS.length)];
    views.put(
        id,
        SequencerFixture.createView(id, tableId, windowMillis)
            .mapRecordExpressions(_ -> column)
            .withIdentity(id, "query" + nextId++));
  }

  private Change getChange(int viewId, long timeMillis) {
    return changes.reversed().stream()
        .filter(change -> change.view.id() == viewId && change.effectiveMillis <= timeMillis)
        .findFirst()
        .orElseThrow();
  }

  private void commitClosedWindows() {
    for (PendingInterval part : windows.listIncompleteIntervals()) {
      if (part.endMillis() > sequencer.timeMillis) {
        continue;
      }
      if (part.getWindow() instanceof ViewWindow window) {
        checkSlices(part, window.view());
      }
      for (int group = 0; !part.isComplete() && group < part.getResultGroupCount(); group++) {
        sequencer.commitChunk(
            new ResultHeader(part.getId(), group, 0, true, 0, part.getRecordCount(group), 0, 0, 0),
            0);
      }
    }
  }

  private void checkSlices(PendingInterval part, ViewDefinition view) {
    computedWindows.add(new ComputedWindow(part.getWindow().startMillis(), view));
    for (Slice slice : part.getSlices()) {
      ViewDefinition scanned =
          slice.plan().views().stream()
              .filter(other -> other.id() == view.id())
              .findAny()
              .orElseThrow();
      assertThat(scanned.mapRecordExpressions(_ -> view.filter())).isEqualTo(view);
      List<Column> columns =
          slice.plan().table().columns().subList(0, slice.plan().getColumnCount(scanned));
      assertThat(scanned.streamColumnIndexes().map(columns::get))
          .containsExactlyElementsOf(
              ColumnBindings.getUsedColumns(view, getChange(view.id(), slice.startMillis()).table)
                  .values());
      assertThat(slice.plan().table().id()).isEqualTo(view.tableId());
      assertThat(slice.plan().table()).isIn(acknowledgedTables);
      Change change = getChange(view.id(), slice.startMillis());
      if (slice.startMillis() >= change.columnSwitchMillis) {
        assertThat(scanned).isEqualTo(view);
        assertThat(columns).startsWith(change.table.columns().toArray(Column[]::new));
        if (!addsColumns) {
          assertThat(slice.plan().table()).isEqualTo(change.table);
          assertThat(columns).isEqualTo(change.table.columns());
        }
      }
      assertThat(columns)
          .as("the columns of the window's first slice")
          .isEqualTo(
              columnsByWindow.computeIfAbsent(
                  new ComputedWindow(part.getWindow().startMillis(), view), _ -> columns));
    }
  }

  private void checkPublishedWindows(int viewId) {
    Long endMillis = null;
    for (PublishedWindows entry : sequencer.getPublished(viewId)) {
      ViewDefinition view = getChange(viewId, entry.startMillis()).view;
      assertThat(getChange(viewId, entry.getEndMillis() - 1).view).isEqualTo(view);
      assertThat(entry.startMillis())
          .isEqualTo(Objects.requireNonNullElse(endMillis, entry.startMillis()));
      assertThat(entry.windowMillis()).isEqualTo(view.windowMillis());
      assertThat(arrivals)
          .filteredOn(
              arrival ->
                  arrival.tableId == view.tableId()
                      && arrival.timeMillis >= entry.startMillis()
                      && arrival.timeMillis < entry.getEndMillis())
          .hasSize((int) entry.acknowledgedCount());
      endMillis = entry.getEndMillis();
    }
  }

  /** Returns the plan of a slice that opens now, and at each second of the next minute. */
  private static List<TablePlan> listNextPlans(SequencerState state, int tableId) {
    WindowTable windowTable = state.getWindows();
    TableInput input = Objects.requireNonNull(windowTable.findTable(tableId));
    long firstMillis = Math.max(state.getTimeMillis(), input.getLastSliceEnd());
    return LongStream.rangeClosed(0, 60)
        .map(second -> firstMillis + 1000 * second)
        .mapToObj(
            millis ->
                windowTable.slices.createSlice(tableId, input, state.getCatalog(), millis, false))
        .map(Slice::plan)
        .toList();
  }
}
