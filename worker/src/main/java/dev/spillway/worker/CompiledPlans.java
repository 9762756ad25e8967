package dev.spillway.worker;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.plan.TablePlan;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The plans that an executor has loaded. Past a size limit, the least recently used ones are only
 * kept encoded, and are compiled again for their next task.
 */
final class CompiledPlans {
  private static final long MAX_BYTES = 192 << 20;

  private record Entry(TablePlan plan, TaskExecutor executor, long byteCount) {}

  private final Function<TablePlan, TaskExecutor> compiler;
  private final Map<Integer, byte[]> evictedPlansById = new HashMap<>();

  /** From the least to the most recently used. */
  private final SequencedMap<Integer, Entry> entriesById = new LinkedHashMap<>();

  private long byteCount;

  CompiledPlans(Function<TablePlan, TaskExecutor> compiler) {
    this.compiler = compiler;
  }

  boolean isEmpty() {
    return entriesById.isEmpty() && evictedPlansById.isEmpty();
  }

  void addPlan(int planId, TablePlan plan, TaskExecutor executor) {
    removePlan(planId);
    Entry entry = new Entry(plan, executor, executor.estimateIdleBytes());
    while (!entriesById.isEmpty() && byteCount + entry.byteCount > MAX_BYTES) {
      evictPlan(entriesById.firstEntry().getKey());
    }
    entriesById.put(planId, entry);
    byteCount += entry.byteCount;
  }

  /** Discards the executor of a compiled plan. Its next task gets a new one. */
  void evictPlan(int planId) {
    WireWriter writer = new WireWriter();
    Objects.requireNonNull(entriesById.get(planId)).plan.writeTo(writer);
    removePlan(planId);
    evictedPlansById.put(planId, writer.toArray());
  }

  /** Requires that the plan is compiled. */
  int getFeatureLevel(int planId) {
    return Objects.requireNonNull(entriesById.get(planId)).plan.featureLevel();
  }

  @Nullable TaskExecutor findExecutor(int planId) {
    Entry entry = entriesById.get(planId);
    if (entry != null) {
      addPlan(planId, entry.plan, entry.executor);
      return entry.executor;
    }
    byte[] encoded = evictedPlansById.get(planId);
    if (encoded == null) {
      return null;
    }
    TablePlan plan = TablePlan.readFrom(new WireReader(encoded));
    TaskExecutor executor = compiler.apply(plan);
    addPlan(planId, plan, executor);
    return executor;
  }

  void removePlan(int planId) {
    evictedPlansById.remove(planId);
    Entry entry = entriesById.remove(planId);
    byteCount -= entry == null ? 0 : entry.byteCount;
  }

  void removeAllPlans() {
    evictedPlansById.clear();
    entriesById.clear();
    byteCount = 0;
  }
}
