package dev.spillway.testkit.generator;

import dev.spillway.testkit.context.RunClock;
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

  /** Returns the acknowledged events of each of these windows. */
  List<List<EventRange>> listRanges(List<Long> windowStarts) throws IOException;

  /** Returns the delays of the events in these windows, by the second of their scheduled send. */
  Map<Integer, DelayHistograms> computeDelays(List<WindowTiming> windows) throws IOException;

  /** Splits the time before the acknowledgement, by window and node. */
  List<IngestTotals> computeIngestTotals(IngestTotals.Query query) throws IOException;
}
