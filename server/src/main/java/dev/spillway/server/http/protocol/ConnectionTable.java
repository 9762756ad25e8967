package dev.spillway.server.http.protocol;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the number of connections, and their memory apart from request bodies and streamed
 * responses, which have quotas of their own.
 *
 * <p>At a limit it closes the connections that have held the resource longest. Refusing the newest
 * would let idle clients lock all others out. A connection without an authorized request never
 * displaces one that has had one.
 */
final class ConnectionTable {
  /**
   * An admitted connection may hold this much outside the pools. It suffices for a usual request.
   */
  private static final int ALLOWANCE_BYTES = 8 * 1024;

  /** Connections past the limit stay open only to get their error, and each takes an open file. */
  private static final int MAX_REFUSED_COUNT = 128;

  /** Each event loop has its own pools, so that an eviction frees its memory at once. */
  private record PoolKey(EventLoop eventLoop, boolean isAuthenticated) {}

  private static final class MemoryPool {
    final SequencedSet<Entry> holders = new LinkedHashSet<>();
    long usedBytes;
  }

  private final int maxConnections;
  private final long maxPoolBytes;
  private final Map<PoolKey, MemoryPool> pools = new ConcurrentHashMap<>();
  private final AtomicLong pooledBytes = new AtomicLong();
  private final Set<Entry> authenticated = new HashSet<>();
  private final SequencedSet<Entry> unauthenticated = new LinkedHashSet<>();
  private final SequencedSet<Entry> refused = new LinkedHashSet<>();

  ConnectionTable(HttpLimits limits, int eventLoopCount) {
    maxConnections = limits.maxConnections();
    maxPoolBytes = limits.maxConnectionBytes() / eventLoopCount;
  }

  /** Adds an active {@code channel}. It is not admitted if authenticated ones fill the limit. */
  Entry addConnection(Channel channel) {
    Entry entry;
    Entry evicted = null;
    synchronized (this) {
      entry = new Entry(channel, authenticated.size() < maxConnections);
      if (entry.isAdmitted) {
        evicted = getConnectionCount() < maxConnections ? null : unauthenticated.removeFirst();
        unauthenticated.add(entry);
      } else {
        evicted = refused.size() < MAX_REFUSED_COUNT ? null : refused.removeFirst();
        refused.add(entry);
      }
    }
    if (evicted != null) {
      evicted.abortConnection();
    }
    entry.setHeldBytes(0);
    return entry;
  }

  synchronized long getConnectionCount() {
    return (long) authenticated.size() + unauthenticated.size();
  }

  long getPooledBytes() {
    return pooledBytes.get();
  }

  /** One connection's share. Its methods must run on the connection's event loop. */
  final class Entry {
    final boolean isAdmitted;
    private final Channel channel;
    private boolean isAuthenticated;
    private MemoryPool pool;
    private long chargedBytes;

    private Entry(Channel channel, boolean isAdmitted) {
      this.channel = channel;
      this.isAdmitted = isAdmitted;
      pool = getPool(channel, false);
    }

    boolean isAuthenticated() {
      return isAuthenticated;
    }

    void markAuthenticated() {
      if (isAuthenticated) {
        return;
      }
      setCharge(0);
      isAuthenticated = true;
      pool = getPool(channel, true);
      synchronized (ConnectionTable.this) {
        if (unauthenticated.remove(this)) {
          authenticated.add(this);
        }
      }
    }

    /** Closes other connections until the pool is within its limit, or holds only this one. */
    void setHeldBytes(long byteCount) {
      long charge =
          isAdmitted ? Math.max(0, byteCount - ALLOWANCE_BYTES) : byteCount + ALLOWANCE_BYTES;
      setCharge(channel.isActive() ? charge : 0);
      while (pool.usedBytes > maxPoolBytes && pool.holders.size() > 1) {
        Entry oldest =
            pool.holders.stream().filter(other -> !other.equals(this)).findFirst().orElseThrow();
        oldest.setCharge(0);
        oldest.abortConnection();
      }
    }

    void release() {
      setCharge(0);
      synchronized (ConnectionTable.this) {
        authenticated.remove(this);
        unauthenticated.remove(this);
        refused.remove(this);
      }
    }

    private void setCharge(long byteCount) {
      if (byteCount == chargedBytes) {
        return;
      }
      pool.usedBytes += byteCount - chargedBytes;
      pooledBytes.addAndGet(byteCount - chargedBytes);
      chargedBytes = byteCount;
      if (byteCount == 0) {
        pool.holders.remove(this);
      } else {
        pool.holders.add(this);
      }
    }

    /** Bypasses the TLS handler, which would first wait for the client to read. Thread-safe. */
    private void abortConnection() {
      ChannelHandlerContext first = channel.pipeline().firstContext();
      if (first != null) {
        var _ = first.close();
      }
    }
  }

  private MemoryPool getPool(Channel channel, boolean isAuthenticated) {
    return pools.computeIfAbsent(
        new PoolKey(channel.eventLoop(), isAuthenticated), _ -> new MemoryPool());
  }
}
