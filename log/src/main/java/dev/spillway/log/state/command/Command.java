package dev.spillway.log.state.command;

import dev.spillway.codec.Release;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.VirtualGroupRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A change to the {@code SequencerState}. */
public sealed interface Command {
  /** Creates the cluster. Only the first one takes effect. */
  record Initialize(long clusterId, ClusterSettings settings, List<Member> seeds)
      implements Command {}

  /**
   * Grants a new incarnation, unless the node has had one since {@code previousIncarnation}, or its
   * {@code release} lacks the committed level.
   *
   * @param isClusterCold whether all nodes have just restarted, so that this one gets its work at
   *     once
   */
  record Register(
      int nodeId,
      long token,
      int previousIncarnation,
      NodeAddresses addresses,
      boolean isClusterCold,
      Release release)
      implements Command {
    public Register(int nodeId, long token, int previousIncarnation, NodeAddresses addresses) {
      this(nodeId, token, previousIncarnation, addresses, false, Release.CURRENT);
    }
  }

  /** Commits the next feature level if all members are running and support it. */
  record SetFeatureLevel(int level) implements Command {}

  /**
   * Marks a forced recovery in entries before version 9. It skips the incarnations and epochs of
   * lost commits.
   */
  record SkipLostIds() implements Command {}

  /** Ends an incarnation permanently: its later proposals are ignored and its work moves. */
  record Fence(int incarnation) implements Command {}

  /** Changes the share of the work that an incarnation has. See {@link Member#rampStep}. */
  record SetRampStep(int incarnation, int step) implements Command {}

  /** Publishes an incarnation's load. */
  record Report(int incarnation, NodeReport report, boolean isDiskFull) implements Command {}

  /** Starts the removal of a node. Rejected if it is unknown or the last one. */
  record Drain(int nodeId) implements Command {}

  /** Removes a draining node. Rejected while it holds a replica or an unfinished unit. */
  record Remove(int nodeId) implements Command {}

  /** Lets a node join under the id of a removed one. Rejected if the id was not removed. */
  record Readmit(int nodeId) implements Command {}

  /**
   * Sequences the batches of a durable chunk.
   *
   * @param catalogVersion {@link Long#MAX_VALUE}, except in entries before version 9. Their batches
   *     were refused if their table's plan was newer, and a replay must refuse the same ones
   */
  record CommitInput(ChunkDescriptor chunk, List<BatchDescriptor> batches, long catalogVersion)
      implements Command {
    public CommitInput(ChunkDescriptor chunk, List<BatchDescriptor> batches) {
      this(chunk, batches, Long.MAX_VALUE);
    }
  }

  /**
   * Stages the next chunk of a result, unless its group has a result. The last chunk commits all of
   * them. A result without rows has no chunk.
   */
  record CommitResult(ResultHeader header, Optional<ChunkDescriptor> chunk) implements Command {}

  /** Records that no responsive node could read these chunks. {@link AddReplica} revokes it. */
  record MarkUnavailable(List<Long> chunkIds) implements Command {}

  /** Unlists {@code nodeId}, which has no space for these chunks, unless it is the only replica. */
  record RemoveReplicas(int nodeId, List<Long> chunkIds) implements Command {}

  /**
   * Unlists the draining {@code nodeId} from those of these chunks that are unavailable. It has no
   * copy.
   */
  record AbandonReplicas(int nodeId, List<Long> chunkIds) implements Command {}

  /** Records that {@code nodeId} has stored a chunk, and forgets replicas that are not needed. */
  record AddReplica(long chunkId, int nodeId) implements Command {}

  /**
   * Changes the catalog and writes {@code values} to the key-value store, both or neither. Rejected
   * unless the catalog's version is {@code expectedVersion}.
   */
  record UpdateCatalog(long expectedVersion, CatalogChange change, Map<String, String> values)
      implements Command {
    /** Replaces the whole catalog. */
    public UpdateCatalog(long expectedVersion, Catalog catalog) {
      this(expectedVersion, new CatalogChange(catalog, List.of()), Map.of());
    }
  }

  /**
   * Applies {@code commands} up to the first that is rejected, and increments the revision of
   * {@code subject} if none is. Rejected unless that revision is {@code expectedRevision}, so a
   * delayed request cannot override a later one.
   */
  record ApplyAtRevision(String subject, long expectedRevision, List<Command> commands)
      implements Command {}

  /**
   * Decides that a record crashes or hangs its executor. The first reason of an output stands.
   *
   * @param outputIds the views that skip the record, or {@code -tableId} for all of the table's
   */
  record MarkPoisonRecord(
      int tableId, int partition, long offset, String reason, List<Integer> outputIds)
      implements Command {}

