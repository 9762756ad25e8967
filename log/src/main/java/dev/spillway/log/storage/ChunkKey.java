package dev.spillway.log.storage;

/** Identifies stored content. A record with a chunk's id and another checksum is no copy of it. */
public record ChunkKey(long chunkId, int checksum) {
  static ChunkKey of(DiskRecord record) {
    return new ChunkKey(record.getKey(), record.getChecksum());
  }
}
