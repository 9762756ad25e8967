package dev.spillway.log.backup;

import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.storage.ChunkKey;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.log.storage.RecordScan;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Finds intact chunks in the files of a backup, or in the segments of stopped nodes. */
public final class ChunkFileIndex {
  /**
   * A file whose checksums have been verified.
   *
   * @param intactBytes the size of its intact records, with their headers
   */
  public record ChunkFile(Disk disk, String name, long byteCount, long intactBytes) {
    public boolean isIntact() {
      return intactBytes == byteCount;
    }
  }

  private record Location(ChunkFile file, long position) {}

  private final Map<ChunkKey, Location> locations = new HashMap<>();

  /** Reads the whole file, and indexes its intact chunks unless an earlier file has them. */
  public ChunkFile addFile(Disk disk, String name) throws IOException {
    try (DiskFile content = disk.open(name)) {
      var entries = RecordScan.listIntactRecords(content);
      long intactBytes = entries.stream().mapToLong(RecordScan.Entry::size).sum();
      ChunkFile file = new ChunkFile(disk, name, content.getSize(), intactBytes);
      entries.forEach(
          entry -> locations.putIfAbsent(entry.key(), new Location(file, entry.position())));
      return file;
    }
  }

  /** Returns the file with an intact copy of {@code chunk}. */
  public Optional<ChunkFile> findFile(ChunkDescriptor chunk) {
    return findLocation(chunk).map(Location::file);
  }

  /** Returns the content of a chunk that {@link #findFile} finds. */
  public ByteBuffer readChunk(ChunkDescriptor chunk) throws IOException {
    Location location = findLocation(chunk).orElseThrow();
    try (DiskFile file = location.file.disk.open(location.file.name)) {
      return DiskRecord.read(file, location.position)
          .orElseThrow(
              () ->
                  new IOException(
                      "chunk %s in %s is damaged"
                          .formatted(ProposalId.format(chunk.chunkId()), location.file.name)))
          .getContent();
    }
  }

  /** Returns the space that {@code chunk} takes in a file. */
  public static long getStoredBytes(ChunkDescriptor chunk) {
    return DiskRecord.HEADER_BYTES + (long) chunk.length();
  }

  private Optional<Location> findLocation(ChunkDescriptor chunk) {
    return Optional.ofNullable(locations.get(new ChunkKey(chunk.chunkId(), chunk.checksum())));
  }
}
