package dev.spillway.server.backup;

import dev.spillway.log.backup.ChunkFileIndex;
import dev.spillway.log.backup.ChunkFileIndex.ChunkFile;
import dev.spillway.log.backup.ChunkFileWriter;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.server.api.BackupService;
import dev.spillway.server.node.DataDirectory;
import dev.spillway.transport.DurableFiles;
import dev.spillway.transport.FileDisk;
import dev.spillway.transport.ReadOnlyDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/**
 * Replaces the backup in a directory with a later one, and reuses the chunks that it already has.
 *
 * <p>Invariant: the files that the {@link BackupManifest} names are complete and never change. An
 * update writes new files, replaces the manifest by a rename, and only then deletes the files that
 * are no longer named. So an interruption leaves the previous backup, and files that the next
 * update reuses.
 */
public final class BackupDirectory implements Closeable {
  /** A chunk file's name has the cluster id, the random id of its update, and a segment's name. */
  private static final Pattern CHUNK_FILE_NAME =
      Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}-[a-z]+-[0-9]+");

  private static final String NEXT_MANIFEST_NAME = BackupManifest.FILE_NAME + ".next";
  private static final Set<String> OTHER_FILE_NAMES =
      Set.of(NEXT_MANIFEST_NAME, "lock", "lost+found");

  /** Chunks that one request reads, and their total length. */
  public record Batch(List<Long> chunkIds, int byteCount) {}

  private final Path path;
  private final DataDirectory lock;
  private final FileDisk disk;

  /** Creates the directory if needed, and locks it against other backups. */
  public BackupDirectory(Path path) throws IOException {
    this.path = path;
    // The directory becomes private, which must not happen to one that has another use.
    boolean isBackup = Files.exists(path.resolve(BackupManifest.FILE_NAME));
    for (String name : new ReadOnlyDisk(path).listFiles()) {
      if (!isBackup
          && !OTHER_FILE_NAMES.contains(name)
          && !CHUNK_FILE_NAME.matcher(name).matches()) {
        throw new IOException(
            "%s contains %s, which is no part of a backup; use a directory of its own"
                .formatted(path, name));
      }
    }
    lock = DataDirectory.lock(path, "backup");
    disk = new FileDisk(path);
  }

  /**
   * Verifies all stored chunks. That can outlast a backup's lease, so it precedes the snapshot. A
   * damaged chunk counts as missing, and is copied again.
   */
  public ChunkFileIndex verifyChunks() throws IOException {
    ChunkFileIndex index = new ChunkFileIndex();
    for (String name : listChunkFiles()) {
      index.addFile(disk, name);
    }
    return index;
  }

  /** Throws if the directory holds the backup of another cluster than that of {@code snapshot}. */
  public Update startUpdate(ChunkFileIndex stored, ByteBuffer snapshot) throws IOException {
    SequencerState state = RestoreSource.decodeSnapshot(snapshot, "the cluster's snapshot");
    Optional<BackupManifest> previous =
        Files.exists(path.resolve(BackupManifest.FILE_NAME))
            ? BackupManifest.readFrom(path)
            : Optional.empty();
    if (previous.isPresent() && previous.get().clusterId() != state.getClusterId()) {
      throw new IOException(
          "%s holds a backup of cluster %016x, but this is cluster %016x; use another directory"
              .formatted(path, previous.get().clusterId(), state.getClusterId()));
    }
    return new Update(stored, snapshot, state);
  }

  private List<String> listChunkFiles() throws IOException {
    return disk.listFiles().stream().filter(CHUNK_FILE_NAME.asMatchPredicate()).toList();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  /** Write each of {@link #listMissingBatches}, and then {@link #commit}. */
  public final class Update implements Closeable {
    private final ChunkFileIndex stored;
    private final ByteBuffer snapshot;
    private final SequencerState state;
    private final ChunkFileWriter writer;
    private final Map<ChunkFile, List<ChunkDescriptor>> chunksByFile = new HashMap<>();
    private final List<ChunkDescriptor> missingChunks = new ArrayList<>();

    private Update(ChunkFileIndex stored, ByteBuffer snapshot, SequencerState state) {
      this.stored = stored;
      this.snapshot = snapshot;
      this.state = state;
      String clusterPrefix = "%016x-".formatted(state.getClusterId());
      writer =
          new ChunkFileWriter(
              disk, clusterPrefix + "%016x-".formatted(ThreadLocalRandom.current().nextLong()));
      for (ChunkDescriptor chunk : state.getChunks().listReferenced()) {
        stored
            .findFile(chunk)
            .filter(file -> file.name().startsWith(clusterPrefix))
            .map(file -> chunksByFile.computeIfAbsent(file, _ -> new ArrayList<>()))
            .orElse(missingChunks)
            .add(chunk);
      }
    }

    /** Returns the chunks that must be read from the cluster, within the limits of a request. */
    public List<Batch> listMissingBatches() {
      List<Batch> batches = new ArrayList<>();
      List<Long> chunkIds = new ArrayList<>();
      int byteCount = 0;
      for (ChunkDescriptor chunk : missingChunks) {
        if (chunkIds.size() == BackupService.MAX_BATCH_CHUNK_COUNT
            || (byteCount > 0 && chunk.length() > BackupService.MAX_BATCH_BYTES - byteCount)) {
          batches.add(new Batch(chunkIds, byteCount));
          chunkIds = new ArrayList<>();
          byteCount = 0;
        }
        chunkIds.add(chunk.chunkId());
        byteCount += chunk.length();
      }
      if (!chunkIds.isEmpty()) {
        batches.add(new Batch(chunkIds, byteCount));
      }
      return batches;
    }

    /** {@code contents} has the content of each chunk of {@code batch}, in order. */
    public void writeBatch(Batch batch, byte[] contents) throws IOException {
      int position = 0;
      for (long chunkId : batch.chunkIds()) {
        ChunkDescriptor chunk = state.getChunks().find(chunkId).orElseThrow();
        writer.writeChunk(chunk, ByteBuffer.wrap(contents, position, chunk.length()));
        position += chunk.length();
      }
    }

    /** Makes the new backup the directory's. A file that is damaged or half unused is rewritten. */
    public BackupSummary commit() throws IOException {
      Map<String, Long> byteCountsByName = new TreeMap<>();
      for (Map.Entry<ChunkFile, List<ChunkDescriptor>> entry : chunksByFile.entrySet()) {
        ChunkFile file = entry.getKey();
        long usedBytes = entry.getValue().stream().mapToLong(ChunkFileIndex::getStoredBytes).sum();
        if (file.isIntact() && 2 * usedBytes > file.byteCount()) {
          byteCountsByName.put(file.name(), file.byteCount());
        } else {
          for (ChunkDescriptor chunk : entry.getValue()) {
            writer.writeChunk(chunk, stored.readChunk(chunk));
          }
        }
      }
      byteCountsByName.putAll(writer.finishFiles());
      disk.delete(NEXT_MANIFEST_NAME);
      new BackupManifest(state.getClusterId(), byteCountsByName, snapshot)
          .writeTo(disk, NEXT_MANIFEST_NAME);
      Files.move(
          path.resolve(NEXT_MANIFEST_NAME),
          path.resolve(BackupManifest.FILE_NAME),
          StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncDirectory(path);
      for (String name : listChunkFiles()) {
        if (!byteCountsByName.containsKey(name)) {
          disk.delete(name);
        }
      }
      return BackupSummary.of(state);
    }

    @Override
    public void close() throws IOException {
      writer.close();
    }
  }
}
