package dev.spillway.log;

import java.io.Serial;

/** A read has timed out while other reads held the memory that it needs. */
public final class OverloadException extends RuntimeException {
  @Serial private static final long serialVersionUID = 1;

  public OverloadException(String message) {
    super(message, null, false, false);
  }
}
