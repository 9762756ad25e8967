package dev.spillway.server.node;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.SequencerState;
import dev.spillway.server.api.Precondition;
import dev.spillway.sql.PlanUpgrade;
import dev.spillway.sql.PlannedScript;
import dev.spillway.sql.SqlException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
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
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private StoredPlans() {}

  /** Blocks until the cluster has upgraded its plans. */
  static void upgradePlans(LogAccess log, CatalogService catalogs) throws InterruptedException {
    while (!log.isRemoved() && log.read(StoredPlans::needsUpgrade).join()) {
      try {
        if (log.readLatest(StoredPlans::hasOutdatedPlans).join()) {
          catalogs.update(StoredPlans::createEditor, Precondition.NONE).join();
          LOG.info("Corrected the plans that an earlier release stored");
        } else {
          // A new cluster need not load the planner.
          var _ = log.submit(new Command.PutSystemValues(MARKERS)).join();
        }
        return;
      } catch (CompletionException e) {
        if (e.getCause() instanceof SqlException refusal) {
          LOG.error(
              "Cannot correct the plans that an earlier release stored; the next start tries again: {}",
              refusal.getReason());
          return;
        }
        if (!(e.getCause() instanceof UnavailableException)) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static CatalogService.Editor createEditor(SequencerState state) {
    boolean needsRewrite = state.getValues().getByPrefix(REWRITE_KEY).isEmpty();
    boolean needsRefresh = needsUpgrade(state);
    return (planner, stored) -> {
      Catalog catalog = needsRewrite ? PlanUpgrade.upgradeCatalog(stored) : stored;
      return new CatalogService.Edit(
          new PlannedScript(needsRefresh ? planner.refreshPlans(catalog) : catalog, Set.of()),
          MARKERS);
    };
  }

  private static boolean hasOutdatedPlans(SequencerState state) {
    return needsUpgrade(state) && !state.getCatalog().tables().isEmpty();
  }

  private static boolean needsUpgrade(SequencerState state) {
    return state.getValues().getByPrefix(REFRESH_KEY).isEmpty();
  }
}
