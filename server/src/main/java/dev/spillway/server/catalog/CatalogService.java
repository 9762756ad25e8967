package dev.spillway.server.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.RowView;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.LogListener;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.WindowTable;
import dev.spillway.log.state.command.CatalogChange;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.window.DiscardedWindows;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.NodeService.SqlResult;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.api.Revision;
import dev.spillway.server.log.LogAccess;
import dev.spillway.sql.SqlFile;
import dev.spillway.sql.SqlFiles;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.sql.catalog.LongWindowReaders;
import dev.spillway.sql.catalog.PlannedScript;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.worker.jar.JarCache;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the catalog by compare-and-set: it plans against one version, and plans again if another
 * node commits first. Planning has its own thread, because loading the planner takes seconds.
 */
public final class CatalogService implements LogListener {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogService.class);
  private static final int MAX_QUEUED_REQUESTS = 64;
  private static final int MAX_ATTEMPTS = 32;
  private static final Duration FINAL_START_TIMEOUT = Duration.ofSeconds(3);

  /**
   * A change of the catalog, and the entries of the key-value store that commit with it.
   *
   * @param differences see {@link SqlResult#differences}
   */
  public record Edit(PlannedScript script, Map<String, String> values, List<String> differences) {
    public Edit(PlannedScript script, Map<String, String> values) {
      this(script, values, List.of());
    }
  }

  public interface Editor {
    Edit planEdit(SqlPlanner planner, Catalog catalog);
  }

  private record Version(
      long number, Revision revision, Catalog catalog, int featureLevel, Editor editor) {}

  private final LogAccess log;
  private final JarStore jars;
  private final CatalogBudget budget;
  private final List<Path> udfJars;
  private final Predicate<SequencerState> isCreationPending;

  /** By view id, the drops during the current edit. */
  private final Map<Integer, DiscardedWindows> discardedWindows = new ConcurrentHashMap<>();

  private final Executor plannerThread =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
          Thread.ofPlatform().name("sql-planner").daemon().factory());

  private final CompletableFuture<Integer> secondLevel = new CompletableFuture<>();

  private volatile boolean isEditing;

  /** Clients' scripts are refused while {@code isCreationPending}, so that the files come first. */
  public CatalogService(
      LogAccess log,
      JarCache jarCache,
      List<Path> udfJars,
      CatalogBudget budget,
      Predicate<SequencerState> isCreationPending) {
    this.isCreationPending = isCreationPending;
    this.log = log;
    this.udfJars = udfJars;
    this.budget = budget;
    jars = new JarStore(log, jarCache);
  }

  @Override
  public void onViewDropped(DiscardedWindows windows) {
    if (isEditing) {
      discardedWindows.put(windows.viewId(), windows);
    }
  }

  @Override
  public void onFeatureLevel(int level) {
    if (level > 1) {
      secondLevel.complete(level);
    }
  }

  /** Returns a future that completes once the cluster has committed feature level 2. */
  public CompletableFuture<Integer> getSecondLevel() {
    return secondLevel.copy();
  }

  /** Returns what {@code task} makes of the latest catalog, on the planner's thread. */
  public <T> CompletableFuture<T> inspectCatalog(BiFunction<SqlPlanner, Catalog, T> task) {
    return runPlanner(
        planner -> task.apply(planner, log.readLatest(SequencerState::getCatalog).join()));
  }

  /**
   * {@code editors} runs on the main loop, with the state whose catalog its result then edits. Both
   * may run more than once.
   */
  public CompletableFuture<SqlResult> update(
      Function<SequencerState, Editor> editors, Precondition precondition) {
    return runPlanner(
        planner -> {
          isEditing = true;
          try {
            return commitEdit(planner, editors, precondition);
          } finally {
            isEditing = false;
            discardedWindows.clear();
          }
        });
  }

  /** See {@link NodeService#executeSql}. */
  public CompletableFuture<SqlResult> executeScript(String script, Precondition precondition) {
    return updateForClient(
        _ -> (planner, catalog) -> new Edit(planner.planScript(catalog, script), Map.of()),
        precondition);
  }

  /** See {@link NodeService#executeFiles}. */
  public CompletableFuture<SqlResult> executeFiles(
      List<SqlFile> files, boolean isChangedOnly, Precondition precondition) {
    return updateForClient(
        state -> new FileEditor(files, isChangedOnly, AppliedFiles.of(state)), precondition);
  }

  private CompletableFuture<SqlResult> updateForClient(
      Function<SequencerState, Editor> editors, Precondition precondition) {
    return update(
        state -> {
          if (isCreationPending.test(state)) {
            throw new UnavailableException(
                "the script was not applied: the new cluster has not applied sql.files yet");
          }
          return editors.apply(state);
        },
        precondition);
  }

  /** Applies {@code files} unless any script has committed before. */
  CompletableFuture<SqlResult> createCatalog(List<SqlFile> files) {
    return update(
        state ->
            state.getCatalogVersion() == 0
                ? new FileEditor(files, true, AppliedFiles.of(state))
                : (_, catalog) -> new Edit(new PlannedScript(catalog, Set.of()), Map.of()),
        Precondition.NONE);
  }

  /** See {@link SqlFiles#listDifferences}. */
  CompletableFuture<List<String>> listDifferences(List<SqlFile> files) {
    return log.readLatest(state -> Map.entry(AppliedFiles.of(state), state.getCatalog()))
        .thenCompose(
            latest ->
                latest.getKey().isKnownToMatch(files)
                    ? CompletableFuture.completedFuture(List.of())
                    : runPlanner(
                        planner ->
                            new SqlFiles(planner, files).listDifferences(latest.getValue())));
  }

  public CompletableFuture<String> explain(String viewNameOrSql) {
    return inspectCatalog((planner, catalog) -> planner.explain(catalog, viewNameOrSql));
  }

  /** Warns of functions that are pinned to other jars than this node's. */
  public void logOutdatedFunctions() throws IOException {
    List<String> hashes = jars.cache().importJars(udfJars);
    for (FunctionDefinition function : log.read(SequencerState::getCatalog).join().functions()) {
      if (!hashes.isEmpty() && !function.jarHashes().equals(hashes)) {
        LOG.warn(
            "Function {} keeps the jars {}. CREATE OR REPLACE FUNCTION switches it to this node's, {}",
            function.name(),
            function.jarHashes(),
            hashes);
      }
    }
  }

  /** A script that changes nothing commits too, so that no earlier one can apply after it. */
  private SqlResult commitEdit(
      SqlPlanner planner, Function<SequencerState, Editor> editors, Precondition precondition) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      Version base =
          log.readLatest(
                  state ->
                      new Version(
                          state.getCatalogVersion(),
                          Revision.of(state),
                          state.getCatalog(),
                          getFeatureLevel(state),
                          editors.apply(state)))
              .join();
      precondition.checkRevision(base.revision);
      Edit edit = base.editor.planEdit(planner.withFeatureLevel(base.featureLevel), base.catalog);
      Optional<Long> commitMillis = commitCatalog(base, edit, precondition);
      if (commitMillis.isPresent()) {
        waitForKeyedTables(base.catalog, edit.script.catalog());
        waitForFinalStarts(base.catalog, edit.script.catalog());
        return log.read(
                state ->
                    new SqlResult(
                        base.catalog,
                        edit.script.catalog(),
                        getEffectiveMillis(state, base.catalog, edit.script, commitMillis.get()),
                        findLaterStarts(state, base.catalog, edit.script.catalog()),
                        findStateStarts(state, base.catalog, edit.script.catalog()),
                        Map.copyOf(discardedWindows),
                        edit.differences))
            .join();
      }
    }
    throw new UnavailableException(
        "the script was not applied: other changes committed first " + MAX_ATTEMPTS + " times");
  }

  /**
   * An open slice keeps its table's earlier definition. A row that is written after the response
   * must not lose a new column to it, so the response waits for that slice's end.
   */
  private void waitForKeyedTables(Catalog before, Catalog after) {
    for (TableDefinition table : after.tables()) {
      if (table.isKeyed()
          && before.findTable(table.id()).filter(old -> !old.equals(table)).isPresent()) {
        long endMillis = log.read(SequencerState::getTimeMillis).join() + RowView.WINDOW_MILLIS;
        while (log.readLatest(SequencerState::getTimeMillis).join() < endMillis) {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RowView.WINDOW_MILLIS / 5));
        }
        return;
      }
    }
  }

  /**
   * The start of a view by event time is provisional until the earlier input is processed. The
   * response waits for that, so that it has the final time, which the next script cannot postpone.
   */
  private void waitForFinalStarts(Catalog before, Catalog after) {
    Set<Integer> scanIds =
        after.views().stream()
            .filter(view -> view.isByEventTime() && !before.views().contains(view))
            .flatMap(view -> view.listScans().stream())
            .map(ViewDefinition::id)
            .collect(Collectors.toSet());
    Function<SequencerState, Boolean> isProvisional =
        state ->
            state.getWindows().getEventSteps().stream()
                .anyMatch(
                    steps ->
                        scanIds.contains(steps.getViewId()) && steps.findCheckMillis().isPresent());
    long deadlineNanos = System.nanoTime() + FINAL_START_TIMEOUT.toNanos();
    while (log.read(isProvisional).join() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Collector.WINDOW_MILLIS / 5));
    }
  }

  /** Returns the time of the commit, or nothing if another change has committed first. */
  private Optional<Long> commitCatalog(Version base, Edit edit, Precondition precondition) {
    Catalog edited = edit.script.catalog();
    findDeletion(base.catalog, edited).ifPresent(precondition::checkDeletion);
    budget.checkChange(base.catalog, edited);
    LongWindowReaders.checkChange(
        base.catalog, edited, log.read(CatalogService::collectUsedTableIds).join());
    Optional<String> refusalReason =
        log.read(state -> state.findCatalogRefusalReason(edited)).join();
    if (refusalReason.isPresent()) {
      throw new SqlException(refusalReason.get());
    }
    jars.storeJars(edited);
    CatalogChange change = CatalogChange.between(base.catalog, edited);
    Map<String, String> values = new HashMap<>(edit.values);
    if (!containsDefinitions(edited, base.catalog)) {
      values.putIfAbsent(AppliedFiles.MATCH_KEY, "");
    }
    Command command = base.revision.guard(new Command.UpdateCatalog(base.number, change, values));
    // The client may have given up during the planning.
    precondition.checkRevision(base.revision);
    return log.call(
            current ->
                current
                    .submit(command)
                    .thenApply(
                        isAccepted ->
                            Optional.of(current.getState().getTimeMillis())
                                .filter(_ -> isAccepted)))
        .join();
  }

  private static Set<Integer> collectUsedTableIds(SequencerState state) {
    return state.getCatalog().tables().stream()
        .map(TableDefinition::id)
        .filter(state.getWindows()::hasHadInput)
        .collect(Collectors.toSet());
  }

  private static Optional<String> findDeletion(Catalog before, Catalog after) {
    return Stream.concat(
            before.views().stream()
                .filter(view -> after.findView(view.id()).isEmpty())
                .map(view -> "DROP VIEW " + view.name()),
            before.tables().stream()
                .filter(table -> after.findTable(table.id()).isEmpty())
                .map(table -> "DROP TABLE " + table.name()))
        .findFirst();
  }

  private static boolean containsDefinitions(Catalog catalog, Catalog other) {
    return catalog.tables().containsAll(other.tables())
        && catalog.views().containsAll(other.views())
        && catalog.queries().containsAll(other.queries())
        && catalog.functions().containsAll(other.functions());
  }

  /** A repeated statement changes nothing, but the switch of the first one may still be ahead. */
  private static long getEffectiveMillis(
      SequencerState state, Catalog before, PlannedScript script, long commitMillis) {
    Catalog after = script.catalog();
    WindowTable windows = state.getWindows();
    Stream<Long> changeTimes =
        after.views().stream()
            .filter(view -> !before.views().contains(view) || isTableRedefined(view, before, after))
            .flatMap(view -> windows.findDefinitionStart(view.id()).stream());
    Stream<Long> scheduledTimes =
        script.targetIds().stream()
            .map(
                id ->
                    windows
                        .findDefinitionStart(id)
                        .orElseGet(() -> windows.getColumnSwitchMillis(id)))
            .filter(startMillis -> startMillis > state.getTimeMillis());
    long effectiveMillis =
        Stream.concat(changeTimes, scheduledTimes).reduce(Math::max).orElse(commitMillis);
    // The first window of a new table starts before the table exists.
    boolean createsTable =
        after.tables().stream().anyMatch(table -> before.findTable(table.id()).isEmpty());
    return createsTable ? Math.max(effectiveMillis, commitMillis) : effectiveMillis;
  }

  /**
   * The start of a view by event time is an event time, which no clock can tell from the present.
   */
  private static Map<Integer, Long> findLaterStarts(
      SequencerState state, Catalog before, Catalog after) {
    Map<Integer, Long> starts = new HashMap<>();
    for (ViewDefinition view : after.views()) {
      long startMillis = state.getWindows().findDefinitionStart(view.id()).orElse(0L);
      if (before.findView(view.id()).isEmpty()
          && startMillis > (view.isByEventTime() ? 0 : state.getTimeMillis())) {
        starts.put(view.id(), startMillis);
      }
    }
    return starts;
  }

  private static Map<Integer, Long> findStateStarts(
      SequencerState state, Catalog before, Catalog after) {
    Map<Integer, Long> starts = new HashMap<>();
    for (ViewDefinition view : after.views()) {
      before
          .findView(view.id())
          .filter(old -> !old.equals(view) || isTableRedefined(view, before, after))
          .flatMap(_ -> state.getWindows().findStateRestart(view))
          .ifPresent(startMillis -> starts.put(view.id(), startMillis));
    }
    return starts;
  }

  private static boolean isTableRedefined(ViewDefinition view, Catalog before, Catalog after) {
    return view.listScans().stream()
        .map(ViewDefinition::tableId)
        .anyMatch(
            id ->
                !after
                    .findTable(id)
                    .orElseThrow()
                    .extendsColumnsOf(before.findTable(id).orElseThrow()));
  }

  private static int getFeatureLevel(SequencerState state) {
    return state.getFeatureLevels().getCommittedLevel();
  }

  private <T> CompletableFuture<T> runPlanner(Function<SqlPlanner, T> task) {
    try {
      return CompletableFuture.supplyAsync(
          () -> {
            try (PlannerJars plannerJars = new PlannerJars(udfJars, jars.cache(), jars)) {
              int level = log.read(CatalogService::getFeatureLevel).join();
              return task.apply(plannerJars.createPlanner().withFeatureLevel(level));
            }
          },
          plannerThread);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(
          new UnavailableException(
              "the script was not applied: " + MAX_QUEUED_REQUESTS + " SQL requests are waiting"));
    }
  }
}
