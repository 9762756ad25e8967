package dev.spillway.testkit.generator;

import dev.spillway.testkit.oracle.FraudScorer;
import dev.spillway.testkit.oracle.WindowTotals;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.LoadSpec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the totals of acknowledged events for an {@link OraclePool}, in any process. */
public final class OracleWorker {
  private final EventGenerator generator;
  private final @Nullable FraudScorer scorer;

  OracleWorker(EventGenerator generator, @Nullable FraudScorer scorer) {
    checkScorer(generator.getSpec(), scorer);
    this.generator = generator;
    this.scorer = generator.getSpec().workload().hasFraudView() ? scorer : null;
  }

  static boolean canCompute(LoadSpec spec, @Nullable FraudScorer scorer) {
    return !spec.workload().hasFraudView() || scorer != null;
  }

  public static void checkScorer(LoadSpec spec, @Nullable FraudScorer scorer) {
    if (!canCompute(spec, scorer)) {
      throw new IllegalArgumentException("the fraud workload needs the UDF jar (--udf-jar)");
    }
  }

  WindowTotals computeTotals(List<EventRange> ranges) {
    WindowTotals totals = new WindowTotals(generator.getSpec().createExtraViews());
    for (EventRange range : ranges) {
      range.generateEvents(generator, event -> totals.addEvent(event, scorer));
    }
    return totals;
  }

  /**
   * Serves the pool at {@code coordinator} with one connection per core, until it closes them or
   * cannot be reached. Returns the number of events whose totals were sent.
   */
  public static long run(InetSocketAddress coordinator, @Nullable FraudScorer scorer) {
    Map<LoadSpec, OracleWorker> workers = new ConcurrentHashMap<>();
    Function<LoadSpec, OracleWorker> getWorker =
        spec ->
            workers.computeIfAbsent(spec, _ -> new OracleWorker(new EventGenerator(spec), scorer));
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Long>> eventCounts =
          Stream.generate(
                  () -> CompletableFuture.supplyAsync(() -> serve(coordinator, getWorker), threads))
              .limit(Runtime.getRuntime().availableProcessors())
              .toList();
      return eventCounts.stream().mapToLong(CompletableFuture::join).sum();
    }
  }

  private static long serve(
      InetSocketAddress coordinator, Function<LoadSpec, OracleWorker> getWorker) {
    long eventCount = 0;
    try (Socket socket = new Socket(coordinator.getAddress(), coordinator.getPort())) {
      ShardChannel channel = new ShardChannel(socket);
      OracleWorker worker = getWorker.apply(channel.receiveJson(LoadSpec.class));
      while (true) {
        List<EventRange> ranges = EventRange.readList(channel.input);
        worker.computeTotals(ranges).writeTo(channel.output);
        channel.output.flush();
        eventCount += ranges.stream().mapToLong(EventRange::count).sum();
      }
    } catch (IOException _) {
      // The pool has finished, or gives this connection's task to another worker.
      return eventCount;
    }
  }
}
