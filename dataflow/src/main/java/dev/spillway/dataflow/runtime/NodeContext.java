package dev.spillway.dataflow.runtime;

import dev.spillway.dataflow.memory.NodeMemory;
import dev.spillway.dataflow.table.LocalMirrors;
import dev.spillway.dataflow.table.TableReader;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.StageMetrics;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.transport.Clock;
import dev.spillway.transport.Scheduler;
import java.util.concurrent.TimeUnit;

/** One incarnation's identity and view of the cluster, shared by its dataflow. Main loop only. */
public record NodeContext(
    ReplicatedLog log,
    Clock clock,
    Scheduler mainLoop,
    ComputeThreads threads,
    ComputeQueue computeQueue,
    NodeMemory memory,
    TableReader tables,
    LocalMirrors mirrors,
    DataflowMetrics metrics,
    int incarnation) {

  public int getNodeId() {
    return log.getNodeId();
  }

  public int getLeaderId() {
    return log.getLeaderId();
  }

  public SequencerState getState() {
    return log.getState();
  }

  public Membership getMembership() {
    return getState().getMembership();
  }

  public long getMonotonicMillis() {
    return clock.getMonotonicMillis();
  }

  /** Estimates the sequencer's time between entries. For measurements only, never for windows. */
  public long getTimeMillis() {
    return log.getClusterTimeMillis();
  }

  /** Returns whether this incarnation registered less than {@code millis} ago. */
  public boolean hasRegisteredWithin(long millis) {
    return getMembership()
        .findByIncarnation(incarnation)
        .filter(own -> getTimeMillis() - own.sinceMillis() < millis)
        .isPresent();
  }

  /** Returns {@code trace} with {@code step} ended now, and records the step's duration. */
  public DelayTrace endStep(DelayTrace trace, DelayTrace.Step step, int responsibleNodeId) {
    DelayTrace extended = trace.append(step, responsibleNodeId, getTimeMillis());
    long stepMillis = extended.timeMillis() - trace.timeMillis();
    metrics.timeline.recordStep(step, extended);
    switch (step) {
      case CLOSING_ENTRY -> recordStage(StageMetrics.Stage.CLOSING_ENTRY, stepMillis);
      case LAST_TASKS -> recordStage(StageMetrics.Stage.LAST_TASKS, stepMillis);
      case SPLIT -> recordStage(StageMetrics.Stage.SPLIT, stepMillis);
      case MERGE -> recordStage(StageMetrics.Stage.MERGE, stepMillis);
      case FAILOVER, EXCHANGE, RESULT_COMMIT -> {}
    }
    return extended;
  }

  public void recordStage(StageMetrics.Stage stage, long millis) {
    log.getStages().record(stage, TimeUnit.MILLISECONDS.toNanos(millis));
  }
}
