package dev.spillway.log.consensus.leader;

/**
 * Keeps the mean size of Raft entries below a limit. MicroRaft counts only entries: between
 * snapshots, in the part of the log that it keeps after one, and in a message. So large entries are
 * followed by small or empty ones, and those counts bound the bytes too.
 */
final class EntryByteBudget {
  /** With the default snapshot interval, the log holds about 70 MiB at most. */
  private static final int MAX_MEAN_BYTES = 32 << 10;

  private static final int MAX_EXCESS_BYTES = 1 << 20;

  private long excessBytes;

  void recordEntry(int byteCount) {
    excessBytes = Math.max(0, excessBytes + byteCount - MAX_MEAN_BYTES);
  }

  /** Returns whether entries must follow without delay, even empty ones. */
  boolean isExceeded() {
    return excessBytes > MAX_EXCESS_BYTES;
  }

  /** Returns the size that the proposals of the next entry may have in all. */
  int getMaxProposalBytes() {
    return isExceeded() ? MAX_MEAN_BYTES / 2 : Integer.MAX_VALUE;
  }
}
