package dev.spillway.engine.mirror;

import dev.spillway.engine.vector.ByteArena;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of one mirror after exactly the changes that arrived before a whole second. */
public final class MirrorVersion {
  private static final long SECOND_MILLIS = 1000;

  private final MirrorShard[] shards;
  private final long second;
  private final int maxRowBytes;
  private final Runnable releaseShards;
  private final Consumer<DamagedMirrorException> damageListener;

  private MirrorVersion(
      MirrorShard[] shards,
      long second,
      int maxRowBytes,
      Runnable releaseShards,
      Consumer<DamagedMirrorException> damageListener) {
    this.shards = shards;
    this.second = second;
    this.maxRowBytes = maxRowBytes;
    this.releaseShards = releaseShards;
    this.damageListener = damageListener;
  }

  /**
   * Returns null unless all {@code shards} have the version. Then it releases nothing.
   *
   * @param damageListener receives each exception of {@link #copyRows} before it is thrown
   */
  public static @Nullable MirrorVersion tryOpen(
      MirrorShard[] shards,
      long versionMillis,
      Runnable releaseShards,
      Consumer<DamagedMirrorException> damageListener) {
    int maxRowBytes = 0;
    for (MirrorShard shard : shards) {
      if (!shard.hasVersion(versionMillis)) {
        return null;
      }
      maxRowBytes = Math.max(maxRowBytes, shard.getMaxRowBytes());
    }
    return new MirrorVersion(
        shards, getSecond(versionMillis), maxRowBytes, releaseShards, damageListener);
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
    return maxRowBytes;
  }

  /**
   * Appends the {@link PackedRow} of each key of {@code batch} to {@code output}.
   *
   * @throws DamagedMirrorException if a result would depend on damaged bytes
   */
  public void copyRows(KeyBatch batch, ByteArena output) {
    DamagedMirrorException damage;
    try {
      lookUpKeys(batch, output);
      return;
    } catch (DamagedMirrorException e) {
      damage = e;
    } catch (IndexOutOfBoundsException | InternalError e) {
      damage = new DamagedMirrorException(e);
    }
    damageListener.accept(damage);
    throw damage;
  }

  /**
   * A key that is not in the CPU's cache costs two dependent memory accesses. The first two loops
   * make those for many keys at the same time; see journal/keyed-tables.md.
   */
  private void lookUpKeys(KeyBatch batch, ByteArena output) {
    long[] hashes = batch.hashes;
    long[] rows = batch.rows;
    int count = batch.getKeyCount();
    for (int index = 0; index < count; index++) {
      rows[index] = getShard(hashes[index]).loadFirstSlots(hashes[index]);
    }
    for (int index = 0; index < count; index++) {
      rows[index] = getShard(hashes[index]).loadEntry((int) rows[index]);
    }
    byte[] bytes = batch.text.getArray();
    for (int index = 0; index < count; index++) {
      long hash = hashes[index];
      rows[index] = getShard(hash).copyRow(bytes, batch.keys[index], hash, second, output);
    }
  }

  private MirrorShard getShard(long hash) {
    return shards[MirrorShard.getShardIndex(hash)];
  }

  /** Call it once. The version must not be read afterwards. */
  public void close() {
    releaseShards.run();
  }
}
