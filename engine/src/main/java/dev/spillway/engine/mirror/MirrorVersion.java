package dev.spillway.engine.mirror;

import dev.spillway.engine.vector.ByteArena;
import org.jspecify.annotations.Nullable;

/** The rows of one mirror after exactly the changes that arrived before a whole second. */
public final class MirrorVersion {
  private static final long SECOND_MILLIS = 1000;

  private final MirrorShard[] shards;
  private final long second;
  private final Runnable releaseShards;

  private MirrorVersion(MirrorShard[] shards, long second, Runnable releaseShards) {
    this.shards = shards;
    this.second = second;
    this.releaseShards = releaseShards;
  }

  /** Returns null unless all {@code shards} have the version. Then it releases nothing. */
  public static @Nullable MirrorVersion tryOpen(
      MirrorShard[] shards, long versionMillis, Runnable releaseShards) {
    for (MirrorShard shard : shards) {
      if (!shard.hasVersion(versionMillis)) {
        return null;
      }
    }
    return new MirrorVersion(shards, getSecond(versionMillis), releaseShards);
  }

  static long getSecond(long versionMillis) {
    return Math.floorDiv(versionMillis, SECOND_MILLIS);
  }

  /** Returns the first second whose version includes all changes before {@code endMillis}. */
  static long getFirstSecond(long endMillis) {
    return Math.ceilDiv(endMillis, SECOND_MILLIS);
  }

  /** Returns a bound of the length of each {@link PackedRow}. */
  public int getMaxRowBytes() {
    int maxRowBytes = 0;
    for (MirrorShard shard : shards) {
      maxRowBytes = Math.max(maxRowBytes, shard.getMaxRowBytes());
    }
    return maxRowBytes;
  }

  /**
   * Appends the {@link PackedRow} of a key to {@code output}, and returns its slice, or -1 without
   * a row. {@code key} is a slice of {@code bytes}, with the text that the table stores.
   */
  public long copyRow(byte[] bytes, long key, ByteArena output) {
    long hash = MirrorShard.computeHash(bytes, key);
    return shards[MirrorShard.getShardIndex(hash)].copyRow(bytes, key, hash, second, output);
  }

  /** Call it once. The version must not be read afterwards. */
  public void close() {
    releaseShards.run();
  }
}
