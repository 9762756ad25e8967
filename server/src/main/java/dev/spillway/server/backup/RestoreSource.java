package dev.spillway.server.backup;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.Release;
import dev.spillway.log.backup.ChunkFileIndex;
import dev.spillway.log.backup.ChunkFileIndex.ChunkFile;
import dev.spillway.log.consensus.store.StoredLog;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.membership.UnsupportedLevelException;
import dev.spillway.server.node.FeatureLevelFile;
import dev.spillway.server.node.Node;
import dev.spillway.transport.Disk;
import dev.spillway.transport.ReadOnlyDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A state and a verified copy of each of its chunks: a backup, or copied data directories. */
public final class RestoreSource {
  private final SequencerState state;
  private final ChunkFileIndex chunks;

  private RestoreSource(SequencerState state, ChunkFileIndex chunks) {
    this.state = state;
    this.chunks = chunks;
  }

  /**
   * Reads and verifies one backup, or the data directories of a stopped cluster. It changes none.
   *
   * @throws IOException with the name of what is missing or damaged
   */
  public static RestoreSource open(List<Path> directories) throws IOException {
    for (Path directory : directories) {
      if (!Files.isDirectory(directory)) {
        throw new IOException(directory + " is not a directory");
      }
    }
    Path first = directories.getFirst();
    RestoreSource source =
        directories.size() == 1 && !Files.isDirectory(first.resolve(Node.RAFT_DIRECTORY))
            ? openBackup(first)
            : openCopies(directories);
    List<String> missingIds =
        source.state.getChunks().listReferenced().stream()
            .filter(chunk -> source.chunks.findFile(chunk).isEmpty())
            .map(chunk -> ProposalId.format(chunk.chunkId()))
            .toList();
    if (!missingIds.isEmpty()) {
      throw new IOException(
          "%d chunks, such as %s, have no intact copy in %s; name the directories of all nodes, from one stop"
              .formatted(missingIds.size(), missingIds.getFirst(), directories));
    }
    return source;
  }

  private static RestoreSource openBackup(Path directory) throws IOException {
    Path manifestFile = directory.resolve(BackupManifest.FILE_NAME);
    if (!Files.exists(manifestFile)) {
      throw new IOException(
          "%s is missing, so %s is no complete backup".formatted(manifestFile, directory));
    }
    BackupManifest manifest =
        BackupManifest.readFrom(directory)
            .orElseThrow(() -> new IOException(manifestFile + " is damaged"));
    SequencerState state = decodeSnapshot(manifest.snapshot(), manifestFile.toString());
    ChunkFileIndex chunks = new ChunkFileIndex();
    for (Map.Entry<String, Long> expected : manifest.byteCountsByFileName().entrySet()) {
      Path path = directory.resolve(expected.getKey());
      if (!Files.exists(path)) {
        throw new IOException(path + " is missing, so the backup is incomplete");
      }
      ChunkFile file = chunks.addFile(new ReadOnlyDisk(directory), expected.getKey());
      if (file.byteCount() != expected.getValue()) {
        throw new IOException(
            "%s is damaged: it has %d bytes, expected %d"
                .formatted(path, file.byteCount(), expected.getValue()));
      }
      if (!file.isIntact()) {
        throw new IOException(path + " is damaged: a checksum does not match");
      }
    }
    return new RestoreSource(state, chunks);
  }

  /** A node that was no voter has chunks, but no Raft log. */
  private static RestoreSource openCopies(List<Path> directories) throws IOException {
    List<StoredLog> logs = new ArrayList<>();
    ChunkFileIndex chunks = new ChunkFileIndex();
    for (Path directory : directories) {
      if (!Files.isDirectory(directory.resolve(Node.RAFT_DIRECTORY))) {
        throw new IOException(directory + " is not the data directory of a node");
      }
      new FeatureLevelFile(directory).checkLevel();
      Optional<StoredLog> log = readLog(directory);
      if (log.isPresent() && !logs.isEmpty()) {
        checkSameCluster(directory, log.get().getState(), logs.getFirst().getState());
      }
      log.ifPresent(logs::add);
      Disk chunkDisk = new ReadOnlyDisk(directory.resolve(Node.CHUNK_DIRECTORY));
      for (String name : chunkDisk.listFiles()) {
        chunks.addFile(chunkDisk, name);
      }
    }
    if (logs.isEmpty()) {
      throw new IOException("there is no intact Raft log in " + directories);
    }
    StoredLog latest = Collections.max(logs);
    if (2 * logs.size() < latest.getVoterCount()) {
      throw new IOException(
          "%s have the intact logs of %d of %d voters, and may lack commits; name the directories of all nodes, or force a recovery"
              .formatted(directories, logs.size(), latest.getVoterCount()));
    }
    return new RestoreSource(latest.getState(), chunks);
  }

  private static Optional<StoredLog> readLog(Path directory) throws IOException {
    try {
      return StoredLog.readFrom(new ReadOnlyDisk(directory.resolve(Node.RAFT_DIRECTORY)))
          .filter(log -> log.getState().getClusterId() != 0);
    } catch (FormatException e) {
      throw createFormatError(directory.toString(), e);
    }
  }

  private static void checkSameCluster(Path directory, SequencerState own, SequencerState others)
      throws IOException {
    if (own.getClusterId() != others.getClusterId()) {
      throw new IOException(
          "%s belongs to cluster %016x, but the directories before it to cluster %016x"
              .formatted(directory, own.getClusterId(), others.getClusterId()));
    }
  }

  static SequencerState decodeSnapshot(ByteBuffer snapshot, String origin) throws IOException {
    try {
      SequencerState state = SequencerState.decodeSnapshot(snapshot);
      state.checkLevelNotAbove(Release.CURRENT);
      return state;
    } catch (FormatException | UnsupportedLevelException e) {
      throw createFormatError(origin, e);
    }
  }

  static IOException createFormatError(String origin, RuntimeException cause) {
    return new IOException(
        origin + " cannot be read by this release: " + cause.getMessage(), cause);
  }

  public BackupSummary getSummary() {
    return BackupSummary.of(state);
  }

  /** The caller may change the state. */
  SequencerState getState() {
    return state;
  }

  ChunkFileIndex getChunks() {
    return chunks;
  }
}
