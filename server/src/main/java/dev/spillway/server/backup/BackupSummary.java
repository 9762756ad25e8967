package dev.spillway.server.backup;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ChunkDescriptor;
import java.time.Instant;
import java.util.List;

/** Describes a backup to an operator. {@code time} is that of its last commit. */
public record BackupSummary(long clusterId, Instant time, long chunkCount, long byteCount) {
  static BackupSummary of(SequencerState state) {
    List<ChunkDescriptor> chunks = state.getChunks().listReferenced();
    return new BackupSummary(
        state.getClusterId(),
        Instant.ofEpochMilli(state.getTimeMillis()),
        chunks.size(),
        chunks.stream().mapToLong(ChunkDescriptor::length).sum());
  }

  public String formatText() {
    return "cluster %016x as of %s: %d chunks, %d bytes"
        .formatted(clusterId, time, chunkCount, byteCount);
  }
}