  /**
   * Gives up the table's unpublished windows that need an unreadable chunk when this is applied.
   * Rejected if there are none. See {@code LostInput}.
   */
  record SkipWindows(int tableId) implements Command {}

  /** Writes to the key-value store; an empty value deletes. Rejected if the store is full. */
  record PutValues(Map<String, String> values) implements Command {}

  /**
   * As {@link PutValues}, for keys whose writer the membership determines. Rejected unless {@code
   * Membership.getEpoch} is still {@code epoch}, so a former writer overrides nothing.
   */
  record PutValuesInEpoch(int epoch, Map<String, String> values) implements Command {}

  /** As {@link PutValues}, for the few entries that a start needs. It is never rejected. */
  record PutSystemValues(Map<String, String> values) implements Command {}

  /**
   * Returns a window to {@code view}, from which an entry of version 4 switched it although it had
   * input. It keeps only its input before {@code inputEndMillis}, which is that of the old table.
   */
  record RestoreWindowVersion(ViewDefinition view, long startMillis, long inputEndMillis)
      implements Command {}

  /** Consecutive offsets of one partition. */
  record OffsetRun(long firstOffset, int count) {}

  /** Adds to the {@code ImportedDeadLetters} of a view, or with {@code -tableId} of all views. */
  record ImportDeadLetters(int tableId, int partition, int outputId, List<OffsetRun> runs)
      implements Command {}

  /**
   * Publishes rows that belong to no input among the dead letters of a table. Rejected if the table
   * has no such stream.
   *
   * @param recordCount the sum of the rows' {@code record_count}
   */
  record AppendDeadLetters(int tableId, int rowCount, long recordCount, ChunkDescriptor chunk)
      implements Command {}

  /** Ends {@code SequencerState.isImportingDeadLetters}. */
  record FinishDeadLetterImport() implements Command {}

  /** Appends a chunk to the jar with {@code hash}. Rejected unless it is the jar's next one. */
  record StoreJarChunk(String hash, int chunkIndex, int chunkCount, ChunkDescriptor chunk)
      implements Command {}

  /** Records the maximum heap of a node, which bounds the state of producers. */
  record SetHeapSize(int nodeId, long byteCount) implements Command {}

  /** Starts one of the {@code BackupHolds}. Rejected if there are too many. */
  record StartBackup(long backupId) implements Command {}

  /** Seals a backup's hold and extends its lease. Rejected if the hold has ended. */
  record RenewBackup(long backupId) implements Command {}

  /** Releases a backup's hold, if it still exists. */
  record EndBackup(long backupId) implements Command {}

  /** Replaces the key groups of a view's running state that a node has in memory. */
  record ReportLoadedState(int incarnation, int viewId, List<VirtualGroupRange> ranges)
      implements Command {}

  /** A node has had input for {@code delayMillis} that is not committed. From feature level 2. */
  record ReportInputDelay(long delayMillis) implements Command {
    /** A shorter delay holds no watermark. */
    public static final long MIN_DELAY_MILLIS = 500;
  }

  /** Raises the greatest event time of a table to that of a committed record. */
  record ReportEventTime(int tableId, long timeMillis) implements Command {}

  /** Passes a Kafka Connect task's report to the {@code SourceBacklog} of a table. */
  record ReportSourceTimes(int tableId, Map<Long, Long> copiedMillisBySource) implements Command {}

  /** Changes nothing. Once it is applied, so is everything that committed before it was sent. */
  record Barrier() implements Command {}

  /**
   * Replaces the first entries of a {@code ResultHistory} with {@code chunk}, their {@code
   * ArchiveContent}. Rejected unless the first of them has {@code firstEntryKey}.
   *
   * @param isLinked whether the rows of all entries stay in their own chunks, because some cannot
   *     be read
   */
  record ArchiveResults(
      int streamId,
      int historyId,
      long firstEntryKey,
      int entryCount,
      ChunkDescriptor chunk,
      boolean isLinked)
      implements Command {}

  /**
   * As {@code archive}, whose chunk also replaces the history's last archive. Rejected unless that
   * has {@code previousChunkId}.
   */
  record ExtendArchive(long previousChunkId, ArchiveResults archive) implements Command {}

  /** Changes the retention limits of the {@link ClusterSettings} that are present. */
  record SetRetention(Optional<Long> millis, Optional<Long> bytes) implements Command {}

  /** Records the capacity of a node's disk, which the default retention size follows. */
  record SetDiskSize(int nodeId, long byteCount) implements Command {}
}
