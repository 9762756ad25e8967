package dev.spillway.worker.protocol;

import java.util.OptionalInt;

/** What a router asks of the parent of its resident executors. No method may block. */
public interface ResidentControl {
  /** Kills the executor with {@code workerId}, if it is running. A new one replaces it. */
  void kill(long workerId);

  /** Starts or stops executors until {@code count} run beyond the configured count. Idempotent. */
  void setSpareCount(int count);

  /** Returns the exit code of the executor with {@code workerId}, if it has recently ended. */
  OptionalInt findExitCode(long workerId);
}
