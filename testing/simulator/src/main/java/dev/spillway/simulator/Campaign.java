package dev.spillway.simulator;

import dev.spillway.simulator.Simulation.Summary;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** Runs a range of seeds on several threads. Each seed stays on one thread. */
final class Campaign {
  private final BiConsumer<Long, Throwable> failureListener;
  private final SortedMap<Long, String> failures = new TreeMap<>();
  private Summary total = Summary.EMPTY;

  /** The sum of the seeds that passed, and the message of each that failed. */
  record Result(Summary total, SortedMap<Long, String> failures) {}

  private Campaign(BiConsumer<Long, Throwable> failureListener) {
    this.failureListener = failureListener;
  }

  static Result run(
      long firstSeed, long seedCount, int threadCount, BiConsumer<Long, Throwable> onFailure) {
    Campaign campaign = new Campaign(onFailure);
    AtomicLong nextIndex = new AtomicLong();
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      for (int thread = 0; thread < threadCount; thread++) {
        threads.execute(
            () -> {
              for (long index; (index = nextIndex.getAndIncrement()) < seedCount; ) {
                campaign.runSeed(firstSeed + index);
              }
            });
      }
    }
    return new Result(campaign.total, campaign.failures);
  }

  private void runSeed(long seed) {
    try {
      Summary summary = Simulation.runSeed(seed);
      synchronized (this) {
        total = total.add(summary);
      }
    } catch (RuntimeException | Error failure) {
      synchronized (this) {
        failures.put(seed, String.valueOf(failure.getMessage()));
        failureListener.accept(seed, failure);
      }
    }
  }
}
