package dev.spillway.server.api;

import dev.spillway.log.UnavailableException;

/** No node has delivered a chunk of {@link ResultStreams} in time. */
public final class ChunkUnavailableException extends UnavailableException {
  private static final long serialVersionUID = 1;

  private final long chunkId;

  public ChunkUnavailableException(long chunkId, String message) {
    super(message);
    this.chunkId = chunkId;
  }

  public long getChunkId() {
    return chunkId;
  }
}
