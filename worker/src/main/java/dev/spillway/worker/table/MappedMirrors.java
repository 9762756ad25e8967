package dev.spillway.worker.table;

import dev.spillway.engine.mirror.DamagedMirrorException;
import dev.spillway.engine.mirror.MirrorShard;
import dev.spillway.engine.mirror.MirrorSource;
import dev.spillway.engine.mirror.MirrorVersion;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Maps the files of a {@link MirrorKeeper} for all task threads of an executor process. That loads
 * nothing, so the size of a table delays no start and takes no heap. Thread-safe.
 */
public final class MappedMirrors implements MirrorSource {
  /** A deleted file keeps its disk space until each process has unmapped it. */
  private static final long CLEANING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Path directory;
  private final Map<String, @Nullable Mapping[]> mappingsByName = new HashMap<>();
  private boolean hasCleaner;

  /** One mapped file. The map and each open version hold a reference. */
  private static final class Mapping {
    final Arena arena;
    final MirrorShard shard;
    int referenceCount = 1;

    Mapping(Arena arena, MirrorShard shard) {
      this.arena = arena;
      this.shard = shard;
    }

    void release() {
      if (--referenceCount == 0) {
        arena.close();
      }
    }
  }

  public MappedMirrors(Path directory) {
    this.directory = directory;
  }

  @Override
  public synchronized @Nullable MirrorVersion openVersion(String name, long versionMillis) {
    try {
      return tryOpenVersion(name, versionMillis);
    } catch (DamagedMirrorException e) {
      discardMirror(name, e);
      return null;
    } catch (IndexOutOfBoundsException | InternalError e) {
      // The keeper cannot mark a file without a header as retired.
      releaseAll(Objects.requireNonNull(mappingsByName.remove(name)));
      discardMirror(name, e);
      return null;
    }
  }

  /** The keeper loads its mirrors again when a file is missing. */
  private void discardMirror(String name, Throwable cause) {
    if (MirrorFiles.getShardFile(directory, name, 0).toFile().delete()) {
      System.err.println(
          "The mirror " + name + " in " + directory + " is damaged, and is loaded again: " + cause);
    }
  }

  private @Nullable MirrorVersion tryOpenVersion(String name, long versionMillis) {
    @Nullable Mapping[] current =
        mappingsByName.computeIfAbsent(name, _ -> new Mapping[MirrorShard.COUNT]);
    releaseRetired(current);
    Mapping[] used = new Mapping[current.length];
    MirrorShard[] shards = new MirrorShard[current.length];
    for (int index = 0; index < current.length; index++) {
      Mapping mapping = current[index] == null ? tryMapFile(name, index) : current[index];
      if (mapping == null) {
        return null;
      }
      current[index] = mapping;
      used[index] = mapping;
      shards[index] = mapping.shard;
    }
    MirrorVersion version =
        MirrorVersion.tryOpen(
            shards, versionMillis, () -> releaseAll(used), damage -> discardMirror(name, damage));
    for (int index = 0; version != null && index < used.length; index++) {
      used[index].referenceCount++;
    }
    return version;
  }

  private @Nullable Mapping tryMapFile(String name, int shardIndex) {
    Arena arena = Arena.ofShared();
    try (FileChannel file =
        FileChannel.open(MirrorFiles.getShardFile(directory, name, shardIndex))) {
      var content = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
      startCleaner();
      return new Mapping(arena, new MirrorShard(content.asByteBuffer()));
    } catch (IOException e) {
      // The keeper is creating or replacing the file.
      arena.close();
      return null;
    } catch (RuntimeException | InternalError e) {
      arena.close();
      throw e;
    }
  }

  private synchronized void releaseAll(@Nullable Mapping[] mappings) {
    for (Mapping mapping : mappings) {
      if (mapping != null) {
        mapping.release();
      }
    }
  }

  private static void releaseRetired(@Nullable Mapping[] mappings) {
    for (int index = 0; index < mappings.length; index++) {
      Mapping mapping = mappings[index];
      if (mapping != null && mapping.shard.isRetired()) {
        mappings[index] = null;
        mapping.release();
      }
    }
  }

  private void startCleaner() {
    if (!hasCleaner) {
      hasCleaner = true;
      Thread.ofPlatform().daemon().name("mirror-cleaner").start(this::cleanRepeatedly);
    }
  }

  private void cleanRepeatedly() {
    while (true) {
      LockSupport.parkNanos(CLEANING_INTERVAL_NANOS);
      synchronized (this) {
        mappingsByName.values().forEach(MappedMirrors::releaseRetired);
      }
    }
  }
}
