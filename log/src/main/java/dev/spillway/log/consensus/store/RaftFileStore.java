package dev.spillway.log.consensus.store;

import static dev.spillway.log.consensus.store.RaftFileReader.CHECKPOINT;
import static dev.spillway.log.consensus.store.RaftFileReader.CHECKPOINT_ENTRIES;
import static dev.spillway.log.consensus.store.RaftFileReader.ENTRIES;
import static dev.spillway.log.consensus.store.RaftFileReader.ROLE;
import static dev.spillway.log.consensus.store.RaftFileReader.TRUNCATION;

import dev.spillway.codec.WireWriter;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link RaftImage} in one file: a checkpoint of the whole image, then the changes since.
 * Each snapshot starts a new file, and the old one is deleted once the new one is synced. The bulk
 * of a snapshot is in one of the {@link SnapshotFiles}.
 */
public final class RaftFileStore implements RaftStore {
  private static final String FILE_PREFIX = "raft-";
  private static final String ABANDONED_PREFIX = "abandoned-";
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftFileStore.class);

  /** A sync that does not grow the file needs no file system journal commit. */
  private static final int MAX_PREALLOCATION_BYTES = 256 << 10;

  private final Disk disk;
  private final SnapshotFiles snapshotFiles;
  private final RaftImage image;
  private @Nullable DiskFile file;
  private @Nullable DiskFile lengthFile;
  private String fileName = "";
  private long position;
  private long syncedBytes;
  private long allocatedBytes;
  private boolean isSoleVoter;

  /** Replaces whatever Raft state {@code disk} holds by {@code image}. */
  public RaftFileStore(Disk disk, SnapshotFiles snapshotFiles, RaftImage image) throws IOException {
    this.snapshotFiles = snapshotFiles;
    this.disk = disk;
    this.image = image;
    writeCheckpoint();
  }

  /**
   * Returns the newest image. A damaged log counts as lost, because its remainder would pass for a
   * complete one.
   */
  public static Optional<RaftImage> load(Disk disk) throws IOException {
    return readNewestFile(disk)
        .filter(content -> content.damagePosition().isEmpty())
        .flatMap(RaftFileReader.Content::intactPrefix);
  }

  /** As {@link #load}, for a forced recovery: a damaged log is returned up to the damage. */
  public static Optional<RaftImage> loadIntactPrefix(Disk disk) throws IOException {
    return readNewestFile(disk).flatMap(RaftFileReader.Content::intactPrefix);
  }

  /** Skips the files whose checkpoint was never completed. */
  private static Optional<RaftFileReader.Content> readNewestFile(Disk disk) throws IOException {
    for (String name : listFiles(disk).reversed()) {
      RaftFileReader.Content content = RaftFileReader.readFile(disk, name);
      if (content.damagePosition().isPresent()) {
        LOGGER.warn(
            "the Raft log {} is damaged at byte {}{}. This node waits for another voter's log."
                + " If there is none, restore a backup or force a recovery",
            name,
            content.damagePosition().getAsLong(),
            content.intactPrefix().isEmpty() ? ", or its snapshot file is" : "");
      }
      if (content.damagePosition().isPresent() || content.intactPrefix().isPresent()) {
        return Optional.of(content);
      }
    }
    return Optional.empty();
  }

  /** Returns the generation in the name of the newest file. */
  public static Optional<Long> findGeneration(Disk disk) throws IOException {
    return listFiles(disk).stream()
        .map(name -> Long.parseLong(name, FILE_PREFIX.length(), name.lastIndexOf('-'), 16))
        .max(Long::compare);
  }

  public static void deleteAll(Disk disk) throws IOException {
    for (String name : disk.listFiles()) {
      if (name.startsWith(FILE_PREFIX) || name.startsWith(SnapshotFiles.FILE_PREFIX)) {
        disk.delete(name);
      }
    }
  }

  /** Copies the files of a log that is about to be replaced, and may hold commits that are lost. */
  public static void saveAbandonedCopy(Disk disk, long clusterId) throws IOException {
    for (String name : disk.listFiles()) {
      if (!name.startsWith(ABANDONED_PREFIX)) {
        try (DiskFile source = disk.open(name);
            DiskFile target = disk.open(ABANDONED_PREFIX + "%016x-".formatted(clusterId) + name)) {
          target.write(0, source.read(0, Math.toIntExact(source.getSize())));
          target.sync();
        }
      }
    }
  }

  public static List<String> listFiles(Disk disk) throws IOException {
    return disk.listFiles().stream().filter(name -> name.startsWith(FILE_PREFIX)).toList();
  }

  private void writeCheckpoint() throws IOException {
    isSoleVoter = image.isSoleVoter();
    List<String> oldNames = listFiles(disk);
    String prefix = FILE_PREFIX + "%016x-".formatted(image.getId().generation());
    long number = 0;
    for (String name : oldNames) {
      if (name.startsWith(prefix)) {
        number = Long.parseLong(name.substring(prefix.length()), 16) + 1;
      }
    }
    String name = prefix + "%012x".formatted(number);
    Optional<ByteBuffer> base = image.getSnapshotBase();
    Optional<String> baseName =
        base.isEmpty() ? Optional.empty() : Optional.of(snapshotFiles.store(base.get()));
    DiskFile oldFile = file;
    try {
      startFile(name, baseName);
      for (String oldName : oldNames) {
        disk.delete(oldName);
      }
    } finally {
      // A deleted file's blocks are freed when it is closed, which takes long for a large one.
      if (oldFile != null) {
        snapshotFiles.runInBackground(oldFile::close);
      }
    }
    snapshotFiles.deleteAllExcept(baseName);
  }

  private void startFile(String name, Optional<String> baseName) throws IOException {
    file = null;
    fileName = name;
    position = 0;
    syncedBytes = 0;
    allocatedBytes = 0;
    try {
      file = disk.open(name);
      write(
          CHECKPOINT,
          writer -> {
            writer.writeOptional(baseName, (text, target) -> target.writeString(text));
            image.writeWithoutBase(writer, List.of());
            writer.writeVarLong(image.getLastPosition().index());
          });
      // With a record for each entry, a forced recovery keeps those before any damage.
      for (LogEntry entry : image.listEntries()) {
        write(
            CHECKPOINT_ENTRIES,
            writer -> writer.writeList(List.of(entry), RaftLogCodec::writeEntry));
      }
      flush();
    } catch (IOException e) {
      close();
      disk.delete(name);
      if (baseName.isPresent()) {
        disk.delete(baseName.get());
      }
      throw e;
    }
  }

  private void write(int type, Consumer<WireWriter> encoder) throws IOException {
    WireWriter writer = new WireWriter();
    encoder.accept(writer);
    DiskRecord record =
        DiskRecord.create(RaftFileReader.createKey(type, syncedBytes), List.of(writer.toBuffer()));
    getFile().write(position, record.bytes());
    position += record.getSize();
    if (position > allocatedBytes) {
      int extraBytes = (int) Math.min(position, MAX_PREALLOCATION_BYTES);
      getFile().write(position, ByteBuffer.allocate(extraBytes));
      allocatedBytes = position + extraBytes;
    }
  }

  private DiskFile getFile() throws IOException {
    if (file == null) {
      throw new IOException("the Raft file of " + image.getId().getId() + " is closed");
    }
    return file;
  }

  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
    if (lengthFile != null) {
      lengthFile.close();
      lengthFile = null;
    }
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) throws IOException {
    image.setVoting(state.isVoting());
    write(ROLE, image::writeRole);
    flush();
  }

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
    // They are constant.
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) throws IOException {
    image.setTerm(state.getTerm(), Optional.ofNullable((VoterId) state.getVotedFor()));
    write(ROLE, image::writeRole);
    flush();
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) throws IOException {
    entries.forEach(image::append);
    if (entries.stream()
        .anyMatch(entry -> entry.getOperation() instanceof UpdateRaftGroupMembersOp)) {
      isSoleVoter = image.isSoleVoter();
    }
    write(ENTRIES, writer -> writer.writeList(entries, RaftLogCodec::writeEntry));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk snapshot) throws IOException {
    // A task of a stopped replica must not replace the files of its successor.
    var _ = getFile();
    image.setSnapshot(snapshot);
    writeCheckpoint();
  }

  @Override
  public void truncateLogEntriesFrom(long index) throws IOException {
    image.truncateFrom(index);
    isSoleVoter = image.isSoleVoter();
    write(TRUNCATION, writer -> writer.writeVarLong(index));
  }

  @Override
  public void truncateLogEntriesUntil(long index) {
    // The snapshot's checkpoint has already left them out.
  }

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {
    // A snapshot has one chunk, so none is ever incomplete.
  }

  @Override
  public void flush() throws IOException {
    getFile().sync();
    syncedBytes = position;
    // A power loss must not bring back the length of a deleted file of the same name. For a sole
    // voter it must not shorten the length either, because no other log shows what has committed.
    boolean needsSync = lengthFile == null || isSoleVoter;
    if (lengthFile == null) {
      lengthFile = disk.open(SyncedLength.FILE_NAME);
    }
    SyncedLength.writeLength(lengthFile, fileName, syncedBytes);
    if (needsSync) {
      lengthFile.sync();
    }
  }
}
