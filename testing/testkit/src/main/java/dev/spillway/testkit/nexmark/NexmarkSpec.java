package dev.spillway.testkit.nexmark;

import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Schedule;
import java.util.List;

/**
 * Defines a run.
 *
 * @param queries those that are read and checked
 * @param producerCount producer {@code p} writes to partition {@code p} modulo their number
 */
public record NexmarkSpec(List<Query> queries, long seed, RateProfile rates, int producerCount) {
  /** The check keeps about 20 bytes for each received row. */
  private static final long MAX_EVENT_COUNT = 50_000_000;

  private static final int MAX_PRODUCER_COUNT = 1000;

  public NexmarkSpec {
    queries = queries.stream().distinct().toList();
    long eventCount = new Schedule(rates).getEventCount();
    if (eventCount > MAX_EVENT_COUNT) {
      throw new IllegalArgumentException(
          "a run may have at most %d events, got %d".formatted(MAX_EVENT_COUNT, eventCount));
    }
    if (producerCount < 1 || producerCount > MAX_PRODUCER_COUNT) {
      throw new IllegalArgumentException(
          "the producer count must be from 1 to %d, got %d"
              .formatted(MAX_PRODUCER_COUNT, producerCount));
    }
  }
}
