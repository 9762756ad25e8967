package dev.spillway.testkit.generator;

import static java.util.Objects.requireNonNull;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.oracle.FraudScorer;
import dev.spillway.testkit.workload.EventEncoder;
import dev.spillway.testkit.workload.EventGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A shard that runs in this process. */
public final class LocalShard implements Shard {
  private static final int WARM_UP_EVENT_COUNT = 200_000;

  private final EventGenerator generator;
  private final Duration stallTimeout;
  private final int maxPacerCount;
  private final ProducerGroup producers;
  private @Nullable RunClock clock;
  private @Nullable AcknowledgedEvents events;

  /**
   * Creates a shard.
   *
   * @param scorer this process's part of the oracle needs it for the fraud workload
   * @param maxPacerCount the most threads that generate and send events
   */
  public LocalShard(
      ShardAssignment assignment, Target target, @Nullable FraudScorer scorer, int maxPacerCount) {
    OracleWorker.checkScorer(assignment.spec(), scorer);
    this.maxPacerCount = maxPacerCount;
    generator = new EventGenerator(assignment.spec());
    stallTimeout = Duration.ofMillis(assignment.stallTimeoutMillis());
    producers =
        new ProducerGroup(generator, target, assignment.shardIndex(), assignment.shardCount());
  }

  @Override
  public void awaitReady() throws IOException, InterruptedException {
    producers.connect(stallTimeout);
    // Compiles both the normal and the burst path, so that the ramp causes no deoptimization.
    EventEncoder encoder = new EventEncoder(generator.getSpec().events(), 0);
    long eventCount = generator.getSchedule().getEventCount();
    for (long count = 0; count < Math.min(eventCount, WARM_UP_EVENT_COUNT); count++) {
      encoder.encodeEvent(generator.generateEvent(count * 2_654_435_761L % eventCount));
    }
  }

  @Override
  public void start(RunClock runClock) {
    clock = runClock;
    producers.start(runClock, maxPacerCount);
  }

  /** Sends no further event. The events already sent are still checked. Thread-safe. */
  public void stopSending() {
    producers.stopSending();
  }

  @Override
  public SendSummary awaitAcknowledgements() throws InterruptedException {
    List<String> failures = producers.awaitOutcomes(stallTimeout);
    events =
        new AcknowledgedEvents(
            generator, producers.getAcknowledgedRanges(), producers.getLagsByProducer());
    return new SendSummary(
        producers.getRetryCount(),
        failures,
        producers.getMaxLagMicros(),
        producers.getUnsentRanges(),
        events.summarizeWindows(requireNonNull(clock)));
  }

  @Override
  public List<List<EventRange>> listRanges(List<Long> windowStarts) {
    return windowStarts.stream().map(requireNonNull(events)::listRanges).toList();
  }

  @Override
  public Map<Integer, DelayHistograms> computeDelays(List<WindowTiming> windows) {
    return requireNonNull(events).computeDelays(windows);
  }

  @Override
  public List<IngestTotals> computeIngestTotals(IngestTotals.Query query) {
    return requireNonNull(events).computeIngestTotals(query);
  }

  @Override
  public void close() {
    producers.close();
  }
}
