package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.systemtest.LocalCluster;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;

/** Sends one order of quantity 1 after another, to each node in turn. */
final class OrderStream implements AutoCloseable {
  private final FutureTask<List<Instant>> sender;
  private volatile boolean isStopped;

  OrderStream(LocalCluster cluster) {
    sender = new FutureTask<>(() -> sendOrders(cluster));
    Thread.ofPlatform().daemon().start(sender);
  }

  /** Returns the arrival time of each order. */
  List<Instant> stop() throws Exception {
    close();
    return sender.get();
  }

  @Override
  public void close() {
    isStopped = true;
  }

  private List<Instant> sendOrders(LocalCluster cluster) throws Exception {
    List<Instant> arrivalTimes = new ArrayList<>();
    while (!isStopped) {
      int index = arrivalTimes.size();
      HttpResponse<String> response =
          Orders.sendEvents(
              cluster,
              index % cluster.getNodeCount(),
              Orders.formatEvent("item" + index % 7, 1),
              "Idempotency-Key",
              "order" + index);
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      arrivalTimes.add(Orders.getTime(Orders.JSON.readTree(response.body()), "arrival_time"));
    }
    return arrivalTimes;
  }
}
