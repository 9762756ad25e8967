package dev.spillway.simulator;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.workload.Batch;
import java.util.HashSet;
import java.util.Set;

/**
 * Measures the time for which a correct cluster may refuse a waiting batch: from a refusal by the
 * key limit to the end of a long window whose acknowledged events exceed that limit. The time
 * counts only if the next window admits a batch, so a stall never does.
 */
final class KeyLimitTimer implements Checker {
  /** With such windows, the progress timeout suffices for one batch per window. */
  private static final long MAX_SHORT_WINDOW_MILLIS = 2000;

  /** Twice the most that a sweep has needed. See journal/bugs/t2-progress-timeout.md. */
  private static final long MAX_BLOCKED_MILLIS = 60_000;

  private final World world;
  private final long windowMillis;

  /** The keys of the latest window that has an acknowledged batch. */
  private final Set<Integer> keys = new HashSet<>();

  private long windowEndMillis;
  private long firstRefusalMillis = Long.MAX_VALUE;
  private long blockedMillis;
  private boolean isStarted;

  KeyLimitTimer(World world) {
    this.world = world;
    windowMillis =
        world.scenario().schema().getCatalog().views().stream()
            .mapToLong(ViewDefinition::windowMillis)
            .max()
            .orElseThrow();
  }

  /** Refusals before this call do not count. */
  void start() {
    isStarted = true;
  }

  long getBlockedMillis() {
    return windowMillis > MAX_SHORT_WINDOW_MILLIS ? Math.min(blockedMillis, MAX_BLOCKED_MILLIS) : 0;
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (batch.getTableId() != Schema.TABLE_ID) {
      return;
    }
    if (answer.isAcknowledged()) {
      addKeys(batch, answer.arrivalMillis());
    } else if (isStarted
        && answer.status() == AppendResult.Status.REFUSED
        && answer.message().contains("keys")
        && keys.size() > world.scenario().dataflow().maxKeysPerWindow()) {
      firstRefusalMillis = Math.min(firstRefusalMillis, world.getTrueWallMillis());
    }
  }

  private void addKeys(Batch batch, long arrivalMillis) {
    long endMillis = (arrivalMillis / windowMillis + 1) * windowMillis;
    if (endMillis > windowEndMillis) {
      if (endMillis == windowEndMillis + windowMillis) {
        blockedMillis +=
            Math.max(0, Math.min(windowEndMillis, world.getTrueWallMillis()) - firstRefusalMillis);
      }
      windowEndMillis = endMillis;
      firstRefusalMillis = Long.MAX_VALUE;
      keys.clear();
    }
    if (endMillis == windowEndMillis) {
      batch.events().stream()
          .filter(event -> !event.isMalformed())
          .forEach(event -> keys.add(event.product()));
    }
  }
}
