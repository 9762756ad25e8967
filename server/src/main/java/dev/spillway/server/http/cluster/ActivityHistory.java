package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.server.api.ClusterStatus;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.http.protocol.Json;
import dev.spillway.server.http.protocol.Response;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Samples the cluster once a second, so that a dashboard opened mid-burst shows how it began. */
public final class ActivityHistory {
  private static final int MAX_SAMPLE_COUNT = 300;
  private static final long MAX_INTERVAL_MILLIS = 2_000;

  private record Sample(long timeMillis, long inputRate, long delayMillis, int workerCount) {}

  private final NodeService node;
  private final AtomicBoolean isSampling = new AtomicBoolean();

  // Guarded by this.
  private final Deque<Sample> samples = new ArrayDeque<>();
  private @Nullable ClusterStatus latestStatus;
  private boolean wasContinuous;

  public ActivityHistory(NodeService node) {
    this.node = node;
  }

  public void start(ScheduledExecutorService executor) {
    var _ = executor.scheduleWithFixedDelay(() -> requestSample(executor), 0, 1, TimeUnit.SECONDS);
  }

  public synchronized Response getActivity() {
    ObjectNode json = Json.createObject();
    ArrayNode array = json.putArray("samples");
    for (Sample sample : samples) {
      array
          .addObject()
          .put("time", Json.formatTime(sample.timeMillis()))
          .put("input_rate", sample.inputRate())
          .put("delay_ms", sample.delayMillis())
          .put("worker_count", sample.workerCount());
    }
    return Response.ofJson(200, json);
  }

  /** Returns null while this node is not serving, because its figures would be stale. */
  synchronized @Nullable ClusterStatus getLatestStatus() {
    return latestStatus;
  }

  private void requestSample(ScheduledExecutorService executor) {
    if (isSampling.compareAndSet(false, true)) {
      var _ =
          node.getStatus()
              .whenCompleteAsync(
                  (status, _) -> {
                    isSampling.set(false);
                    addSample(node.getCluster().isServing() ? status : null);
                  },
                  executor);
    }
  }

  synchronized void addSample(@Nullable ClusterStatus status) {
    ClusterStatus previous = latestStatus;
    latestStatus = status;
    if (status == null
        || previous == null
        || status.sequencerLeader() < 0
        || status.timeMillis() <= previous.timeMillis()
        || status.timeMillis() - previous.timeMillis() > MAX_INTERVAL_MILLIS) {
      wasContinuous = false;
      return;
    }
    // The first status after a gap may predate the node's catch-up, which is not input.
    if (!wasContinuous) {
      wasContinuous = true;
      return;
    }
    long inputRate =
        1000
            * (status.eventCount() - previous.eventCount())
            / (status.timeMillis() - previous.timeMillis());
    samples.add(
        new Sample(status.timeMillis(), inputRate, status.delayMillis(), status.workerCount()));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.remove();
    }
  }
}
