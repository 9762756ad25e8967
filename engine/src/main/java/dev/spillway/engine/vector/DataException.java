package dev.spillway.engine.vector;

/**
 * A batch, record or value is invalid. The message becomes the reason of a dead letter. There is no
 * stack trace, because a producer can cause one of these per record.
 */
public final class DataException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_REASON_LENGTH = 500;

  private final String reason;

  public DataException(String reason) {
    super(reason, null, false, false);
    this.reason = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
  }

  public String getReason() {
    return reason;
  }
}
