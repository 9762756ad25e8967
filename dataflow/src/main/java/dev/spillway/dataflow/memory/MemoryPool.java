package dev.spillway.dataflow.memory;

import dev.spillway.transport.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Counts the memory that one node's window state has allocated, and keeps it near a limit by moving
 * the largest state to the disk. Thread-safe.
 *
 * <p>Each holder of state has an {@link Account}, to which it reports its size after every change.
 * Nothing is reserved in advance and no allocation is denied. Instead the pool reacts:
 *
 * <ol>
 *   <li>Above the limit it asks the largest {@link Spillable} states to spill, and {@link
 *       #canDispatch} pauses their tables' tasks until they have.
 *   <li>If a spill fails, it is repeated later. The state may grow meanwhile, until the pool holds
 *       one and a half times its limit. Then its account {@link Account#isBlocked is blocked}.
 *   <li>Memory that cannot be spilled is <em>pinned</em>. Admission refuses input while that
 *       exceeds the limit.
 * </ol>
 *
 * <p>All of this applies only to the input tables that are {@link MemoryUsage#isAboveShare above
 * their share}. With a limit of 100 MB, if table A holds 95 MB and table B grows to 10 MB, the
 * largest state of A is spilled, and B is neither spilled nor paused.
 */
public final class MemoryPool {
  /** State below this share of the limit is not worth a file. */
  private static final int MIN_SPILL_DIVISOR = 1024;

  /** Larger state is spilled whatever the limit, because its encoding must fit one message. */
  private static final long MAX_STATE_BYTES = 512 << 20;

  /** It exceeds what one step on the main loop adds. */
  private static final long SPILL_MARGIN_BYTES = 4 << 20;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final long limitBytes;
  private final Scheduler mainLoop;

  /** The input tables that have an open account. */
  private final Map<Integer, Table> tablesById = new HashMap<>();

  /** The accounts that can be spilled and are large enough. The limit bounds their number. */
  private final Set<Account> candidates = new LinkedHashSet<>();

  private long memoryBytes;

  /** The memory of the accounts that are about to be spilled. */
  private long requestedBytes;

  private enum Status {
    /** It can be spilled. */
    RESIDENT,
    /** It is spilled at its next update, or when its executor gets to the request. */
    REQUESTED,
    /** Its last spill has failed. It is resident again when it next spills or shrinks. */
    FAILED,
    /** It can never be spilled again. */
    PINNED,
    CLOSED
  }

  /** The sums of one input table's accounts. */
  private static final class Table {
    int accountCount;
    long memoryBytes;
    long pinnedBytes;
    long requestedBytes;
    int failedCount;
  }

  public MemoryPool(long limitBytes, Scheduler mainLoop) {
    this.limitBytes = limitBytes;
    this.mainLoop = mainLoop;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Opens an account for buffers of the input table {@code tableId}, which are never spilled. */
  public synchronized Account openAccount(int tableId) {
    return new Account(tableId, Status.PINNED, Runnable::run, () -> false, MAX_STATE_BYTES);
  }

  /**
   * Opens an account for {@code state} of the input table {@code tableId}.
   *
   * @param executor runs tasks in order with all other work on the state. It is called on the main
   *     loop
   */
  public synchronized Account openAccount(int tableId, Executor executor, Spillable state) {
    return new Account(tableId, Status.RESIDENT, executor, state, MAX_STATE_BYTES);
  }

  /** As {@link #openAccount}, for state that is never sent, and so can fill the whole pool. */
  public synchronized Account openUnboundedAccount(
      int tableId, Executor executor, Spillable state) {
    return new Account(tableId, Status.RESIDENT, executor, state, Long.MAX_VALUE / 2);
  }

  /** Returns the memory that is left below the limit. It is negative above it. */
  public synchronized long getFreeBytes() {
    return limitBytes - memoryBytes;
  }

  /** Returns whether {@code byteCount} more would stay within the limit or the table's share. */
  public synchronized boolean hasSpace(int tableId, long byteCount) {
    Table table = tablesById.get(tableId);
    long ownBytes = byteCount + (table == null ? 0 : table.memoryBytes);
    return memoryBytes + byteCount <= limitBytes || !isAboveShare(ownBytes);
  }

  /** Returns whether the table's state may grow now. Its input waits on the disk otherwise. */
  public synchronized boolean canDispatch(int tableId) {
    Table table = tablesById.get(tableId);
    return table == null
        || !(table.failedCount > 0
            ? isExceededBy(table, getBlockingBytes(limitBytes))
            : table.requestedBytes > 0 && isExceededBy(table, limitBytes));
  }

  /** Adds the memory of each input table to {@code usage}. */
  public synchronized void addUsage(MemoryUsage usage) {
    tablesById.forEach(
        (tableId, table) ->
            usage.addMemory(tableId, table.memoryBytes, table.pinnedBytes, table.failedCount > 0));
  }

  private static long getBlockingBytes(long byteCount) {
    return byteCount + byteCount / 2;
  }

  private boolean isExceededBy(Table table, long thresholdBytes) {
    return memoryBytes > thresholdBytes && isAboveShare(table.memoryBytes);
  }

  private boolean isAboveShare(long tableBytes) {
    return MemoryUsage.isAboveShare(tableBytes, limitBytes, tablesById.size());
  }

  /** Requests spills, largest first, until they will bring the pool within its limit. */
  private void reclaimMemory() {
    while (memoryBytes - requestedBytes > limitBytes) {
      Account largest = null;
      for (Account account : candidates) {
        if (isAboveShare(account.table.memoryBytes - account.table.requestedBytes)
            && (largest == null || account.byteCount > largest.byteCount)) {
          largest = account;
        }
      }
      if (largest == null) {
        return;
      }
      Account selected = largest;
      selected.change(Status.REQUESTED, selected.byteCount);
      mainLoop.execute(() -> selected.executor.execute(selected::spillIfRequested));
    }
  }

  /** The memory of one holder of state. It counts until {@link #close}. */
  public final class Account {
    private final int tableId;
    private final Table table;
    private final Executor executor;
    private final Spillable state;
    private final long maxBytes;
    private Status status = Status.CLOSED;
    private long byteCount;
    private boolean isSpilling;
    private boolean hasSpilled;
    private boolean isRetryScheduled;

    private Account(
        int tableId, Status initialStatus, Executor executor, Spillable state, long maxBytes) {
      this.maxBytes = maxBytes;
      this.tableId = tableId;
      this.executor = executor;
      this.state = state;
      table = tablesById.computeIfAbsent(tableId, _ -> new Table());
      change(initialStatus, 0);
    }

    /**
     * Reports the size of the state, and spills it inside the call if that is due. For spillable
     * state, only work on its executor may call it.
     */
    public void setMemoryBytes(long newByteCount) {
      synchronized (MemoryPool.this) {
        boolean hasGrown = newByteCount > byteCount;
        change(
            newByteCount == 0 && status == Status.FAILED ? Status.RESIDENT : status, newByteCount);
        if (!hasGrown || isSpilling) {
          return;
        }
        // The largest state can be on a busy thread, and this one must not grow until that is free.
        boolean isUrgent = isExceededBy(table, limitBytes + limitBytes / 4);
        if (isCandidate() && (isUrgent || byteCount > maxBytes)) {
          change(Status.REQUESTED, byteCount);
        }
        reclaimMemory();
      }
      spillIfRequested();
    }

    /** Spills the state inside the call, unless it is too small or waits for a retry. */
    public void spillNow() {
      synchronized (MemoryPool.this) {
        if (isCandidate()) {
          change(Status.REQUESTED, byteCount);
        }
      }
      spillIfRequested();
    }

    public boolean hasFailedSpill() {
      synchronized (MemoryPool.this) {
        return status == Status.FAILED;
      }
    }

    public long getMemoryBytes() {
      synchronized (MemoryPool.this) {
        return byteCount;
      }
    }

    /**
     * Returns the size of the state, or {@link Long#MAX_VALUE} if work on it could use the disk
     * soon and so must stay off the main loop.
     */
    public long getBytesUnlessNearSpill() {
      synchronized (MemoryPool.this) {
        return hasSpilled || status == Status.REQUESTED || !hasSpace(tableId, SPILL_MARGIN_BYTES)
            ? Long.MAX_VALUE
            : byteCount;
      }
    }

    /** Pins the state, unless a spill of it has ever started. Returns whether it is pinned. */
    public boolean tryPinUnspilled() {
      synchronized (MemoryPool.this) {
        if (!hasSpilled) {
          pin();
        }
        return !hasSpilled;
      }
    }

    /** Lets no further spill start. One that is running ends before the executor's next task. */
    public void pin() {
      synchronized (MemoryPool.this) {
        change(status == Status.CLOSED ? status : Status.PINNED, byteCount);
        reclaimMemory();
      }
    }

    /** Returns whether the state must not grow, because its spill has failed and memory is full. */
    public boolean isBlocked() {
      synchronized (MemoryPool.this) {
        return status == Status.FAILED
            && (byteCount > getBlockingBytes(maxBytes)
                || isExceededBy(table, getBlockingBytes(limitBytes)));
      }
    }

    /** Returns the memory of this account that the pool cannot reclaim now. */
    public long getPinnedBytes() {
      synchronized (MemoryPool.this) {
        return isPinned() ? byteCount : 0;
      }
    }

    /** Idempotent. Later calls of the account have no effect. */
    public void close() {
      synchronized (MemoryPool.this) {
        change(Status.CLOSED, 0);
      }
    }

    private void spillIfRequested() {
      synchronized (MemoryPool.this) {
        if (status != Status.REQUESTED || isSpilling) {
          return;
        }
        isSpilling = true;
        hasSpilled = true;
      }
      finishSpill(state.trySpill());
    }

    private void finishSpill(boolean isSpilled) {
      synchronized (MemoryPool.this) {
        isSpilling = false;
        if (status == Status.REQUESTED || status == Status.FAILED) {
          change(isSpilled ? Status.RESIDENT : Status.FAILED, byteCount);
        }
        if (status == Status.FAILED && !isRetryScheduled) {
          isRetryScheduled = true;
          mainLoop.schedule(RETRY_DELAY_NANOS, () -> executor.execute(this::retrySpill));
        }
      }
    }

    /** The account stays failed during the attempt, so that a blocked state does not grow. */
    private void retrySpill() {
      synchronized (MemoryPool.this) {
        isRetryScheduled = false;
        if (status != Status.FAILED) {
          return;
        }
        isSpilling = true;
      }
      finishSpill(state.trySpill());
    }

    private boolean isPinned() {
      return status != Status.REQUESTED && !isCandidate();
    }

    private boolean isCandidate() {
      return status == Status.RESIDENT && byteCount > limitBytes / MIN_SPILL_DIVISOR;
    }

    /** Requires the pool's lock. It keeps all sums of the pool equal to those of its accounts. */
    private void change(Status newStatus, long newByteCount) {
      if (status == Status.CLOSED && newStatus == Status.CLOSED) {
        return;
      }
      addToSums(-1);
      status = newStatus;
      byteCount = newByteCount;
      addToSums(1);
      if (isCandidate()) {
        candidates.add(this);
      } else {
        candidates.remove(this);
      }
      if (table.accountCount == 0) {
        tablesById.remove(tableId);
      }
    }

    private void addToSums(int sign) {
      long ownRequestedBytes = status == Status.REQUESTED ? byteCount : 0;
      memoryBytes += sign * byteCount;
      requestedBytes += sign * ownRequestedBytes;
      table.memoryBytes += sign * byteCount;
      table.requestedBytes += sign * ownRequestedBytes;
      table.pinnedBytes += isPinned() ? sign * byteCount : 0;
      table.failedCount += status == Status.FAILED ? sign : 0;
      table.accountCount += status == Status.CLOSED ? 0 : sign;
    }
  }
}
