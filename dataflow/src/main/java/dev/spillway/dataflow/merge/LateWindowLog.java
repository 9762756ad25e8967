package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Source;
import dev.spillway.dataflow.runtime.DelayTrace;
import dev.spillway.dataflow.runtime.DelayTrace.Step;
import dev.spillway.dataflow.runtime.NodeContext;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs which step and node held a late window: at most one line per node and window end. */
final class LateWindowLog {
  private static final Logger LOG = LoggerFactory.getLogger(LateWindowLog.class);
  private static final long LATE_MILLIS = 300;
  private static final long STALLED_MILLIS = 5000;

  private final NodeContext context;
  private long lastLoggedEndMillis;
  private long nextStallLogMillis;

  LateWindowLog(NodeContext context) {
    this.context = context;
  }

  void recordCommit(GroupMerge merge) {
    DelayTrace trace =
        merge.getTrace().append(Step.RESULT_COMMIT, context.getNodeId(), context.getTimeMillis());
    if (merge.getStage().getDefinition().isOnCriticalPath()) {
      context.metrics().timeline.recordResult(merge.getInterval().getWindow().getName(), trace);
    }
    long delayMillis = trace.getDelayMillis();
    if (delayMillis > LATE_MILLIS && merge.getInterval().endMillis() != lastLoggedEndMillis) {
      lastLoggedEndMillis = merge.getInterval().endMillis();
      DelayTrace.Span longest = trace.getLongestSpan();
      context.metrics().lateWindows.labelValues(longest.step().getLabel()).inc();
      LOG.warn(
          "Late window: {} ending {} committed after {} ms; longest stage {} on node {}, {} ms",
          merge.getInterval().getWindow().getName(),
          Instant.ofEpochMilli(merge.getInterval().endMillis()),
          delayMillis,
          longest.step().getLabel(),
          longest.nodeId() == DelayTrace.UNKNOWN_NODE_ID ? "unknown" : longest.nodeId(),
          longest.millis());
    }
  }

  /** Notes that {@code merge} still lacks {@code source}, which {@code nodeId} should send. */
  void recordWait(GroupMerge merge, Source source, int nodeId) {
    long nowMillis = context.getTimeMillis();
    long delayMillis = nowMillis - merge.getInterval().getCloseMillis();
    if (delayMillis > STALLED_MILLIS && nowMillis >= nextStallLogMillis) {
      nextStallLogMillis = nowMillis + STALLED_MILLIS;
      LOG.warn(
          "Stalled window: {} ending {} has waited {} ms for {} from node {}",
          merge.getInterval().getWindow().getName(),
          Instant.ofEpochMilli(merge.getInterval().endMillis()),
          delayMillis,
          source,
          nodeId);
    }
  }
}
