package dev.spillway.server.kafka.wire;

import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Bounds the objects of the node's unanswered requests. Produce has its own pool, because a Fetch
 * holds its objects for as long as it waits. Thread-safe.
 */
final class ParsedMemory {
  /** A parsed field with its share of the handler's state. */
  private static final int FIELD_BYTES = 64;

  /** Each partition of a Produce has few fields, and a response, a batch and a pending append. */
  private static final int PRODUCE_FIELD_BYTES = 256;

  /** A Produce of a few partitions has fewer, and takes no lock. */
  private static final int EXEMPT_FIELD_COUNT = 32;

  private final AsyncSemaphore producePool;
  private final AsyncSemaphore otherPool;

  /** Each pool has {@code maxBytes}. */
  ParsedMemory(long maxBytes) {
    producePool = new AsyncSemaphore(maxBytes);
    otherPool = new AsyncSemaphore(maxBytes);
  }

  AsyncSemaphore getPool(Request request) {
    return request.getApiKey() == ApiKeys.PRODUCE ? producePool : otherPool;
  }

  static long estimateBytes(Request request) {
    long fieldCount = Math.max(0, request.countFields() - EXEMPT_FIELD_COUNT);
    return fieldCount
        * (request.getApiKey() == ApiKeys.PRODUCE ? PRODUCE_FIELD_BYTES : FIELD_BYTES);
  }
}
