package dev.spillway.transport;

/** A scheduled task. */
public interface Cancellable {
  /** Prevents the task from running if it has not started. */
  void cancel();
}
