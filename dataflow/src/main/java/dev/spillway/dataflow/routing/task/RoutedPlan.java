package dev.spillway.dataflow.routing.task;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;
import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.engine.PartialValidator;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.PlanSize;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.Stall;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A plan with its measured cost and its current use on this node. */
public final class RoutedPlan {
  /**
   * With more backlog, a new worker gets full tasks at once, without a warm-up or a timed first
   * piece. They are late in either case, and a saturated router cannot afford the round trips.
   */
  public static final long URGENT_BACKLOG_NANOS = 300 * MILLISECOND;

  /** The time constant of the recent input and service. */
  static final double INPUT_MEMORY_SECONDS = 0.5;

  private static final double INITIAL_NANOS_PER_RECORD = 10_000;

  /** The estimate follows about this much of the latest CPU time. */
  private static final double COST_MEMORY_NANOS = 300 * MILLISECOND;

  /** With this and the next limit, one task cannot distort the estimate by much. */
  private static final double MAX_SAMPLE_NANOS = 40 * MILLISECOND;

  /** A batch that overstates its record count looks free of cost. */
  private static final double MAX_COST_DECREASE_FACTOR = 8;

  /** This many short stalls are reported as one, as when two models keep evicting each other. */
  private static final int RECURRING_STALL_COUNT = 3;

  private static final int MAX_WARM_UP_FAILURE_COUNT = 3;

  /** Exceeds the gaps between the attempts at a record that ends executors. */
  private static final long SLOW_MEMORY_NANOS = 10 * SECOND;

  public final int id;
  public final TablePlan plan;
  public final int encodedBytes;
  public final boolean callsUdf;
  public final Set<FunctionDefinition> functions;
  public final UdfPool udfPool;
  public final PartialValidator validator;
  public final PartialSizes partialSizes = new PartialSizes();

  /** The open tasks of one record that have ended an executor, and now run only on fresh ones. */
  public final SequencedSet<Task> suspects = new LinkedHashSet<>();

  int openJobCount;
  public IsolationGroup isolationGroup = IsolationGroup.WITHOUT_UDFS;

  /** Whether the catalog holds this plan. */
  boolean isDeployed;

  /** Records that are committed and have no partial yet. */
  public long backlogRecordCount;

  /** Committed records, decaying over a few seconds. */
  public double recentRecordCount;

  /** The estimated cost of the attempts sent, with the same decay. The lowest plan runs first. */
  public double recentServiceNanos;

  /**
   * The CPU time that the warm-up's cost counts as. Tasks replace it with their own time, so a
   * small, cold first task changes the estimate little, while costly input corrects it at once.
   */
  private double warmUpWeightNanos = COST_MEMORY_NANOS;

  private double warmUpNanosPerRecord = INITIAL_NANOS_PER_RECORD;
  private double cpuNanos;
  private double recordCount;
  private double abortedNanosPerStep;
  private long longestRecordNanos;
  private long remainingSlowNanos;
  private int warmUpFailureCount;
  private @Nullable PlanStall stall;

  /** The latest of the short stalls that have followed each other while the plan was slow. */
  private Optional<Stall> shortStall = Optional.empty();

  private int shortStallCount;

  public RoutedPlan(int id, TablePlan plan) {
    this.id = id;
    this.plan = plan;
    callsUdf = plan.callsUdf();
    functions =
        plan.views().stream()
            .flatMap(ViewDefinition::listFunctions)
            .collect(Collectors.toUnmodifiableSet());
    udfPool = UdfPool.forViews(plan.views());
    encodedBytes = PlanSize.measureEncoding(plan::writeTo);
    validator = new PartialValidator(plan);
  }

  /** Returns the cores that the recent attempts have used. */
  public double getServiceCores() {
    return Nanos.toSeconds(recentServiceNanos) / INPUT_MEMORY_SECONDS;
  }

  public int getTableId() {
    return plan.table().id();
  }

  void advance(long elapsedNanos, double decay) {
    recentRecordCount *= decay;
    recentServiceNanos *= decay;
    remainingSlowNanos = Math.max(0, remainingSlowNanos - elapsedNanos);
    suspects.removeIf(task -> !task.isOpen());
    shortStallCount = isSlow() ? shortStallCount : 0;
    if (openJobCount == 0) {
      endStall();
    } else if (stall != null) {
      stall.advance(elapsedNanos);
    }
  }

  public @Nullable PlanStall getStall() {
    return stall;
  }

  public PlanStall getOrStartStall() {
    if (stall == null) {
      stall = new PlanStall(this);
    }
    return stall;
  }

