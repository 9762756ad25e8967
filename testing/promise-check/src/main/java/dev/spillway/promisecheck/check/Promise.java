package dev.spillway.promisecheck.check;

/** The promises that a history is checked against. docs/promise-check.md gives their sources. */
public enum Promise {
  /** An acknowledged event appears in a result or as a dead letter. */
  NO_LOSS,
  /** No event appears twice. */
  NO_DUPLICATE,
  /** An event appears in the window of its acknowledgement. */
  ACKNOWLEDGED_WINDOW,
  /** Retries get the first commit's time and offset, and no two events share an offset. */
  STABLE_ACKNOWLEDGEMENT,
  /** An event that was always refused, or never sent, does not appear. */
  REFUSED_NOT_COUNTED,
  /** An HTTP request is stored whole and in one window, or not at all. */
  ATOMIC_REQUEST,
  /** Each window has exactly the rows that its events give. */
  EXACT_RESULTS,
  /** A key has one row per window. */
  EMITTED_ONCE,
  /** A partition is in window order, a key stays in it, and timestamps name the window. */
  WINDOW_ORDER,
  /** An offset names the same bytes for every reader, at any time and on any node. */
  STABLE_OFFSETS,
  /** A consumer receives every offset once and in order. */
  CONTIGUOUS_READS,
  /** A group resumes neither before its confirmed commit nor after an unread row. */
  GROUP_OFFSETS,
  /** A lookup by time finds the first row of that window, or of the next one with rows. */
  OFFSET_LOOKUP,
  /** A window over HTTP is whole, and equals the topic's rows and the receipt. */
  WHOLE_WINDOWS,
  /** A resumed event stream has no gap and no repeat. */
  STREAM_ORDER,
  /** The pages of a time range have every window once and in order, from whichever nodes. */
  RANGE_ORDER,
  /** Each view has one correct receipt per window, in order, including empty windows. */
  RECEIPTS,
  /** Exactly the bad events are dead letters, with their payload, offset and arrival time. */
  DEAD_LETTERS,
  /** Service resumes by itself, and clients get only documented answers. */
  RECOVERY,
  /** A subscriber has each window with input within 30 s of its end. */
  WINDOW_LATENESS
}
