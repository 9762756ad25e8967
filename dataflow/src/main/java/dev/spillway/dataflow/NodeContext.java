package dev.spillway.dataflow;

import dev.spillway.dataflow.DelayTrace.Step;
import dev.spillway.dataflow.admission.Reservations;
import dev.spillway.log.StageMetrics.Stage;
import dev.spillway.log.state.SequencerState;
import java.util.concurrent.TimeUnit;

/** One incarnation's identity and view of the cluster, shared by its stages. Main loop only. */
record NodeContext(
    Dataflow.Environment environment,
    DataflowMetrics metrics,
    ComputeQueue computeQueue,
    Reservations reservations,
    Speculator speculator,
    int incarnation) {
  int getNodeId() {
    return environment.log().getNodeId();
  }

  int getLeaderId() {
    return environment.log().getLeaderId();
  }

  SequencerState getState() {
    return environment.log().getState();
  }

  Assignment getAssignment() {
    return new Assignment(getState());
  }

  long getMonotonicMillis() {
    return environment.clock().getMonotonicMillis();
  }

  /** Estimates the sequencer's time between entries. For measurements only, never for windows. */
  long getTimeMillis() {
    return environment.log().getClusterTimeMillis();
  }

  /** Returns {@code trace} with {@code step} ended now, and records the step's duration. */
  DelayTrace endStep(DelayTrace trace, Step step, int responsibleNodeId) {
    DelayTrace extended = trace.append(step, responsibleNodeId, getTimeMillis());
    long stepMillis = extended.timeMillis() - trace.timeMillis();
    switch (step) {
      case CLOSING_ENTRY -> recordStage(Stage.CLOSING_ENTRY, stepMillis);
      case LAST_TASKS -> recordStage(Stage.LAST_TASKS, stepMillis);
      case SPLIT -> recordStage(Stage.SPLIT, stepMillis);
      case MERGE -> recordStage(Stage.MERGE, stepMillis);
      case FAILOVER, EXCHANGE, RESULT_COMMIT -> {}
    }
    return extended;
  }

  void recordStage(Stage stage, long millis) {
    environment.log().getStages().record(stage, TimeUnit.MILLISECONDS.toNanos(millis));
  }
}
