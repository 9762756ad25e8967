package dev.spillway.server.http.protocol;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects one request's body, charging the endpoint's quota only as bytes really arrive. */
final class RequestBody {
  private static final int MIN_GROWTH_DIVISOR = 32;

  private final Quota quota;
  private final int maxBytes;
  private byte[] bytes = new byte[0];
  private int length;
  private int checkpointLength;
  private long checkpointRefusalCount;

  /** Rejects a body whose {@code declaredLength}, or -1 if chunked, exceeds {@code maxBytes}. */
  RequestBody(Quota quota, int maxBytes, long declaredLength) {
    this.quota = quota;
    checkLength(declaredLength, maxBytes);
    this.maxBytes = declaredLength < 0 ? maxBytes : (int) declaredLength;
  }

  void append(ByteBuf content) {
    int contentLength = content.readableBytes();
    checkLength((long) length + contentLength, maxBytes);
    if (length + contentLength > bytes.length) {
      int capacity = Math.clamp(4L * bytes.length, length + contentLength, maxBytes);
      if (!quota.tryAcquire(capacity - bytes.length)) {
        throw ApiException.forOverload("the node's memory for request bodies is exhausted");
      }
      bytes = Arrays.copyOf(bytes, capacity);
    }
    content.readBytes(bytes, length, contentLength);
    length += contentLength;
  }

  /**
   * Returns whether the appended bytes renew the timeout. Once the quota has refused a request,
   * that takes growth in proportion to the body's length, so that single bytes cannot hold the
   * quota.
   */
  boolean recordProgress() {
    if (length - checkpointLength >= checkpointLength / MIN_GROWTH_DIVISOR) {
      checkpointLength = length;
      checkpointRefusalCount = quota.getRefusalCount();
      return true;
    }
    return quota.getRefusalCount() == checkpointRefusalCount;
  }

  byte[] toArray() {
    if (length < bytes.length) {
      quota.release(bytes.length - length);
      bytes = Arrays.copyOf(bytes, length);
    }
    return bytes;
  }

  void release() {
    quota.release(bytes.length);
    bytes = new byte[0];
    length = 0;
  }

  private static void checkLength(long length, int maxBytes) {
    if (length > maxBytes) {
      throw ApiException.forOversizedRequest(
          "the body exceeds the limit of " + maxBytes + " bytes");
    }
  }
}
