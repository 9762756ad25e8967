package dev.spillway.server.api;

import dev.spillway.codec.Release;
import dev.spillway.log.state.LostCommits;
import dev.spillway.log.state.LostInput.DamagedWindow;
import dev.spillway.log.state.PlacementReport;
import dev.spillway.log.state.UnavailableData;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.command.Stall;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.producer.Deduplication;
import java.util.List;
import java.util.Optional;

/**
 * Cluster-wide state for operators.
 *
 * @param sequencerLeader the leader's node id, or -1 when this node knows none
 * @param timeMillis the sequencer's time
 * @param isReshaped whether any node runs the burst plan
 * @param eventCount the events acknowledged in the cluster's life
 * @param delayMillis the longest time from a window's end to its publication, over the latest
 *     window of each view, or to now for a window that is overdue
 * @param replicatedUntilMillis this node has stored all replicas assigned to it before this time
 */
public record ClusterStatus(
    int nodeId,
    int sequencerLeader,
    long timeMillis,
    boolean isReshaped,
    long planEpoch,
    int featureLevel,
    int workerCount,
    long eventCount,
    long deadLetterCount,
    long delayMillis,
    List<TableStatus> tables,
    List<ViewStatus> views,
    List<WaitingView> waitingViews,
    List<TableProducers> producers,
    List<NodeStatus> nodes,
    long replicatedUntilMillis,
    Optional<UnavailableData> unavailableData,
    List<DamagedWindow> damagedWindows,
    List<LostCommits> lostCommits,
    PlacementReport placement) {

  /**
   * One table.
   *
   * @param delayMillis as for the cluster, over the table's views and its overdue dead letters
   * @param refusals of all nodes, present or within the last seconds
   */
  public record TableStatus(
      String name,
      long delayMillis,
      List<Refusal> refusals,
      Optional<StoredRows> rows,
      Optional<WatermarkStatus> watermark) {}

  /**
   * The watermark of a table with a view by event time.
   *
   * @param timeMillis 0 until it has one
   * @param forcedMillis when steps were last closed to end a refusal, or 0
   */
  public record WatermarkStatus(
      long timeMillis, Watermark.Mode mode, Optional<Watermark.Wait> hold, long forcedMillis) {}

  /**
   * The rows of a keyed table.
   *
   * @param byteCount the stored size of one copy
   * @param skippedRecordCount the acknowledged changes that were lost, and then skipped
   */
  public record StoredRows(long byteCount, long skippedRecordCount) {}

  /**
   * One view.
   *
   * @param stages the names of those that each window or step passes, in order
   * @param rowCount of its latest window
   * @param stateBytes the stored size of one copy of its running state
   * @param isLoadingState whether an owner or standby has not loaded that state yet
   * @param lateEventCount present for a view by event time
   */
  public record ViewStatus(
      String name,
      List<String> stages,
      long delayMillis,
      long rowCount,
      long stateBytes,
      boolean isLoadingState,
      Optional<Long> lateEventCount) {}

  /** A view whose executors fail on the node {@code nodeId}. */
  public record WaitingView(String name, int nodeId, Stall stall) {}

  /** The producers of one table. */
  public record TableProducers(
      String table, Deduplication.Usage usage, List<RejectedProducer> rejected) {}

  /** A client whose batches were rejected for lacking idempotence. */
  public record RejectedProducer(int tableId, String clientId, long batchCount, long lastMillis) {}

  /**
   * One node.
   *
   * @param eventCount the events that the node's current incarnation has ingested
   */
  public record NodeStatus(
      Member member,
      Optional<Release> release,
      boolean isVoter,
      boolean isDiskFull,
      NodeReport report,
      long eventCount) {}
}
