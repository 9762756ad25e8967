package dev.spillway.worker.protocol;

import java.util.Set;

/** Tells the executors that ended themselves from those that something else ended. */
public final class ExitCodes {
  /**
   * An executor was terminated, or a resident one was retired, lost its node, or failed outside an
   * evaluation.
   */
  public static final int SESSION_ENDED = 113;

  /** User code has hung or crashed. */
  public static final int FAILED = 3;

  /** The UDFs need a process per worker, and this one was started for several. */
  public static final int PROCESS_STATE_USED = 114;

  /** A process that a signal ends has this exit code plus the signal's number. */
  private static final int SIGNAL_BASE = 128;

  private static final int MAX_SIGNAL = 64;

  /**
   * SIGILL, SIGABRT, SIGBUS, SIGFPE and SIGSEGV, which a process's own code raises. Those from
   * other processes do not show in the exit code: see {@link ResidentControl#findExitCode}.
   */
  private static final Set<Integer> CRASH_SIGNALS = Set.of(4, 6, 7, 8, 11);

  /** SIGHUP, SIGINT and SIGTERM, after which a resident executor exits with SESSION_ENDED. */
  private static final Set<Integer> HANDLED_SIGNALS = Set.of(1, 2, 15);

  public static final int KILLED = SIGNAL_BASE + 9;

  private ExitCodes() {}

  /** Returns whether {@code exitCode} shows a call of {@code Runtime.halt}, or a JVM crash. */
  public static boolean isCausedByEvaluation(int exitCode) {
    int signal = exitCode - SIGNAL_BASE;
    return (signal > 0 && signal <= MAX_SIGNAL)
        ? CRASH_SIGNALS.contains(signal) || HANDLED_SIGNALS.contains(signal)
        : exitCode != SESSION_ENDED;
  }
}