  public void endStall() {
    if (stall != null) {
      shortStall = stall.finish();
      shortStallCount = shortStall.isPresent() ? shortStallCount + 1 : 0;
      if (shortStallCount == RECURRING_STALL_COUNT) {
        shortStall.ifPresent(stall::logReport);
      }
      stall = null;
    }
  }

  Optional<Stall> findStallReport() {
    return Optional.ofNullable(stall)
        .flatMap(PlanStall::findReport)
        .or(() -> shortStall.filter(_ -> shortStallCount >= RECURRING_STALL_COUNT));
  }

  /** Returns whether the plan waits for one record, so that further executors cannot help it. */
  public boolean isBlocked() {
    return stall != null && stall.getBlockingTask() != null;
  }

  /** Returns the backlog that executors can reduce now. */
  public long getActiveBacklogCount() {
    return stall == null ? backlogRecordCount : 0;
  }

  /** Returns whether one record has recently blocked an executor for long, or ended it. */
  public boolean isSlow() {
    return remainingSlowNanos > 0 || stall != null || !suspects.isEmpty();
  }

  public void markSlow() {
    remainingSlowNanos = SLOW_MEMORY_NANOS;
  }

  /**
   * Returns the part of the cost of {@code records} that smaller tasks are known to divide. Each
   * piece of a batch repeats its decompression, so the measured cost alone does not show that.
   */
  public long estimateDivisibleNanos(long records) {
    return (long) (records * Math.min(abortedNanosPerStep, getNanosPerRecord()));
  }

  public long getLongestRecordNanos() {
    return longestRecordNanos;
  }

  /** Notes a task of one record whose UDF call was slow. */
  public void recordSlowRecord(long costNanos) {
    longestRecordNanos = Math.max(longestRecordNanos, costNanos);
    recordAbortedTask(costNanos, 1);
  }

  /** Replaces the estimate, with so little weight that a single slow record is soon forgotten. */
  public void recordAbortedTask(long costNanos, long stepCount) {
    abortedNanosPerStep = (double) costNanos / stepCount;
    warmUpWeightNanos = 0;
    cpuNanos = MAX_SAMPLE_NANOS;
    recordCount = MAX_SAMPLE_NANOS / abortedNanosPerStep;
  }

  /** Lets completed tasks correct the cost of an aborted one, which one slow record can cause. */
  public void recordDivisibleCost(long costNanos, long taskRecordCount) {
    abortedNanosPerStep =
        Math.clamp(
            (double) costNanos / taskRecordCount, abortedNanosPerStep / 2, abortedNanosPerStep);
  }

  public double getNanosPerRecord() {
    return (cpuNanos + warmUpWeightNanos)
        / (recordCount + warmUpWeightNanos / warmUpNanosPerRecord);
  }

  /** Returns whether a task of real input has been timed. */
  public boolean isMeasured() {
    return recordCount > 0;
  }

  public long estimateNanos(long records) {
    return (long) (records * getNanosPerRecord());
  }

  public boolean hasInput() {
    return backlogRecordCount > 0 || recentRecordCount >= 1;
  }

  public void recordTaskCost(long taskCpuNanos, long taskRecordCount) {

    double records =
        Math.min(
            (double) taskRecordCount,
            Math.max(1, MAX_COST_DECREASE_FACTOR * taskCpuNanos / getNanosPerRecord()));
    double weight = Math.min(1, MAX_SAMPLE_NANOS / taskCpuNanos);
    double decay = 1 - weight * taskCpuNanos / COST_MEMORY_NANOS;
    cpuNanos = cpuNanos * decay + weight * taskCpuNanos;
    recordCount = recordCount * decay + weight * records;
    warmUpWeightNanos = Math.max(0, warmUpWeightNanos - taskCpuNanos);
  }

  /** Uses the cost on synthetic input until a real task has been measured. */
  public void recordWarmUp(long nanosPerRecord) {
    if (nanosPerRecord > 0) {
      warmUpFailureCount = 0;
      if (recordCount == 0) {
        warmUpNanosPerRecord = (double) nanosPerRecord;
      }
    }
  }

  /** Synthetic input can be poison too. A silent exit may be a kill, so it must repeat. */
  public void recordWarmUpFailure(boolean isReported) {
    warmUpFailureCount += isReported ? MAX_WARM_UP_FAILURE_COUNT : 1;
  }

  boolean isWarmUpSafe() {
    return warmUpFailureCount < MAX_WARM_UP_FAILURE_COUNT;
  }

  public boolean hasUrgentBacklog() {
    return estimateNanos(backlogRecordCount) > URGENT_BACKLOG_NANOS;
  }
}
