package dev.spillway.sql.diagnostic;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Bounds the time and memory to plan one script. The other limits bound each step, but not the
 * number of steps. It measures CPU time, so that a busy machine refuses no valid script.
 */
public final class PlanningBudget {
  private static final Duration MAX_CPU_TIME = Duration.ofSeconds(10);
  private static final int MAX_NODE_COUNT = 10 * SizeLimit.MAX_NODE_COUNT;

  /** With the default size, a long chain of operators fits only in some states of the JIT. */
  private static final long STACK_BYTES = 4 << 20;

  private static final ScopedValue<PlanningBudget> CURRENT = ScopedValue.newInstance();
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final long deadlineNanos = THREADS.getCurrentThreadCpuTime() + MAX_CPU_TIME.toNanos();
  private long nodeCount;

  private PlanningBudget() {}

  /** Runs {@code planning} on a thread of its own, to which the other methods then apply. */
  public static <T> T run(Supplier<T> planning) {
    Thread.Builder builder = Thread.ofPlatform().name("sql-planning").stackSize(STACK_BYTES);
    try {
      return CompletableFuture.supplyAsync(() -> runWithBudget(planning), builder::start).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
  }

  /** As {@link #run}, for planning that has no result. */
  public static void runCheck(Runnable check) {
    var _ =
        run(
            () -> {
              check.run();
              return true;
            });
  }

  private static <T> T runWithBudget(Supplier<T> planning) {
    try {
      return ScopedValue.where(CURRENT, new PlanningBudget()).call(planning::get);
    } catch (StackOverflowError e) {
      // Calcite prints and visits a syntax tree recursively, and a chain of operators is deep.
      throw new SqlException(1, 1, "an expression is nested too deeply");
    }
  }

  static boolean isExhausted() {
    return isTimeExhausted() || (CURRENT.isBound() && CURRENT.get().nodeCount > MAX_NODE_COUNT);
  }

  private static boolean isTimeExhausted() {
    return CURRENT.isBound() && THREADS.getCurrentThreadCpuTime() > CURRENT.get().deadlineNanos;
  }

  public static void checkTime() {
    if (isTimeExhausted()) {
      throw new SqlException(
          1,
          1,
          "planning the script takes more than %d s of CPU time; split it or simplify its expressions"
              .formatted(MAX_CPU_TIME.toSeconds()));
    }
  }

  /** Counts expression nodes that stay in memory until the script ends. */
  public static void retainNodes(int count) {
    if (CURRENT.isBound() && (CURRENT.get().nodeCount += count) > MAX_NODE_COUNT) {
      throw new SqlException(
          1, 1, "the script expands to more than " + MAX_NODE_COUNT + " terms; split it");
    }
  }
}
