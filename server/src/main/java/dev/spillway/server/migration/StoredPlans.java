package dev.spillway.server.migration;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.catalog.CatalogService;
import dev.spillway.server.log.LogAccess;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.sql.catalog.PlannedScript;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.migration.PlanReconciliation;
import dev.spillway.sql.migration.PlanRefresh;
import dev.spillway.sql.migration.PlanUpgrade;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies {@link PlanUpgrade} and then compiles the statements again, once per cluster. An affected
 * view switches at its next window.
 */
final class StoredPlans {
  private static final Logger LOG = LoggerFactory.getLogger(StoredPlans.class);
  private static final String REWRITE_KEY = "plan-upgrade/0.3.0";
  private static final String REFRESH_KEY = "plan-upgrade/0.6.0";
  private static final String RECONCILIATION_KEY = "plan-upgrade/0.8.0";
  private static final String RECONCILIATION_PURPOSE = "compile the views for feature level 2";
  private static final Map<String, String> MARKERS =
      Map.of(REWRITE_KEY, "applied", REFRESH_KEY, "applied");

  private StoredPlans() {}

  /** Blocks until the cluster has upgraded its plans. */
  static void upgradePlans(LogAccess log, CatalogService catalogs) throws InterruptedException {
    if (!log.read(StoredPlans::needsUpgrade).join()) {
      return;
    }
    if (log.retryWhileUnavailable(() -> log.readLatest(StoredPlans::hasOutdatedPlans))
        .orElse(false)) {
      update(log, catalogs, StoredPlans::createEditor, "correct the plans of an earlier release");
    } else {
      // A new cluster need not load the planner.
      var _ = log.retryWhileUnavailable(() -> log.submit(new Command.PutSystemValues(MARKERS)));
    }
  }

  /**
   * Applies {@link PlanReconciliation} once the cluster has feature level 2. It blocks only if the
   * cluster has that level already.
   */
  static void reconcilePlans(LogAccess log, CatalogService catalogs) throws InterruptedException {
    if (log.read(state -> state.getFeatureLevels().getCommittedLevel() > 1).join()) {
      reconcileOnce(log, catalogs);
      return;
    }
    Runnable reconciliation =
        () -> {
          try {
            reconcileOnce(log, catalogs);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } catch (RuntimeException e) {
            LOG.error("Cannot {}; the next start tries again", RECONCILIATION_PURPOSE, e);
          }
        };
    var _ =
        catalogs
            .getSecondLevel()
            .thenRunAsync(reconciliation, Thread.ofVirtual().name("plan-reconciliation")::start);
  }

  /** It plans first, because a commit without a change would fail the clients' preconditions. */
  private static void reconcileOnce(LogAccess log, CatalogService catalogs)
      throws InterruptedException {
    if (!log.read(state -> state.getValues().getByPrefix(RECONCILIATION_KEY).isEmpty()).join()) {
      return;
    }
    Map<String, String> marker = Map.of(RECONCILIATION_KEY, "applied");
    boolean needsChange =
        !log.read(state -> state.getCatalog().views().isEmpty()).join()
            && log.retryWhileUnavailable(() -> catalogs.inspectCatalog(StoredPlans::checkPlans))
                .orElse(false);
    if (needsChange) {
      CatalogService.Editor editor =
          (planner, stored) ->
              createEdit(PlanReconciliation.reconcileCatalog(planner, stored).catalog(), marker);
      update(log, catalogs, _ -> editor, RECONCILIATION_PURPOSE);
    } else {
      var _ = log.retryWhileUnavailable(() -> log.submit(new Command.PutSystemValues(marker)));
    }
  }

  /** Logs the views that stay outdated, and returns whether any other must change. */
  private static boolean checkPlans(SqlPlanner planner, Catalog stored) {
    PlanReconciliation.Result result = PlanReconciliation.reconcileCatalog(planner, stored);
    if (!result.outdatedNames().isEmpty()) {
      LOG.warn(
          "The views {} keep the plans of an earlier release, because their texts now compile to other results. One with running state gets a corrected plan with the next replacement that changes its aggregate, and any other with CREATE OR REPLACE VIEW",
          result.outdatedNames());
    }
    return !result.catalog().equals(stored);
  }

  /** Pins the functions of release 0.1.0, which stored no jars, to this node's. */
  static void pinFunctions(LogAccess log, CatalogService catalogs) throws InterruptedException {
    for (FunctionDefinition function : log.read(SequencerState::getCatalog).join().functions()) {
      if (function.jarHashes().isEmpty()) {
        CatalogService.Editor editor =
            (planner, catalog) ->
                createEdit(
                    catalog.functions().contains(function)
                        ? planner.pinFunction(catalog, function)
                        : catalog,
                    Map.of());
        update(log, catalogs, _ -> editor, "pin function " + function.name() + " to the jars");
      }
    }
  }

  private static void update(
      LogAccess log,
      CatalogService catalogs,
      Function<SequencerState, CatalogService.Editor> editors,
      String purpose)
      throws InterruptedException {
    try {
      var _ = log.retryWhileUnavailable(() -> catalogs.update(editors, Precondition.NONE));
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof SqlException refusal)) {
        throw e;
      }
      LOG.error("Cannot {}; the next start tries again: {}", purpose, refusal.getReason());
    }
  }

  private static CatalogService.Edit createEdit(Catalog catalog, Map<String, String> values) {
    return new CatalogService.Edit(new PlannedScript(catalog, Set.of()), values);
  }

  private static CatalogService.Editor createEditor(SequencerState state) {
    boolean needsRewrite = state.getValues().getByPrefix(REWRITE_KEY).isEmpty();
    boolean needsRefresh = needsUpgrade(state);
    return (planner, stored) -> {
      Catalog catalog = needsRewrite ? PlanUpgrade.upgradeCatalog(stored) : stored;
      return createEdit(
          needsRefresh ? PlanRefresh.refreshCatalog(planner, catalog) : catalog, MARKERS);
    };
  }

  private static boolean hasOutdatedPlans(SequencerState state) {
    return needsUpgrade(state) && !state.getCatalog().tables().isEmpty();
  }

  private static boolean needsUpgrade(SequencerState state) {
    return state.getValues().getByPrefix(REFRESH_KEY).isEmpty();
  }
}
