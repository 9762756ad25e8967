package dev.spillway.engine.mirror;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Allocates the buffers of a {@link MirrorFollower}, and shows them to a {@link MirrorSource}. */
public interface MirrorStore {
  /** Returns a buffer of zeros, which no reader finds before {@link #publishShard}. */
  ByteBuffer createShard(String name, int shardIndex, int byteCount) throws IOException;

  /** Lets the created buffer replace the shard's previous one, which is no longer written. */
  void publishShard(String name, int shardIndex) throws IOException;

  /** Releases all buffers of a mirror. */
  void deleteMirror(String name);
}
