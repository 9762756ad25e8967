package dev.spillway.log.consensus.store;

import io.microraft.model.message.PreVoteRequest;

/** The last entry of a Raft log. Positions are ordered as Raft orders logs in an election. */
public record LogPosition(int term, long index) implements Comparable<LogPosition> {
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  public static LogPosition of(PreVoteRequest request) {
    return new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }
}
