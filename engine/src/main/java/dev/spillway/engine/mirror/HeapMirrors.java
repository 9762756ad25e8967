package dev.spillway.engine.mirror;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Mirrors whose follower and readers are in one process, as in a simulation. Thread-safe. */
public final class HeapMirrors implements MirrorStore, MirrorSource {
  private final Map<String, MirrorShard[]> shardsByName = new HashMap<>();
  private ByteBuffer createdBuffer = ByteBuffer.allocate(0);

  @Override
  public synchronized ByteBuffer createShard(String name, int shardIndex, int byteCount) {
    createdBuffer = ByteBuffer.allocate(byteCount);
    return createdBuffer;
  }

  @Override
  public synchronized void publishShard(String name, int shardIndex) {
    shardsByName.computeIfAbsent(name, _ -> new MirrorShard[MirrorShard.COUNT])[shardIndex] =
        new MirrorShard(createdBuffer);
  }

  @Override
  public synchronized void deleteMirror(String name) {
    shardsByName.remove(name);
  }

  @Override
  public synchronized @Nullable MirrorVersion openVersion(String name, long versionMillis) {
    MirrorShard[] shards = shardsByName.get(name);
    return shards == null || Arrays.stream(shards).anyMatch(Objects::isNull)
        ? null
        : MirrorVersion.tryOpen(shards.clone(), versionMillis, () -> {}, _ -> {});
  }
}
