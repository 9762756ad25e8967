package dev.spillway.server.kafka.wire;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.ToLongFunction;

/** The connections of one event loop and their share of the memory limits. Single-threaded. */
final class ConnectionSet {
  private static final Duration STALL_TIMEOUT_UNDER_PRESSURE = Duration.ofSeconds(1);
  private static final Duration STALL_TIMEOUT_AT_LIMIT = Duration.ofMillis(250);

  /** A response may always have this size, so that no reader waits for another. */
  private static final int MIN_RESPONSE_BYTES = 128 << 10;

  private final Set<ClientConnection> connections = new HashSet<>();
  private final ArrayDeque<ClientConnection> waitingConnections = new ArrayDeque<>();
  private final ConnectionLimits limits;
  private final long maxRequestBytes;
  private final long maxResponseBytes;
  private long requestBytes;
  private long responseBytes;

  /** Each connection's unsent responses and unprocessed input. The longest holder is first. */
  private final SequencedMap<ClientConnection, Long> bufferedBytes = new LinkedHashMap<>();

  private long totalBufferedBytes;

  ConnectionSet(ConnectionLimits limits, int eventLoopCount) {
    this.limits = limits;
    this.maxRequestBytes = limits.maxRequestBytes() / eventLoopCount;
    this.maxResponseBytes = limits.maxResponseBytes() / eventLoopCount;
  }

  void add(ClientConnection connection) {
    connections.add(connection);
  }

  void remove(ClientConnection connection) {
    connections.remove(connection);
    waitingConnections.remove(connection);
    recordBufferedBytes(connection, 0);
  }

  /**
   * Closes the longest holders while the buffers exceed twice the response limit. The largest
   * holder is exempt, because one row can be larger than that.
   */
  void setBufferedBytes(ClientConnection connection, long byteCount) {
    recordBufferedBytes(connection, byteCount);
    long limitBytes = 2 * maxResponseBytes;
    if (totalBufferedBytes <= limitBytes) {
      return;
    }
    var largest =
        Map.Entry.copyOf(Collections.max(bufferedBytes.entrySet(), Map.Entry.comparingByValue()));
    while (totalBufferedBytes - largest.getValue() > limitBytes) {
      ClientConnection oldest =
          bufferedBytes.keySet().stream()
              .filter(holder -> !holder.equals(largest.getKey()))
              .findFirst()
              .orElseThrow();
      recordBufferedBytes(oldest, 0);
      oldest.abort("the node needs the memory of its buffers");
    }
  }

  private void recordBufferedBytes(ClientConnection connection, long byteCount) {
    Long previous =
        byteCount == 0
            ? bufferedBytes.remove(connection)
            : bufferedBytes.put(connection, byteCount);
    totalBufferedBytes += byteCount - (previous == null ? 0 : previous);
  }

  /** The last reservation may exceed the limit, so that small frames cannot starve a large one. */
  boolean hasRequestMemory() {
    return requestBytes < maxRequestBytes;
  }

  void reserveRequestBytes(long length) {
    requestBytes += length;
  }

  /** Queues a connection that found no request memory. Connections resume in arrival order. */
  void awaitRequestBytes(ClientConnection connection) {
    waitingConnections.add(connection);
  }

  void releaseRequestBytes(long length) {
    requestBytes -= length;
    while (hasRequestMemory() && !waitingConnections.isEmpty()) {
      waitingConnections.remove().resumeAfterMemoryWait();
    }
  }

  /** Large responses get half of the limit, which leaves the rest for many small ones. */
  int reserveResponseBytes(int maxBytes) {
    long freeBytes = Math.max(MIN_RESPONSE_BYTES, maxResponseBytes / 2 - responseBytes);
    int reservedBytes = (int) Math.min(maxBytes, freeBytes);
    responseBytes += reservedBytes;
    return reservedBytes;
  }

  void addResponseBytes(int delta) {
    responseBytes += delta;
  }

  void closeExpiredConnections() {
    long nowNanos = System.nanoTime();
    for (ClientConnection connection : List.copyOf(connections)) {
      connection.closeIfExpired(nowNanos, getWriteTimeout());
    }
    if (!waitingConnections.isEmpty()) {
      closeStalledSenders(nowNanos);
    }
  }

  /**
   * Frees the reservations of stalled frames if they exceed a quarter of the limit. The smallest
   * waiting frames then go first, because more stalled senders may be waiting with large ones.
   */
  private void closeStalledSenders(long nowNanos) {
    ToLongFunction<ClientConnection> stalledBytes =
        connection -> connection.getStalledFrameLength(nowNanos, STALL_TIMEOUT_UNDER_PRESSURE);
    List<ClientConnection> stalled =
        connections.stream()
            .filter(connection -> stalledBytes.applyAsLong(connection) > 0)
            .toList();
    if (stalled.stream().mapToLong(stalledBytes).sum() <= maxRequestBytes / 4) {
      return;
    }
    List<ClientConnection> waiting =
        waitingConnections.stream()
            .sorted(Comparator.comparingInt(ClientConnection::getAwaitedFrameLength))
            .toList();
    waitingConnections.clear();
    waitingConnections.addAll(waiting);
    stalled.forEach(connection -> connection.abort("the node needs the memory of a stalled frame"));
  }

  /** Stalled readers are disconnected before their memory shrinks the responses of others. */
  private Duration getWriteTimeout() {
    if (responseBytes > maxResponseBytes) {
      return STALL_TIMEOUT_AT_LIMIT;
    }
    return responseBytes > maxResponseBytes / 4
        ? STALL_TIMEOUT_UNDER_PRESSURE
        : limits.stallTimeout();
  }

  void retireAdminConnections(long openedBeforeNanos) {
    connections.forEach(connection -> connection.retireIfOpenedBefore(openedBeforeNanos));
  }

  void closeConnections() {
    List.copyOf(connections).forEach(connection -> connection.close("the endpoint is stopping"));
  }
}
