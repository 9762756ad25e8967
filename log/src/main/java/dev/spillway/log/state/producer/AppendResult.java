package dev.spillway.log.state.producer;

/**
 * The outcome of one attempt to append a batch.
 *
 * @param baseOffset the offset of the first commit, or -1
 * @param arrivalMillis the time of the first commit, or -1
 * @param message the cause, unless the batch is acknowledged
 * @param storedEndOffset for {@link Status#OVERLAP}, the source offset below which all is stored
 * @param retryAfterMillis for {@link Status#REFUSED}, how long the cause lasts, or 0 if unknown
 */
public record AppendResult(
    Status status,
    long baseOffset,
    long arrivalMillis,
    String message,
    long storedEndOffset,
    long retryAfterMillis) {
  /** What happened to the attempt, and what the producer should do. */
  public enum Status {
    /** Committed by this attempt. */
    COMMITTED,
    /** Committed by an earlier attempt, whose offset and time are given. */
    DUPLICATE,
    /** Perhaps stored: its first sequence is used, and it equals no remembered batch there. */
    PAST_SEQUENCE,
    /** Perhaps stored: it equals a stored batch of another epoch, so it may be a retry of that. */
    RENUMBERED,
    /** Perhaps stored: its idempotency key is unknown, and old enough to have been forgotten. */
    EXPIRED_KEY,
    /** Its first source offsets are stored, and the others are not. */
    OVERLAP,
    /** Not stored, because capacity is exhausted. Retry later. */
    REFUSED,
    /** Not stored, because an earlier batch of the producer is missing. Retry after that one. */
    SEQUENCE_GAP,
    /** Not stored: an earlier batch of the producer is missing, and is not retried. */
    OUT_OF_ORDER,
    /** Not stored: the producer has since used a higher epoch. */
    STALE_EPOCH,
    /**
     * Not stored: the sequence or idempotency key was committed with other content, or the batch
     * does not continue the position of its source.
     */
    CONFLICT,
    /** Not stored: the table or partition does not exist. */
    UNKNOWN_TABLE,
    /** Perhaps stored: this node cannot learn the outcome. Retry, preferably on another node. */
    UNAVAILABLE
  }

  public AppendResult(Status status, long baseOffset, long arrivalMillis, String message) {
    this(status, baseOffset, arrivalMillis, message, 0, 0);
  }

  public static AppendResult refuseFor(long retryAfterMillis, String message) {
    return new AppendResult(Status.REFUSED, -1, -1, message, 0, retryAfterMillis);
  }

  public static AppendResult forOverlap(long storedEndOffset) {
    String message = "only the source offsets below " + storedEndOffset + " are stored";
    return new AppendResult(Status.OVERLAP, -1, -1, message, storedEndOffset, 0);
  }

  public static AppendResult reject(Status status, String message) {
    return new AppendResult(status, -1, -1, message);
  }

  public boolean isAcknowledged() {
    return status == Status.COMMITTED || status == Status.DUPLICATE;
  }
}
