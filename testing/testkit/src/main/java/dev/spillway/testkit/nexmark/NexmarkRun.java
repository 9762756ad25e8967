package dev.spillway.testkit.nexmark;

import static java.util.Objects.requireNonNull;

import dev.spillway.testkit.check.DigestLog;
import dev.spillway.testkit.check.Subscriber;
import dev.spillway.testkit.check.Violations;
import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.nexmark.NexmarkReport.QueryFigures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Plays the Nexmark workload against a table without earlier input, and checks every row. */
public final class NexmarkRun {
  private static final long POLL_MILLIS = 100;

  /** A join sees a change after at most 2 s. The producers also connect in this time. */
  private static final long START_DELAY_MILLIS = 2100;

  /** The delay of the table's watermark, and 2 s for the last timed rows. */
  private static final long RESULT_DELAY_MICROS = 6_000_000;

  /** How long the subscribers go on after the last expected row, to receive any further one. */
  private static final long SURPLUS_WAIT_MILLIS = 1500;

  private final NexmarkSpec spec;
  private final Target target;
  private final Duration stallTimeout;
  private final Violations violations = new Violations();
  private final Map<Query, DigestLog> logs = new EnumMap<>(Query.class);

  /**
   * Prepares a run.
   *
   * @param stallTimeout how long to wait without a further acknowledgement or row
   */
  public NexmarkRun(NexmarkSpec spec, Target target, Duration stallTimeout) {
    this.spec = spec;
    this.target = target;
    this.stallTimeout = stallTimeout;
    for (Query query : spec.queries()) {
      logs.put(
          query,
          new DigestLog(query.getViewName(), query.listColumnNames(), target.isPeer(), violations));
    }
  }

  /** Runs the load once. {@code onStart} is called at its second 0. */
  public NexmarkReport execute(Consumer<RunClock> onStart)
      throws IOException, InterruptedException {
    List<Subscriber> subscribers = new ArrayList<>();
    try (AuctionProducers producers = new AuctionProducers(spec, target, violations)) {
      for (DigestLog log : logs.values()) {
        subscribers.add(new Subscriber(target, log));
        subscribers.getLast().seekToEnd(0, 1, stallTimeout);
      }
      if (logs.containsKey(Query.Q13)) {
        producers.sendLabels();
        awaitAcknowledgements(producers);
      }
      long startMillis = System.currentTimeMillis() + START_DELAY_MILLIS;
      RunClock clock =
          new RunClock(System.nanoTime() + START_DELAY_MILLIS * 1_000_000, startMillis * 1000);
      AuctionGenerator generator = new AuctionGenerator(spec, startMillis);
      subscribers.forEach(subscriber -> subscriber.start(clock));
      producers.sendEvents(generator, clock);
      clock.sleepUntil(0);
      onStart.accept(clock);
      clock.sleepUntil(getEndMicros() + RESULT_DELAY_MICROS);
      awaitAcknowledgements(producers);
      return checkRows(generator, producers, clock);
    } finally {
      subscribers.forEach(Subscriber::close);
    }
  }

  private long getEndMicros() {
    return (long) (spec.rates().computeDurationSeconds() * 1e6);
  }

  private NexmarkReport checkRows(
      AuctionGenerator generator, AuctionProducers producers, RunClock clock)
      throws InterruptedException {
    int eventCount = (int) generator.getSchedule().getEventCount();
    long lastMillis =
        IntStream.range(0, eventCount)
            .mapToLong(producers::getArrivalMillis)
            .reduce(generator.getEventMillis(eventCount - 1), Math::max);
    // The windows of a day go on after the last event.
    long lastWindowEnd = lastMillis + NexmarkOracle.WINDOW_MILLIS;
    NexmarkOracle oracle =
        new NexmarkOracle(
            generator, producers::getArrivalMillis, producers::getPosition, lastWindowEnd);
    Map<Query, Long> expectedCounts =
        spec.queries().parallelStream()
            .collect(Collectors.toMap(query -> query, query -> oracle.computeRows(query).count()));
    waitUntilZero(
        () ->
            expectedCounts.entrySet().stream()
                .mapToLong(
                    entry -> entry.getValue() - getLog(entry.getKey()).countRows(lastWindowEnd))
                .filter(missingCount -> missingCount > 0)
                .sum());
    Thread.sleep(SURPLUS_WAIT_MILLIS);
    List<QueryFigures> figures =
        spec.queries().parallelStream()
            .map(query -> checkQuery(query, oracle, lastWindowEnd, clock))
            .toList();
    return new NexmarkReport(
        spec,
        eventCount,
        producers.getMaxLagMicros() / 1000,
        figures,
        violations.getCounts(),
        violations.getExamples());
  }

  private QueryFigures checkQuery(
      Query query, NexmarkOracle oracle, long lastWindowEnd, RunClock clock) {
    Histogram delays = new Histogram(3);
    long endMicros = getEndMicros();
    long[] rowCount = {0};
    getLog(query)
        .compareRows(
            oracle.computeRows(query),
            lastWindowEnd,
            (row, receivedMicros) -> {
              rowCount[0]++;
              long dueMicros = clock.toRunMicros(row.dueTime().toEpochMilli());
              if (dueMicros >= spec.rates().warmUpSeconds() * 1e6 && dueMicros <= endMicros) {
                delays.recordValue(Math.max(0, receivedMicros - dueMicros) / 1000);
              }
            });
    return new QueryFigures(
        query.getViewName(),
        rowCount[0],
        delays.getTotalCount(),
        delays.getValueAtPercentile(50),
        delays.getValueAtPercentile(99));
  }

  private DigestLog getLog(Query query) {
    return requireNonNull(logs.get(query));
  }

  private void awaitAcknowledgements(AuctionProducers producers)
      throws IOException, InterruptedException {
    if (!waitUntilZero(producers::getPendingCount)) {
      throw new IOException(
          "%d records were not acknowledged after %d s without progress; failures: %s"
              .formatted(
                  producers.getPendingCount(), stallTimeout.toSeconds(), violations.getExamples()));
    }
  }

  /** Returns false if the count has not changed for {@link #stallTimeout}. */
  private boolean waitUntilZero(LongSupplier remainingCount) throws InterruptedException {
    long previousCount = 0;
    long deadlineNanos = 0;
    for (long count; (count = remainingCount.getAsLong()) > 0; previousCount = count) {
      if (count != previousCount) {
        deadlineNanos = System.nanoTime() + stallTimeout.toNanos();
      } else if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_MILLIS);
    }
    return true;
  }
}
