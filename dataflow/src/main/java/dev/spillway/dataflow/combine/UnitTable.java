package dev.spillway.dataflow.combine;

import dev.spillway.dataflow.exchange.SpilledRows;
import dev.spillway.dataflow.memory.MemoryPool;
import dev.spillway.dataflow.memory.SpillFile;
import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.Combiner;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.TablePlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The combined partials of one {@link UnitJob}. When the pool spills it, its groups and dead
 * letters move to a file as blocks, which their owners read from there. Only {@link #getWork} may
 * change it.
 */
final class UnitTable {
  /** A block has this share of the memory limit. */
  private static final int BLOCK_DIVISOR = 64;

  private static final int MAX_BLOCK_BYTES = 2 << 20;

  /**
   * A table is spilled above this share of the memory limit, even if the pool has space. Its owners
   * receive a contribution as a whole, and from all nodes at once.
   */
  private static final int TABLE_DIVISOR = 4;

  /** The other tables of the combine thread wait for about a second while this much is written. */
  private static final int MAX_TABLE_BYTES = 256 << 20;

  private final NodeContext context;
  private final MemoryPool pool;
  private final TablePlan plan;
  private final boolean hasJointDeadLetters;
  private final IntFunction<KeyGroups> keyGroupsByViewId;
  private final BooleanSupplier isFileNeeded;
  private final ComputeQueue.Sequence work;
  private final MemoryPool.Account account;
  private final long maxTableBytes;
  private final Map<KeyGroup, List<SpillFile.Block>> blocksByKeyGroup = new HashMap<>();

  /** It exists from the first partial until the split. */
  private @Nullable Combiner combiner;

  private @Nullable SpillFile file;
  private volatile long keyCount;

  private record KeyGroup(int stateId, int index) {}

  /** With {@code hasJointDeadLetters}, the views' dead letters become the table's. */
  UnitTable(
      NodeContext context,
      TablePlan plan,
      boolean hasJointDeadLetters,
      IntFunction<KeyGroups> keyGroupsByViewId,
      BooleanSupplier isFileNeeded) {
    this.context = context;
    this.plan = plan;
    this.hasJointDeadLetters = hasJointDeadLetters;
    this.keyGroupsByViewId = keyGroupsByViewId;
    this.isFileNeeded = isFileNeeded;
    pool = context.memory().pool();
    maxTableBytes = Math.min(pool.getLimitBytes() / TABLE_DIVISOR, MAX_TABLE_BYTES);
    work = context.computeQueue().createSequence(context.threads().combine(), this::getInlineBytes);
    account = pool.openAccount(plan.table().id(), work::execute, this::trySpill);
  }

  ComputeQueue.Sequence getWork() {
    return work;
  }

  /** Returns the most keys that were in memory at once. Thread-safe. */
  long getKeyCount() {
    return keyCount;
  }

  /** Returns whether further tasks may start. Thread-safe. */
  boolean canGrow() {
    return pool.canDispatch(plan.table().id()) && !account.isBlocked();
  }

  void addPartial(ByteBuffer partial) {
    if (combiner == null) {
      combiner = new Combiner(plan);
    }
    Combiner table = combiner;
    table.add(partial);
    keyCount = Math.max(keyCount, table.getKeyCount());
    account.setMemoryBytes(table.getMemoryBytes());
    if (account.getMemoryBytes() > maxTableBytes) {
      account.spillNow();
    }
  }

  /**
   * Returns what is in memory, for the split, which copies it. It is spilled first if the pool has
   * no space for that copy. Returns nothing if the disk has none either.
   */
  Optional<Combiner> tryTakeCombiner() {
    Combiner table = Objects.requireNonNull(combiner, "a covered job has at least one partial");
    long copyBytes = table.getSplitBytes();
    if (copyBytes > maxTableBytes || !pool.hasSpace(plan.table().id(), copyBytes)) {
      account.spillNow();
      if (account.hasFailedSpill() && copyBytes > 2 * maxTableBytes) {
        return Optional.empty();
      }
    }
    account.pin();
    combiner = null;
    joinDeadLetters(table);
    return Optional.of(table);
  }

  /** Skips the remaining work, and frees the memory. The file lasts while it is needed. */
  void close() {
    work.abandonWork();
    account.close();
  }

  /** Requires {@link #tryTakeCombiner}. */
  Optional<SpilledRows> findSpilledRows(int stateId, int keyGroup) {
    return Optional.ofNullable(blocksByKeyGroup.get(new KeyGroup(stateId, keyGroup)))
        .map(
            blocks ->
                new SpilledRows(
                    context.incarnation(), Objects.requireNonNull(file).getId(), blocks));
  }

  private long getInlineBytes() {
    return account.getBytesUnlessNearSpill();
  }

  private void joinDeadLetters(Combiner table) {
    if (hasJointDeadLetters) {
      table.moveDeadLettersToTable();
    }
  }

  private boolean trySpill() {
    Combiner table = Objects.requireNonNull(combiner);
    if (file == null) {
      file =
          context
              .memory()
              .spillArea()
              .createFile(plan.table().id(), context.threads().combine(), isFileNeeded);
    }
    SpillFile output = file;
    int blockBytes = Math.clamp(pool.getLimitBytes() / BLOCK_DIVISOR, 1, MAX_BLOCK_BYTES);
    List<Map.Entry<KeyGroup, SpillFile.Block>> written = new ArrayList<>();
    Combiner.BlockConsumer writer =
        (stateId, keyGroup, rows) ->
            written.add(Map.entry(new KeyGroup(stateId, keyGroup), output.appendBlock(rows)));
    joinDeadLetters(table);
    if (!output.tryWrite(() -> table.drainState(keyGroupsByViewId, blockBytes, writer))) {
      return false;
    }
    for (var entry : written) {
      blocksByKeyGroup
          .computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
          .add(entry.getValue());
    }
    account.setMemoryBytes(table.getMemoryBytes());
    return true;
  }
}
