package dev.spillway.dataflow;

import dev.spillway.engine.Combiner;
import dev.spillway.engine.SyntheticInput;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.PatternSize;
import dev.spillway.engine.plan.PlanSize;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.running.RunningState;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Combines, merges and encodes synthetic windows of each new table plan, so that the JIT has
 * compiled this code before the first burst. Each step is a short task of its own, which lets real
 * windows pass between steps. No admission control limits this work, so it bounds its own memory.
 */
final class WarmUp {
  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int PARTIAL_COUNT = 8;
  private static final int RECORDS_PER_PARTIAL = 500;
  private static final int MAX_PARTIAL_BYTES = 2 << 20;
  private static final int KEY_GROUP_COUNT = 2;

  private static final int BYTES_PER_GROUP_VALUE = 48;
  private static final int MAX_INPUT_BYTES = 8 << 20;
  private static final int MAX_PATTERN_BYTES = 8 << 20;
  private static final int MAX_RUNNING_PLAN_COUNT = 2;

  // Further plans and views would only run the same code, and delay a start.
  private static final int MAX_UNFINISHED_PLAN_COUNT = 8;
  private static final int MAX_NODE_COUNT = 1_000;

  private final Scheduler compute;
  private final int roundCount;
  private final Queue<TablePlan> queuedPlans = new ConcurrentLinkedQueue<>();

  /** The queued and the running plans that are not cancelled. */
  private final Set<TablePlan> unfinishedPlans = ConcurrentHashMap.newKeySet();

  private final AtomicInteger runningPlanCount = new AtomicInteger();

  private Catalog catalog = Catalog.EMPTY;
  private Set<TablePlan> warmPlans = Set.of();

  WarmUp(Scheduler compute, int roundCount) {
    this.compute = compute;
    this.roundCount = roundCount;
  }

  /** Starts the warm-up of each plan that the previous catalog did not have. Main loop only. */
  void includeCatalog(Catalog current) {
    if (roundCount == 0) {
      return;
    }
    if (!current.equals(catalog)) {
      catalog = current;
      queuePlans(
          current.tables().stream().map(current::getTablePlan).map(WarmUp::selectViews).toList());
    }
    while (runningPlanCount.get() < MAX_RUNNING_PLAN_COUNT && !queuedPlans.isEmpty()) {
      runningPlanCount.incrementAndGet();
      startNextPlan();
    }
  }

  private void queuePlans(List<TablePlan> plans) {
    Set<TablePlan> previousPlans = warmPlans;
    warmPlans = new HashSet<>(plans);
    unfinishedPlans.retainAll(warmPlans);
    queuedPlans.retainAll(warmPlans);
    for (TablePlan plan : plans) {
      if (!previousPlans.contains(plan) && unfinishedPlans.size() < MAX_UNFINISHED_PLAN_COUNT) {
        unfinishedPlans.add(plan);
        queuedPlans.add(plan);
      }
    }
  }

  private static TablePlan selectViews(TablePlan plan) {
    List<ViewDefinition> views = new ArrayList<>();
    long remainingNodeCount = MAX_NODE_COUNT;
    for (ViewDefinition view : plan.views()) {
      long nodeCount = PlanSize.countNodes(view);
      if (nodeCount <= remainingNodeCount) {
        views.add(view);
        remainingNodeCount -= nodeCount;
      }
    }
    return UdfRemover.removeCalls(new TablePlan(plan.table(), views));
  }

  boolean isFinished() {
    return unfinishedPlans.isEmpty();
  }

  /** Returns a condition that holds once the plans included so far are finished or replaced. */
  BooleanSupplier createFinishCondition() {
    List<TablePlan> awaitedPlans = new ArrayList<>(unfinishedPlans);
    return () -> {
      awaitedPlans.retainAll(unfinishedPlans);
      return awaitedPlans.isEmpty();
    };
  }

  /** Skips the remaining steps of the plans included so far. */
  void cancel() {
    queuedPlans.clear();
    unfinishedPlans.clear();
  }

  private void startNextPlan() {
    TablePlan plan = queuedPlans.poll();
    if (plan == null) {
      runningPlanCount.decrementAndGet();
    } else {
      compute.execute(() -> runStep(plan, new ArrayList<>(), 0));
    }
  }

  private void runStep(TablePlan plan, List<ByteBuffer> partials, int step) {
    if (step == 0 && PatternSize.estimateBytes(plan.views()) > MAX_PATTERN_BYTES) {
      unfinishedPlans.remove(plan);
    }
    if (!unfinishedPlans.contains(plan)) {
      startNextPlan();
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
      unfinishedPlans.remove(plan);
      startNextPlan();
    }
  }

  /** Each record can be a new group with long strings, and holds every column of the table. */
  private static int getRecordCount(TablePlan plan) {
    double recordBytes = 1;
    for (ViewDefinition view : plan.views()) {
      recordBytes += BYTES_PER_GROUP_VALUE * (view.groupKeys().size() + view.aggregates().size());
      recordBytes += LengthBound.sumComputedBytes(view.listRecordExpressions(), 0, true);
      recordBytes += LengthBound.sumComputedBytes(view.listGroupExpressions(), 0, true);
    }
    double inputRecordCount = (double) MAX_INPUT_BYTES / PlanSize.measureEncoding(plan::writeTo);
    return (int)
        Math.clamp(
            Math.min(MAX_PARTIAL_BYTES / recordBytes, inputRecordCount), 1, RECORDS_PER_PARTIAL);
  }

  private static void runWindow(TablePlan plan, List<ByteBuffer> partials) {
    Combiner combiner = new Combiner(plan);
    partials.forEach(combiner::add);
    for (ViewDefinition view : plan.views()) {
      ByteBuffer rows = combiner.split(view.id(), KeyGroups.onePerPartition(KEY_GROUP_COUNT))[0];
      WindowMerger merger = new WindowMerger(plan, view.id());
      // The first contribution inserts every key, and the second finds every key.
      merger.add(rows);
      merger.add(rows);
      if (Collector.isCollector(view)) {
        merger.finishSteps().encodeAll();
        continue;
      }
      if (view.window().hasRunningState()) {
        merger = runSteps(view, merger, rows);
      }
      if (view.getDistribution().isRanked()) {
        ByteBuffer candidates =
            merger.selectCandidates(0, view.windowMillis(), KeyGroups.SINGLE).getFirst();
        merger = StageGraph.forWindow(view).stages().get(1).createTable();
        merger.addCandidates(candidates);
      }
      merger.finish(0, view.windowMillis()).encodeAll();
    }
  }

  /** Passes {@code rows} through running state, and returns the table of a step's groups. */
  private static WindowMerger runSteps(ViewDefinition view, WindowMerger pane, ByteBuffer rows) {
    WindowMerger result = StageGraph.forWindow(view).stages().getFirst().createTable();
    long startMillis = view.window().getStepEnd(0);
    try (RunningState state =
        new RunningState(view, KeyGroups.onePerPartition(KEY_GROUP_COUNT), 0, startMillis)) {
      state.addRows(rows);
      long nextMillis = view.window().getStepEnd(startMillis);
      state.advanceTo(nextMillis);
      state.finishStep(pane, view.window().getStepEnd(nextMillis), result::add);
      state.advanceTo(nextMillis + view.window().sizeMillis());
    }
    return result;
  }
}
