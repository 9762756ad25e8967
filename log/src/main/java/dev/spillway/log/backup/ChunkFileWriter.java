package dev.spillway.log.backup;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.storage.ChunkStore;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Writes chunks to new files in the format of a node's segments. Input and results get separate
 * files, because they are needed for seconds and for hours.
 */
public final class ChunkFileWriter implements Closeable {
  private record OpenFile(String name, DiskFile content) {}

  private final Disk disk;
  private final String namePrefix;
  private final Map<ProposalKind, OpenFile> openFiles = new EnumMap<>(ProposalKind.class);
  private final Map<String, Long> byteCountsByName = new TreeMap<>();

  /** Each file is named {@code namePrefix}, followed by the name of a segment. */
  public ChunkFileWriter(Disk disk, String namePrefix) {
    this.disk = disk;
    this.namePrefix = namePrefix;
  }

  /** Throws if {@code content} does not have the checksum of {@code chunk}. */
  public void writeChunk(ChunkDescriptor chunk, ByteBuffer content) throws IOException {
    DiskRecord record = DiskRecord.create(chunk.chunkId(), List.of(content));
    if (record.getChecksum() != chunk.checksum()) {
      throw new IOException(
          "the content of chunk %s does not match its checksum"
              .formatted(ProposalId.format(chunk.chunkId())));
    }
    ProposalKind kind = ProposalId.getKind(chunk.chunkId());
    if (!openFiles.containsKey(kind)) {
      String name = namePrefix + ChunkStore.formatSegmentName(kind, byteCountsByName.size());
      openFiles.put(kind, new OpenFile(name, disk.open(name)));
    }
    OpenFile file = Objects.requireNonNull(openFiles.get(kind));
    file.content.write(byteCountsByName.getOrDefault(file.name, 0L), record.bytes());
    if (byteCountsByName.merge(file.name, (long) record.getSize(), Long::sum)
        >= LogConfig.DEFAULT_SEGMENT_BYTES) {
      finishFile(kind);
    }
  }

  /** Syncs and closes all files, and returns the size of each by name. */
  public Map<String, Long> finishFiles() throws IOException {
    for (ProposalKind kind : List.copyOf(openFiles.keySet())) {
      finishFile(kind);
    }
    return byteCountsByName;
  }

  private void finishFile(ProposalKind kind) throws IOException {
    try (DiskFile file = Objects.requireNonNull(openFiles.remove(kind)).content) {
      file.sync();
    }
  }

  @Override
  public void close() throws IOException {
    for (OpenFile file : openFiles.values()) {
      file.content.close();
    }
  }
}
