package dev.spillway.engine.regex;

/**
 * A search exceeded a limit, or its replacement is invalid. It has no stack trace, since input
 * causes it.
 */
public final class RegexException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String reason;

  RegexException(String reason) {
    super(reason, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.reason = reason;
  }

  public String getReason() {
    return reason;
  }
}
