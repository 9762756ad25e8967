package dev.spillway.server.node;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.SequencerState;
import dev.spillway.server.api.NodeService.SqlResult;
import dev.spillway.sql.SqlPlanner;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Changes the catalog by compare-and-set: it plans against one version, and plans again if another
 * node commits first. Planning has its own thread, because loading the planner takes seconds.
 */
final class CatalogService {
  private static final int MAX_QUEUED_REQUESTS = 64;
  private static final int MAX_ATTEMPTS = 32;

  private record Version(long number, Catalog catalog) {}

  private final LogAccess log;
  private final ClassLoader udfs;
  private final Executor plannerThread =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
          Thread.ofPlatform().name("sql-planner").daemon().factory());

  CatalogService(LogAccess log, ClassLoader udfs) {
    this.log = log;
    this.udfs = udfs;
  }

  /** {@code edit} may run more than once. */
  CompletableFuture<SqlResult> update(BiFunction<SqlPlanner, Catalog, Catalog> edit) {
    return runOnPlannerThread(() -> commitEdit(edit));
  }

  CompletableFuture<String> explain(String viewNameOrSql) {
    return runOnPlannerThread(
        () ->
            new SqlPlanner(udfs)
                .explain(log.readLatest(SequencerState::getCatalog).join(), viewNameOrSql));
  }

  private SqlResult commitEdit(BiFunction<SqlPlanner, Catalog, Catalog> edit) {
    SqlPlanner planner = new SqlPlanner(udfs);
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      Version base =
          log.readLatest(state -> new Version(state.getCatalogVersion(), state.getCatalog()))
              .join();
      Catalog edited = edit.apply(planner, base.catalog);
      if (edited.equals(base.catalog)
          || log.submit(new Command.UpdateCatalog(base.number, edited)).join()) {
        return log.read(state -> new SqlResult(edited, getEffectiveMillis(state, edited))).join();
      }
    }
    throw new UnavailableException(
        "the script was not applied: other scripts changed the catalog " + MAX_ATTEMPTS + " times");
  }

  private static long getEffectiveMillis(SequencerState state, Catalog catalog) {
    return catalog.views().stream()
        .map(view -> state.getWindows().findDefinitionStart(view.id()))
        .flatMap(Optional::stream)
        .reduce(state.getTimeMillis(), Math::max);
  }

  private <T> CompletableFuture<T> runOnPlannerThread(Supplier<T> task) {
    try {
      return CompletableFuture.supplyAsync(task, plannerThread);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(
          new UnavailableException(
              "the script was not applied: " + MAX_QUEUED_REQUESTS + " SQL requests are waiting"));
    }
  }
}
