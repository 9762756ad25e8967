package dev.spillway.server.node;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.SequencerState;
import dev.spillway.sql.PlanUpgrade;
import dev.spillway.sql.PlannedScript;
import dev.spillway.sql.SqlException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies {@link PlanUpgrade} once per cluster. An affected view switches at its next window. */
final class StoredPlans {
  private static final Logger LOG = LoggerFactory.getLogger(StoredPlans.class);
  private static final String MARKER_KEY = "plan-upgrade/0.3.0";
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private StoredPlans() {}

  /** Blocks until the cluster has upgraded its plans. */
  static void upgradePlans(LogAccess log, CatalogService catalogs) throws InterruptedException {
    while (!log.isRemoved() && log.read(StoredPlans::needsUpgrade).join()) {
      try {
        Catalog stored =
            log.readLatest(state -> needsUpgrade(state) ? state.getCatalog() : Catalog.EMPTY)
                .join();
        // Most catalogs need no change, and then the node need not load the planner.
        if (!PlanUpgrade.upgradeCatalog(stored).equals(stored)) {
          catalogs
              .update(
                  (_, catalog) -> new PlannedScript(PlanUpgrade.upgradeCatalog(catalog), Set.of()))
              .join();
          LOG.info("Corrected the plans that an earlier release stored");
        }
        var _ = log.submit(new Command.PutSystemValues(Map.of(MARKER_KEY, "applied"))).join();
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

  private static boolean needsUpgrade(SequencerState state) {
    return state.getValues().getByPrefix(MARKER_KEY).isEmpty();
  }
}
