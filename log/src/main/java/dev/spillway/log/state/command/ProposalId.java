package dev.spillway.log.state.command;

/**
 * Packs (incarnation, kind, counter) into a positive long. A chunk's id is that of the proposal
 * that describes it. Incarnations are never reused, so neither are ids, whatever a disk has
 * forgotten.
 */
public final class ProposalId {
  /** The id of every command that the leader itself issues. */
  public static final long LEADER = 0;

  private static final int COUNTER_BITS = 37;
  private static final int KIND_BITS = 2;

  private ProposalId() {}

  /** Counters start at 1. */
  public static long create(int incarnation, ProposalKind kind, long counter) {
    return ((long) incarnation << KIND_BITS | kind.getIndex()) << COUNTER_BITS | counter;
  }

  public static int getIncarnation(long id) {
    return (int) (id >>> (COUNTER_BITS + KIND_BITS));
  }

  public static ProposalKind getKind(long id) {
    return ProposalKind.fromIndex((int) (id >>> COUNTER_BITS) & ((1 << KIND_BITS) - 1));
  }

  /** Unlike {@link #getKind}, this accepts any number. */
  public static boolean hasKind(long id, ProposalKind kind) {
    return id == create(getIncarnation(id), kind, getCounter(id));
  }

  public static long getCounter(long id) {
    return id & ((1L << COUNTER_BITS) - 1);
  }

  public static String format(long id) {
    return getIncarnation(id) + "/" + getKind(id) + "/" + getCounter(id);
  }
}
