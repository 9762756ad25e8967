package dev.spillway.dataflow.combine;

import dev.spillway.dataflow.admission.TableSize;
import dev.spillway.dataflow.exchange.SpilledRows;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.dataflow.runtime.SpillArea;
import dev.spillway.dataflow.runtime.SpillFile;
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
 * The combined partials of one {@link UnitJob}. Above the memory limit its groups move to a file.
 * Only that job's table work may change it.
 */
final class UnitTable {
  /** A table below this share of the memory limit stays in memory. It is also a block's size. */
  private static final int MIN_SPILL_DIVISOR = 64;

  private static final int MAX_BLOCK_BYTES = 2 << 20;

  /** Admission's largest output. A larger one could exceed a message, whatever the heap. */
  private static final long MAX_OUTPUT_BYTES = 1018 << 20;

  private final NodeContext context;
  private final SpillArea spillArea;
  private final TablePlan plan;
  private final int keyGroupCount;
  private final IntFunction<KeyGroups> keyGroupsByViewId;
  private final BooleanSupplier isFileNeeded;
  private final Map<KeyGroup, List<SpillFile.Block>> blocksByKeyGroup = new HashMap<>();

  /** It exists from the first partial until the split. */
  private @Nullable Combiner combiner;

  private @Nullable SpillFile file;
  private volatile TableSize size = TableSize.EMPTY;
  private volatile boolean isBlocked;

  private record KeyGroup(int viewId, int index) {}

  UnitTable(
      NodeContext context,
      TablePlan plan,
      IntFunction<KeyGroups> keyGroupsByViewId,
      BooleanSupplier isFileNeeded) {
    this.keyGroupsByViewId = keyGroupsByViewId;
    this.context = context;
    this.plan = plan;
    this.isFileNeeded = isFileNeeded;
    spillArea = context.spillArea();
    keyGroupCount = context.getState().getKeyGroups().count();
  }

  /** Returns the size in memory. Thread-safe. */
  TableSize getSize() {
    return size;
  }

  /** Returns whether it must not grow until {@link #spillIfNeeded} succeeds. Thread-safe. */
  boolean isBlocked() {
    return isBlocked;
  }

  void addPartial(ByteBuffer partial) {
    if (combiner == null) {
      combiner = new Combiner(plan);
    }
    combiner.add(partial);
    updateSize(combiner);
    spillIfNeeded();
  }

  void spillIfNeeded() {
    Combiner table = combiner;
    long limitBytes = spillArea.getLimitBytes();
    boolean isOversized =
        size.memoryBytes() > limitBytes || size.largestTableBytes() > MAX_OUTPUT_BYTES;
    boolean isDue =
        table != null
            && (isOversized || spillArea.isOverLimit() || !blocksByKeyGroup.isEmpty())
            && table.getGroupMemoryBytes()
                > Math.min(limitBytes / MIN_SPILL_DIVISOR, MAX_OUTPUT_BYTES / 2);
    isBlocked = isDue && !trySpill(Objects.requireNonNull(table)) && isOversized;
  }

  /** Returns what is in memory, and releases it. */
  Combiner takeCombiner() {
    spillIfNeeded();
    Combiner table = Objects.requireNonNull(combiner, "a covered job has at least one partial");
    combiner = null;
    isBlocked = false;
    return table;
  }

  void clearSize() {
    size = TableSize.EMPTY;
  }

  /** Requires {@link #takeCombiner}. */
  Optional<SpilledRows> findSpilledRows(int viewId, int keyGroup) {
    return Optional.ofNullable(blocksByKeyGroup.get(new KeyGroup(viewId, keyGroup)))
        .map(
            blocks ->
                new SpilledRows(
                    context.incarnation(), Objects.requireNonNull(file).getId(), blocks));
  }

  private boolean trySpill(Combiner table) {
    if (file == null) {
      file = spillArea.createFile(context.threads().combine(), isFileNeeded);
    }
    SpillFile output = file;
    int blockBytes = Math.clamp(spillArea.getLimitBytes() / MIN_SPILL_DIVISOR, 1, MAX_BLOCK_BYTES);
    List<Map.Entry<KeyGroup, SpillFile.Block>> written = new ArrayList<>();
    Combiner.BlockConsumer writer =
        (viewId, keyGroup, rows) ->
            written.add(Map.entry(new KeyGroup(viewId, keyGroup), output.appendBlock(rows)));
    if (!output.tryWrite(
        size.memoryBytes(), () -> table.drainGroups(keyGroupsByViewId, blockBytes, writer))) {
      return false;
    }
    for (var entry : written) {
      blocksByKeyGroup
          .computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
          .add(entry.getValue());
    }
    updateSize(table);
    return true;
  }

  private void updateSize(Combiner table) {
    size = TableSize.forTable(table.computeSize(keyGroupCount), table.getKeyCount());
  }
}
