package dev.spillway.systemtest.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends one event per request until stopped, repeating each failed request on the next node. */
final class SequencedProducer {
  private static final long PAUSE_MILLIS = 5;

  private final LocalCluster cluster;
  private final String item;
  private final AtomicInteger acknowledgedCount = new AtomicInteger();
  private final CompletableFuture<Map<Instant, Long>> result = new CompletableFuture<>();
  private volatile boolean isStopped;
  private int nodeId;

  SequencedProducer(LocalCluster cluster, String item, int firstNodeId) {
    this.cluster = cluster;
    this.item = item;
    this.nodeId = firstNodeId;
    Thread.ofVirtual().start(this::sendRequests);
  }

  String getItem() {
    return item;
  }

  int getAcknowledgedCount() {
    if (result.isDone()) {
      result.join();
    }
    return acknowledgedCount.get();
  }

  /** Returns the acknowledged quantity by window start. */
  Map<Instant, Long> stop() {
    isStopped = true;
    return result.join();
  }

  private void sendRequests() {
    Map<Instant, Long> quantities = new TreeMap<>();
    try {
      for (int sequence = 0; !isStopped; sequence = acknowledgedCount.incrementAndGet()) {
        long arrivalMillis =
            Orders.getTime(sendUntilAcknowledged(sequence), "arrival_time").toEpochMilli();
        quantities.merge(
            Instant.ofEpochMilli(arrivalMillis - arrivalMillis % Orders.WINDOW_MILLIS),
            sequence + 1L,
            Long::sum);
      }
      result.complete(quantities);
    } catch (IOException | InterruptedException | RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  private JsonNode sendUntilAcknowledged(int sequence) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + LocalCluster.TIMEOUT.toNanos();
    for (; System.nanoTime() - deadlineNanos < 0; nodeId = (nodeId + 1) % cluster.getNodeCount()) {
      Thread.sleep(PAUSE_MILLIS);
      HttpResponse<String> response;
      try {
        response =
            cluster.send(
                Orders.createRequest(
                    cluster,
                    nodeId,
                    Orders.formatEvent(item, sequence + 1),
                    "Producer-Id",
                    item,
                    "Producer-Sequence",
                    Integer.toString(sequence)));
      } catch (IOException nodeIsDown) {
        continue;
      }
      if (response.statusCode() == 200) {
        return Orders.JSON.readTree(response.body());
      }
      if (response.statusCode() != 429 && response.statusCode() != 503) {
        throw new IOException(item + " got " + response.statusCode() + ": " + response.body());
      }
    }
    throw new IOException(item + " got no acknowledgement for sequence " + sequence);
  }
}
