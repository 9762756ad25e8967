package dev.spillway.log.state;

/**
 * The verdict on one attempt to append a batch.
 *
 * @param baseOffset the offset of the first commit, or -1
 * @param arrivalMillis the time of the first commit, or -1
 * @param message the cause, unless the batch is acknowledged
 */
public record AppendResult(Status status, long baseOffset, long arrivalMillis, String message) {
  /** What happened to the attempt, and what the producer should do. */
  public enum Status {
    /** Committed by this attempt. */
    COMMITTED,
    /** Committed by an earlier attempt, whose offset and time are given. */
    DUPLICATE,
    /** The sequence was used so long ago that its offset, time and digest are forgotten. */
    OLD_DUPLICATE,
    /** Not stored, because capacity is exhausted. Retry later. */
    REFUSED,
    /** Not stored, and never will be: it could need too much memory. Send smaller batches. */
    TOO_LARGE,
    /** Not stored, because an earlier batch of the producer is missing. Retry after that one. */
    SEQUENCE_GAP,
    /** Not stored, and the missing earlier batch has not been retried for several seconds. */
    OUT_OF_ORDER,
    /** Not stored: the producer has since used a higher epoch. */
    STALE_EPOCH,
    /** Not stored: the producer's state has expired. */
    UNKNOWN_PRODUCER,
    /** Not stored: the sequence or idempotency key was committed with other content. */
    CONFLICT,
    /** Not stored: the table or partition does not exist. */
    UNKNOWN_TABLE,
    /** Perhaps stored: this node cannot reach a verdict. Retry, preferably on another node. */
    UNAVAILABLE
  }

  public static AppendResult reject(Status status, String message) {
    return new AppendResult(status, -1, -1, message);
  }

  public boolean isAcknowledged() {
    return status == Status.COMMITTED || status == Status.DUPLICATE;
  }
}
