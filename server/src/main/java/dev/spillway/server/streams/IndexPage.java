package dev.spillway.server.streams;

import dev.spillway.log.state.result.PublishedWindows;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * Consecutive entries of a stream, read from its archives or from the sequencer's state.
 *
 * @param contentByChunkId the result chunks that came with the archives
 * @param endOffset the offset at which the next page starts
 */
record IndexPage(
    List<PublishedWindows> entries, Map<Long, ByteBuffer> contentByChunkId, long endOffset) {}
