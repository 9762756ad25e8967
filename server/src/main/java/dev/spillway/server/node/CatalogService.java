package dev.spillway.server.node;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.LogListener;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.CatalogChange;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.DiscardedWindows;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.WindowTable;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.NodeService.SqlResult;
import dev.spillway.sql.PlannedScript;
import dev.spillway.sql.SqlException;
import dev.spillway.sql.SqlFiles;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.transport.Clock;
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
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the catalog by compare-and-set: it plans against one version, and plans again if another
 * node commits first. Planning has its own thread, because loading the planner takes seconds.
 */
final class CatalogService implements LogListener {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogService.class);
  private static final int MAX_QUEUED_REQUESTS = 64;
  private static final int MAX_ATTEMPTS = 32;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /**
   * A change of the catalog, and the entries of the key-value store that commit with it.
   *
   * @param statedSubjects the definitions that a client's script names, changed or not
   */
  record Edit(PlannedScript script, Map<String, String> values, Set<String> statedSubjects) {
    Edit(PlannedScript script, Map<String, String> values) {
      this(script, values, Set.of());
    }
  }

  interface Editor {
    Edit planEdit(SqlPlanner planner, Catalog catalog);
  }

  /** For {@code isConflict}, see {@link RequestOrder#findConflicts}. */
  private record Version(
      long number, Catalog catalog, Predicate<String> isConflict, Editor editor) {}

  private final LogAccess log;
  private final JarStore jars;
  private final CatalogBudget budget = new CatalogBudget(Runtime.getRuntime().maxMemory());
  private final List<Path> udfJars;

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

  private volatile boolean isEditing;

  CatalogService(LogAccess log, JarCache jarCache, List<Path> udfJars) {
    this.log = log;
    this.udfJars = udfJars;
    jars = new JarStore(log, jarCache);
  }

  @Override
  public void onViewDropped(DiscardedWindows windows) {
    if (isEditing) {
      discardedWindows.put(windows.viewId(), windows);
    }
  }

  /** {@code edit} may run more than once. */
  CompletableFuture<SqlResult> update(BiFunction<SqlPlanner, Catalog, PlannedScript> edit) {
    return updateWithValues(
        _ -> (planner, catalog) -> new Edit(edit.apply(planner, catalog), Map.of()));
  }

  /** {@code editors} runs on the main loop, with the state whose catalog its result then edits. */
  CompletableFuture<SqlResult> updateWithValues(Function<SequencerState, Editor> editors) {
    return updateInOrder(editors, Clock.SYSTEM.getMonotonicMillis());
  }

  /** See {@link NodeService#executeSql}. */
  CompletableFuture<SqlResult> executeScript(String script, long sentAfterMillis) {
    Editor editor =
        (planner, catalog) ->
            new Edit(
                planner.planScript(catalog, script),
                Map.of(),
                new SqlFiles(List.of(new SqlFiles.File("the script", script, true)))
                    .listTargets(_ -> true));
    return updateInOrder(_ -> editor, sentAfterMillis);
  }

  private CompletableFuture<SqlResult> updateInOrder(
      Function<SequencerState, Editor> editors, long sentAfterMillis) {
    return log.read(_ -> log.getRequestOrder().getEarliestSendMillis(sentAfterMillis))
        .thenCompose(
            sendMillis ->
                runPlanner(
                    planner -> {
                      isEditing = true;
                      try {
                        return commitEdit(planner, sendMillis, editors);
                      } finally {
                        isEditing = false;
                        discardedWindows.clear();
                      }
                    }));
  }

  CompletableFuture<String> explain(String viewNameOrSql) {
    return runPlanner(
        planner ->
            planner.explain(log.readLatest(SequencerState::getCatalog).join(), viewNameOrSql));
  }

  /**
   * Pins the functions that plan version 1 defined to this node's jars, and warns of functions that
   * are pinned to other jars than this node's.
   */
  void pinFunctions() throws IOException, InterruptedException {
    List<String> hashes = jars.cache().importJars(udfJars);
    for (FunctionDefinition function : log.read(SequencerState::getCatalog).join().functions()) {
      if (function.jarHashes().isEmpty()) {
        while (!log.isRemoved() && !tryPinFunction(function)) {
          Thread.sleep(RETRY_DELAY);
        }
      } else if (!hashes.isEmpty() && !function.jarHashes().equals(hashes)) {
        LOG.warn(
            "Function {} keeps the jars {}. CREATE OR REPLACE FUNCTION switches it to this node's, {}",
            function.name(),
            function.jarHashes(),
            hashes);
      }
    }
  }

  /** Returns false if the sequencer is unavailable. */
  private boolean tryPinFunction(FunctionDefinition function) {
    try {
      update(
              (planner, catalog) ->
                  new PlannedScript(
                      catalog.functions().contains(function)
                          ? planner.pinFunction(catalog, function)
                          : catalog,
                      Set.of()))
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnavailableException) {
        return false;
      } else if (e.getCause() instanceof SqlException invalid) {
        LOG.warn(
            "Cannot pin function {} to this node's jars: {}", function.name(), invalid.getReason());
      } else {
        throw e;
      }
    }
    return true;
  }

  /** A script that changes nothing commits too, so that no earlier one can apply after it. */
  private SqlResult commitEdit(
      SqlPlanner planner, long earliestSendMillis, Function<SequencerState, Editor> editors) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      Version base =
          log.readLatest(
                  state ->
                      new Version(
                          state.getCatalogVersion(),
                          state.getCatalog(),
                          log.findConflicts(earliestSendMillis),
                          editors.apply(state)))
              .join();
      Edit edit = base.editor.planEdit(planner, base.catalog);
      Optional<Long> commitMillis = commitCatalog(base, edit);
      if (commitMillis.isPresent()) {
        return log.read(
                state ->
                    new SqlResult(
                        base.catalog,
                        edit.script.catalog(),
                        getEffectiveMillis(state, base.catalog, edit.script, commitMillis.get()),
                        Map.copyOf(discardedWindows)))
            .join();
      }
    }
    throw new UnavailableException(
        "the script was not applied: other scripts changed the catalog " + MAX_ATTEMPTS + " times");
  }

  /** Returns the time of the commit, or nothing if another script has changed the catalog. */
  private Optional<Long> commitCatalog(Version base, Edit edit) {
    Catalog edited = edit.script.catalog();
    Set<String> changedSubjects = RequestOrder.listChangedSubjects(base.catalog, edited);
    RequestOrder.checkSubjects(changedSubjects, base.isConflict);
    budget.checkChange(base.catalog, edited);
    Optional<String> refusalReason =
        log.read(state -> state.findCatalogRefusalReason(edited)).join();
    if (refusalReason.isPresent()) {
      throw new SqlException(refusalReason.get());
    }
    jars.storeJars(edited);
    CatalogChange change = CatalogChange.between(base.catalog, edited);
    Map<String, String> values = new HashMap<>(edit.values);
    values.putAll(RequestOrder.encodeSubjects(changedSubjects, edit.statedSubjects));
    var command = new Command.UpdateCatalog(base.number, change, values);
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

  private static boolean isTableRedefined(ViewDefinition view, Catalog before, Catalog after) {
    return !after
        .findTable(view.tableId())
        .orElseThrow()
        .extendsColumnsOf(before.findTable(view.tableId()).orElseThrow());
  }

  private <T> CompletableFuture<T> runPlanner(Function<SqlPlanner, T> task) {
    try {
      return CompletableFuture.supplyAsync(
          () -> {
            try (PlannerJars plannerJars = new PlannerJars(udfJars, jars.cache(), jars)) {
              return task.apply(plannerJars.createPlanner());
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
