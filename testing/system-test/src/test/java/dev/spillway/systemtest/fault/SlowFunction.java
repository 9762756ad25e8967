package dev.spillway.systemtest.fault;

import java.time.Duration;

/** A UDF that waits as a call to a remote service does, so capacity is alike on every machine. */
public final class SlowFunction {
  static final long CALL_NANOS = 1_000_000;

  private SlowFunction() {}

  public static boolean lookUpViewer(long viewerId) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(CALL_NANOS));
    return viewerId >= 0;
  }
}
