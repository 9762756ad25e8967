package dev.spillway.sql;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Ends the planning of a script that takes too long. The size limits bound each step, but not the
 * number of steps. It measures CPU time, so that a busy machine refuses no valid script.
 */
final class PlanningTimeout {
  private static final Duration MAX_CPU_TIME = Duration.ofSeconds(10);
  private static final ScopedValue<Long> DEADLINE_NANOS = ScopedValue.newInstance();
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private PlanningTimeout() {}

  /** Runs {@code planning}, in which {@link #check} is valid. */
  static <T> T run(Supplier<T> planning) {
    long deadlineNanos = THREADS.getCurrentThreadCpuTime() + MAX_CPU_TIME.toNanos();
    return ScopedValue.where(DEADLINE_NANOS, deadlineNanos).call(planning::get);
  }

  static void check() {
    if (DEADLINE_NANOS.isBound() && THREADS.getCurrentThreadCpuTime() > DEADLINE_NANOS.get()) {
      throw new SqlException(
          1,
          1,
          "planning the script takes more than %d s of CPU time; split it or simplify its expressions"
              .formatted(MAX_CPU_TIME.toSeconds()));
    }
  }
}
