package dev.spillway.worker.protocol;

import java.util.OptionalInt;

/** What a router asks of the parent of its resident executors. No method may block. */
public interface ResidentControl {
  /** Kills the executor with {@code workerId}, if it is running. A new one replaces it. */
  void kill(long workerId);

  /**
   * Keeps {@code count} executors running beyond the configured ones. It ends none, because only
   * the router knows which it no longer needs. Idempotent.
   */
  void setSpareCount(int count);

  /**
   * Returns the exit code of the executor with {@code workerId}, if it has recently ended. It is
   * {@link ExitCodes#KILLED} for a crash that may have had an external cause.
   */
  OptionalInt findExitCode(long workerId);
}
