package dev.spillway.worker;

import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.plan.TablePlan;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The plans that an executor has loaded. Past a size limit, the least recently used ones lose their
 * compiled form, and are compiled again for their next task.
 */
final class CompiledPlans {
  private static final long MAX_BYTES = 192 << 20;

  private record Entry(TaskExecutor executor, long byteCount) {}

  private final Function<TablePlan, TaskExecutor> compiler;
  private final Map<Integer, TablePlan> plansById = new HashMap<>();

  /** From the least to the most recently used. */
  private final SequencedMap<Integer, Entry> entriesById = new LinkedHashMap<>();

  private long byteCount;

  CompiledPlans(Function<TablePlan, TaskExecutor> compiler) {
    this.compiler = compiler;
  }

  boolean isEmpty() {
    return plansById.isEmpty();
  }

  void addPlan(int planId, TablePlan plan, TaskExecutor executor) {
    plansById.put(planId, plan);
    retainExecutor(planId, executor);
  }

  @Nullable TaskExecutor findExecutor(int planId) {
    TablePlan plan = plansById.get(planId);
    if (plan == null) {
      return null;
    }
    Entry entry = entriesById.get(planId);
    TaskExecutor executor = entry == null ? compiler.apply(plan) : entry.executor;
    retainExecutor(planId, executor);
    return executor;
  }

  void removePlan(int planId) {
    plansById.remove(planId);
    releaseExecutor(planId);
  }

  void removeAllPlans() {
    plansById.clear();
    entriesById.clear();
    byteCount = 0;
  }

  private void retainExecutor(int planId, TaskExecutor executor) {
    releaseExecutor(planId);
    Entry entry = new Entry(executor, executor.estimateIdleBytes());
    while (!entriesById.isEmpty() && byteCount + entry.byteCount > MAX_BYTES) {
      releaseExecutor(entriesById.firstEntry().getKey());
    }
    entriesById.put(planId, entry);
    byteCount += entry.byteCount;
  }

  private void releaseExecutor(int planId) {
    Entry entry = entriesById.remove(planId);
    byteCount -= entry == null ? 0 : entry.byteCount;
  }
}
