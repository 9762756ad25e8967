package dev.spillway.dataflow;

import dev.spillway.engine.Combiner;
import dev.spillway.engine.SyntheticInput;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Combines, merges and encodes synthetic windows of each new table plan, so that the JIT has
 * compiled this code before the first burst. Each step is a short task of its own, which lets real
 * windows pass between steps.
 */
final class WarmUp {
  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int PARTIAL_COUNT = 8;
  private static final int RECORDS_PER_PARTIAL = 500;
  private static final int MAX_PARTIAL_BYTES = 2 << 20;
  private static final int KEY_GROUP_COUNT = 2;

  private final Scheduler compute;
  private final int roundCount;
  private final Set<TablePlan> runningPlans = ConcurrentHashMap.newKeySet();
  private Catalog catalog = Catalog.EMPTY;
  private Set<TablePlan> warmPlans = Set.of();

  WarmUp(Scheduler compute, int roundCount) {
    this.compute = compute;
    this.roundCount = roundCount;
  }

  /** Starts the warm-up of each plan that the previous catalog did not have. Main loop only. */
  void includeCatalog(Catalog current) {
    if (roundCount == 0 || current.equals(catalog)) {
      return;
    }
    catalog = current;
    List<TablePlan> plans = current.tables().stream().map(current::getTablePlan).toList();
    for (TablePlan plan : plans) {
      if (!warmPlans.contains(plan)) {
        TablePlan withoutUdfs = UdfRemover.removeCalls(plan);
        runningPlans.add(withoutUdfs);
        compute.execute(() -> runStep(withoutUdfs, new ArrayList<>(), 0));
      }
    }
    warmPlans = new HashSet<>(plans);
  }

  boolean isFinished() {
    return runningPlans.isEmpty();
  }

  /** Skips the remaining steps of the plans included so far. */
  void cancel() {
    runningPlans.clear();
  }

  private void runStep(TablePlan plan, List<ByteBuffer> partials, int step) {
    if (!runningPlans.contains(plan)) {
      return;
    }
    if (step < PARTIAL_COUNT) {
      TaskExecutor executor = new TaskExecutor(plan, ClassLoader.getPlatformClassLoader());
      partials.add(executor.execute(SyntheticInput.generate(plan, getRecordCount(plan), step)));
    } else {
      runWindow(plan, partials);
    }
    if (step + 1 < PARTIAL_COUNT + roundCount) {
      compute.schedule(STEP_INTERVAL_NANOS, () -> runStep(plan, partials, step + 1));
    } else {
      runningPlans.remove(plan);
    }
  }

  /** No admission control limits this input, and views can compute long strings from it. */
  private static int getRecordCount(TablePlan plan) {
    double recordBytes = 1;
    for (ViewDefinition view : plan.views()) {
      recordBytes += LengthBound.sumComputedBytes(view.listRecordExpressions(), 0, true);
      recordBytes += LengthBound.sumComputedBytes(view.listGroupExpressions(), 0, true);
    }
    return (int) Math.clamp(MAX_PARTIAL_BYTES / recordBytes, 1, RECORDS_PER_PARTIAL);
  }

  private static void runWindow(TablePlan plan, List<ByteBuffer> partials) {
    Combiner combiner = new Combiner(plan);
    partials.forEach(combiner::add);
    for (ViewDefinition view : plan.views()) {
      ByteBuffer rows = combiner.split(view.id(), KEY_GROUP_COUNT)[0];
      WindowMerger merger = new WindowMerger(plan, view.id());
      // The first contribution inserts every key, and the second finds every key.
      merger.add(rows);
      merger.add(rows);
      if (view.getDistribution().isRanked()) {
        ByteBuffer candidates = merger.selectCandidates(0, view.windowMillis(), 1).getFirst();
        merger = new WindowMerger(plan, view.id());
        merger.addCandidates(candidates);
      }
      merger.finish(0, view.windowMillis()).encodeAll();
    }
  }
}
