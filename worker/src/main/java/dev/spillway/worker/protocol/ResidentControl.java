package dev.spillway.worker.protocol;

/** What a router asks of the parent of its resident executors. No method may block. */
public interface ResidentControl {
  /** Kills the executor with {@code workerId}, if it is running. A new one replaces it. */
  void kill(long workerId);

  /** Starts or stops one executor beyond the configured count. Idempotent. */
  void setSpareEnabled(boolean isEnabled);
}
