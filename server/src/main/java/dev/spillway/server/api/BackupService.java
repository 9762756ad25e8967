package dev.spillway.server.api;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster's side of a backup. A backup that one node has started can be continued on any other.
 * Methods and futures behave as those of {@link NodeService}.
 */
public interface BackupService {
  /** The most chunks of one {@link #readChunks}. */
  int MAX_BATCH_CHUNK_COUNT = 64;

  /** The most bytes of one {@link #readChunks}, unless it reads a single chunk. */
  int MAX_BATCH_BYTES = 2 << 20;

  /** The sequencer's state, whose chunks stay readable under {@code backupId}. */
  record Snapshot(long backupId, ByteBuffer state) {}

  /** Returns a state that includes everything committed before this call, and holds its chunks. */
  CompletableFuture<Snapshot> startBackup();

  /**
   * Returns the content of chunks of the backup's snapshot, and extends the backup's lease. Fails
   * with {@link java.util.NoSuchElementException} if the backup has ended or lacks a chunk, and
   * with {@link IllegalArgumentException} if the chunks exceed the limits of a batch.
   */
  CompletableFuture<List<ByteBuffer>> readChunks(long backupId, List<Long> chunkIds);

  /** Lets the cluster delete the chunks that only this backup needed. */
  CompletableFuture<?> endBackup(long backupId);
}
