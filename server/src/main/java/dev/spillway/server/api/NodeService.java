package dev.spillway.server.api;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.InitRefusal;
import dev.spillway.log.state.LostInput.DamagedWindow;
import dev.spillway.log.state.command.SourcePosition;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.window.DiscardedWindows;
import dev.spillway.sql.SqlFile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;

/**
 * What the Kafka and HTTP endpoints need from their node. Every method may be called from any
 * thread. Futures may complete on the node's main loop, so callers must move real work to their own
 * thread. A future that needs the sequencer fails with {@link UnavailableException} when this node
 * cannot learn the outcome.
 *
 * <p>An administrative change commits only at a {@link Revision} that its {@link Precondition}
 * accepts.
 */
public interface NodeService {
  /**
   * The outcome of a script.
   *
   * @param effectiveMillis the time from which each created or changed view counts events
   * @param laterStarts by id, when each new view starts that omits input which arrives from now on
   * @param stateStarts by id, when the running state of each replaced view begins again
   * @param discardedWindows by the id of each dropped view
   * @param differences the definitions that are still not as the applied files state them
   */
  record SqlResult(
      Catalog before,
      Catalog after,
      long effectiveMillis,
      Map<Integer, Long> laterStarts,
      Map<Integer, Long> stateStarts,
      Map<Integer, DiscardedWindows> discardedWindows,
      List<String> differences) {}

  /** Returns the current view. The call is cheap enough for every request. */
  ClusterView getCluster();

  /** Returns a revision whose changes all later reads include. */
  Revision getRevision();

  /** Completes once {@link #getCluster} includes every change that committed before this call. */
  CompletableFuture<?> awaitLatestCluster();

  /** Calls {@code listener} after each change of {@link #getCluster}. */
  void addClusterListener(Runnable listener);

  /** Returns why {@code /readyz} should fail, or nothing when the node is ready. */
  Optional<String> getUnreadyReason();

  CompletableFuture<ClusterStatus> getStatus();

  /** Returns this node's timing of at most {@code limit} latest window ends, oldest first. */
  List<WindowTiming> listWindowTimings(int limit);

  /** Returns an id that no producer has had, or nothing while the node is not registered. */
  OptionalLong allocateProducerId();

  /** Never fails. Batches that one thread appends are sequenced in that order. */
  CompletableFuture<AppendResult> append(ProducerBatch batch);

  /** Fails with {@link java.util.NoSuchElementException} if the table has no such partition. */
  CompletableFuture<Long> getTableEndOffset(int tableId, int partition);

  /** Returns the positions that a table has for {@code sourceIds}, after all earlier commits. */
  CompletableFuture<Map<Long, SourcePosition>> getSourcePositions(int tableId, Set<Long> sourceIds);

  /** Commits the times up to which Kafka Connect has copied source partitions, by their id. */
  CompletableFuture<Boolean> reportSourceTimes(int tableId, Map<Long, Long> copiedMillisBySource);

  /** Records for the status that a batch was rejected because a retry could be counted twice. */
  void countNonIdempotentBatch(int tableId, String clientId);

  /**
   * Returns the stored row of a keyed table, after all changes that committed before this call.
   *
   * @param key in the form of {@code RowText}
   * @param canDecode gets the row's length first. If it returns false, the result is empty
   */
  CompletableFuture<Optional<String>> readRow(int tableId, String key, IntPredicate canDecode);

  ResultStreams getResults();

  RetentionService getRetention();

  BackupService getBackups();

  UpgradeService getUpgrades();

  /**
   * Returns the lags of Kafka consumer groups, computed on {@code executor}.
   *
   * @param isLocalOnly whether to leave out the groups that other nodes coordinate
   */
  CompletableFuture<Map<RetentionService.Subscription, RetentionService.Lag>> loadGroupLags(
      boolean isLocalOnly, Executor executor);

  /** Applies all statements or none. Fails with the planner's {@code SqlException} if invalid. */
  CompletableFuture<SqlResult> executeSql(String script, Precondition precondition);

  /**
   * Applies {@code files} as one script, in which CREATE replaces a definition.
   *
   * @param isChangedOnly whether to skip each file whose content such a call, or the cluster's
   *     creation, has applied last
   */
  CompletableFuture<SqlResult> executeFiles(
      List<SqlFile> files, boolean isChangedOnly, Precondition precondition);

  /** Describes both plan shapes of a view, given by name or by its SQL. */
  CompletableFuture<String> explain(String viewNameOrSql);

  /** Has the seeds create a cluster, and completes with the reason if they do not. */
  CompletableFuture<Optional<InitRefusal>> requestInit();

  /**
   * Makes a record a dead letter of {@code view}. Completes with false unless the view waits for
   * that record, or has just skipped it.
   */
  CompletableFuture<Boolean> skipRecord(
      ViewDefinition view, int partition, long offset, Precondition precondition);

  /** Gives up the windows of a table that need lost data, and completes with them. */
  CompletableFuture<List<DamagedWindow>> skipWindows(int tableId, Precondition precondition);

  /** Starts the removal of a node. Completes with false if it is unknown or the last one. */
  CompletableFuture<Boolean> drainNode(int nodeId, Precondition precondition);

  /** Lets a node join under a drained id. Completes with false if no drain has removed that id. */
  CompletableFuture<Boolean> readmitNode(int nodeId, Precondition precondition);

  /** Returns the time of the latest entry that this node has applied. No single clock moves it. */
  long getClusterTimeMillis();

  /**
   * Returns the age of something from {@code sinceMillis}, for its expiry. It stands still for a
   * while after an outage, and excludes the time between a backup and its restore.
   */
  long computeAgeMillis(long sinceMillis);

  /**
   * Atomically writes to the replicated key-value store; an empty value deletes its key. Completes
   * with false if the store, which holds 16 MiB, is full. Fails with {@link UnavailableException},
   * and never takes effect, unless the membership still has {@code epoch} at the commit.
   */
  CompletableFuture<Boolean> putValues(int epoch, Map<String, String> values);

  /** Returns the entries whose key starts with {@code prefix}, including all completed writes. */
  CompletableFuture<Map<String, String>> getValues(String prefix);
}
