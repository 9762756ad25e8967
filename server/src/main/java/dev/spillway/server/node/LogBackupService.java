package dev.spillway.server.node;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.chunk.BackupHolds;
import dev.spillway.log.state.command.Command;
import dev.spillway.server.api.BackupService;
import dev.spillway.server.log.LogAccess;
import dev.spillway.server.streams.ChunkSource;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Serves {@link BackupService} from the node's log. {@link BackupHolds} has the protocol. */
final class LogBackupService implements BackupService {
  /** Reads renew a lease at most this often, so that they rarely wait for the sequencer. */
  private static final long RENEWAL_INTERVAL_MILLIS = 5_000;

  private final LogAccess access;
  private final Scheduler mainLoop;
  private final ChunkSource source;

  LogBackupService(ReplicatedLog log, Scheduler mainLoop, LogAccess access) {
    this.access = access;
    this.mainLoop = mainLoop;
    source = new ChunkSource(log::readChunk, mainLoop);
  }

  @Override
  public CompletableFuture<Snapshot> startBackup() {
    long backupId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    return submitOrFail(
            new Command.StartBackup(backupId),
            new UnavailableException(BackupHolds.MAX_HOLD_COUNT + " other backups are running"))
        .thenCompose(_ -> access.call(ReplicatedLog::fetchSnapshot))
        .thenCompose(
            state ->
                submitOrFail(
                        new Command.RenewBackup(backupId),
                        new UnavailableException("the backup expired before its snapshot arrived"))
                    .thenApply(_ -> new Snapshot(backupId, state)));
  }

  @Override
  public CompletableFuture<List<ByteBuffer>> readChunks(long backupId, List<Long> chunkIds) {
    return access
        .read(state -> hasRecentLease(state, backupId))
        .thenCompose(
            isRecent -> isRecent ? CompletableFuture.completedFuture(null) : renewLease(backupId))
        .thenCompose(_ -> access.read(state -> checkBatch(state, chunkIds)))
        .thenComposeAsync(this::readBatch, mainLoop);
  }

  /** A node that has not applied the seal yet may not know all chunks of the snapshot. */
  private static boolean hasRecentLease(SequencerState state, long backupId) {
    long minExpiryMillis =
        state.getTimeMillis() + BackupHolds.LEASE_MILLIS - RENEWAL_INTERVAL_MILLIS;
    return state.getChunks().getHolds().findExpiryMillis(backupId).orElse(0L) > minExpiryMillis;
  }

  private CompletableFuture<Void> renewLease(long backupId) {
    return submitOrFail(
        new Command.RenewBackup(backupId),
        new NoSuchElementException(
            "backup %d has ended, or has read nothing for %d s"
                .formatted(backupId, BackupHolds.LEASE_MILLIS / 1000)));
  }

  private static List<Long> checkBatch(SequencerState state, List<Long> chunkIds) {
    long byteCount = chunkIds.stream().mapToLong(state.getChunks()::getLength).sum();
    if (chunkIds.size() > MAX_BATCH_CHUNK_COUNT
        || (chunkIds.size() > 1 && byteCount > MAX_BATCH_BYTES)) {
      throw new IllegalArgumentException(
          "the request names %d chunks of %d bytes; the limits are %d chunks and %d bytes"
              .formatted(chunkIds.size(), byteCount, MAX_BATCH_CHUNK_COUNT, MAX_BATCH_BYTES));
    }
    for (long chunkId : chunkIds) {
      if (!state.getChunks().contains(chunkId)) {
        throw new NoSuchElementException("chunk " + chunkId + " is not part of the backup");
      }
    }
    return chunkIds;
  }

  private CompletableFuture<List<ByteBuffer>> readBatch(List<Long> chunkIds) {
    List<CompletableFuture<ByteBuffer>> reads = chunkIds.stream().map(source::readChunk).toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> reads.stream().map(CompletableFuture::resultNow).toList());
  }

  @Override
  public CompletableFuture<?> endBackup(long backupId) {
    return access.submit(new Command.EndBackup(backupId));
  }

  private CompletableFuture<Void> submitOrFail(Command command, RuntimeException rejection) {
    return access
        .submit(command)
        .thenAccept(
            isAccepted -> {
              if (!isAccepted) {
                throw rejection;
              }
            });
  }
}
