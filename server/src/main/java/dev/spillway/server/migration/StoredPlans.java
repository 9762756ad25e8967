package dev.spillway.server.migration;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.catalog.CatalogService;
import dev.spillway.server.log.LogAccess;
import dev.spillway.sql.catalog.PlannedScript;
import dev.spillway.sql.diagnostic.SqlException;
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
