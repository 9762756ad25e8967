package dev.spillway.transport;

import org.slf4j.LoggerFactory;

/** Stops the process on a bug: a restart costs time, but continuing could give a wrong result. */
public final class FatalErrors {
  public static final int EXIT_CODE = 70;

  private FatalErrors() {}

  /** Logs {@code error} and ends the process without running shutdown hooks. */
  public static void halt(Throwable error) {
    try {
      LoggerFactory.getLogger(FatalErrors.class)
          .error("Halting after an uncaught exception", error);
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }
}
