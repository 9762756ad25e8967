package dev.spillway.server.backup;

import dev.spillway.codec.Format;
import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * The file that makes a directory a backup: the CRC-32C of the remaining bytes, the format version,
 * the cluster id, the chunk files, and the sequencer's snapshot, which has a version of its own.
 *
 * @param byteCountsByFileName the chunk files, which hold every chunk that the snapshot references
 */
record BackupManifest(long clusterId, Map<String, Long> byteCountsByFileName, ByteBuffer snapshot) {
  static final String FILE_NAME = "manifest";

  /**
   * Returns nothing if the manifest in {@code directory} is damaged.
   *
   * @throws IOException if it is missing, or has the format of a later release
   */
  static Optional<BackupManifest> readFrom(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    WireReader reader = new WireReader(Files.readAllBytes(file));
    if (reader.remaining() <= Integer.BYTES) {
      return Optional.empty();
    }
    int checksum = reader.readInt();
    ByteBuffer content = reader.readRaw(reader.remaining());
    try {
      return checksum == computeChecksum(content)
          ? Optional.of(decodeContent(new WireReader(content)))
          : Optional.empty();
    } catch (FormatException e) {
      throw RestoreSource.createFormatError(file.toString(), e);
    }
  }

  private static BackupManifest decodeContent(WireReader reader) {
    Format.BACKUP_MANIFEST.readVersion(reader);
    long clusterId = reader.readLong();
    Map<String, Long> byteCountsByFileName = new TreeMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      byteCountsByFileName.put(reader.readString(), reader.readVarLong());
    }
    return new BackupManifest(clusterId, byteCountsByFileName, reader.readBuffer());
  }

  /** Writes and syncs a file of {@code disk} that must not exist yet. */
  void writeTo(Disk disk, String fileName) throws IOException {
    WireWriter writer =
        new WireWriter().writeByte(Format.BACKUP_MANIFEST.getVersion()).writeLong(clusterId);
    writer.writeList(
        byteCountsByFileName.entrySet(),
        (file, target) -> target.writeString(file.getKey()).writeVarLong(file.getValue()));
    ByteBuffer content = writer.writeBytes(snapshot).toBuffer();
    try (DiskFile file = disk.open(fileName)) {
      file.write(0, new WireWriter().writeInt(computeChecksum(content)).toBuffer());
      file.write(Integer.BYTES, content);
      file.sync();
    }
  }

  static int computeChecksum(ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.duplicate());
    return (int) checksum.getValue();
  }
}
