package dev.spillway.testkit.generator;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.oracle.WindowTotals;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * The part of a run that one generator process performs: producer {@code p} belongs to shard {@code
 * p} modulo the shard count. The coordinator calls the methods in their declared order.
 */
public interface Shard extends Closeable {
  /** Blocks until the producers have metadata and the generator has warmed up. */
  void awaitReady() throws IOException, InterruptedException;

  /** Starts sending when {@code clock} reaches 0. Does not block. */
  void start(RunClock clock) throws IOException;

  /** Blocks until every event has an outcome, or none has had one for the stall timeout. */
  SendSummary awaitAcknowledgements() throws IOException, InterruptedException;

  /** Starts to compute the oracle for these windows. Does not block. */
  void startOracle(List<Long> windowStarts) throws IOException;

  /** Adds this shard's part of the next window of {@link #startOracle} to {@code totals}. */
  void addNextTotals(WindowTotals totals) throws IOException, InterruptedException;

  /** Returns the delays of the events in these windows, by the second of their scheduled send. */
  Map<Integer, DelayHistograms> computeDelays(List<WindowTiming> windows) throws IOException;
}
