package dev.spillway.dataflow.routing.task;

import dev.spillway.codec.Release;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.membership.Membership;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** What a router uses of the log and the engine. Futures complete on the main loop. */
public interface RouterEnvironment {
  /** Returns this node's incarnation, or 0 while it is not registered. */
  int getIncarnation();

  /** Estimates the sequencer's current time. */
  long getTimeMillis();

  Catalog getCatalog();

  long getClusterId();

  Membership getMembership();

  /** Returns the level that a slice gets if it begins now. */
  default int getFeatureLevel() {
    return Release.CURRENT.minLevel();
  }

  /** Returns the sum of the worker counts that the other live nodes last reported. */
  int getPeerWorkerCount();

  /** Returns the cumulative count of records that have arrived here, committed or not. */
  long getQueuedRecordCount();

  /** Passes the table id and each chunk that any node commits from now on to {@code listener}. */
  void followInput(BiConsumer<Integer, InputChunk> listener);

  CompletableFuture<ByteBuffer> readChunk(long chunkId);

  /** Throws a FormatException unless {@code partial} is well-formed and has {@code recordCount}. */
  void validatePartial(RoutedPlan plan, ByteBuffer partial, long recordCount);

  /** Returns the committed marks of a partition, by offset. */
  NavigableMap<Long, Map<Integer, String>> getPoisonReasons(int tableId, int partition);

  /** Splits {@code ranges} at the records whose dead letters are published, and marks those. */
  default List<BatchRange> markPublishedRecords(int tableId, List<BatchRange> ranges) {
    return ranges;
  }

  /** Proposes a mark. It may be lost; only {@link #getPoisonReasons} shows that it stands. */
  void proposePoisonMark(Command.MarkPoisonRecord mark);
}
