package dev.spillway.transport;

/** A class of traffic between nodes. Channels do not queue behind each other. */
public enum PeerChannel {
  /** Raft, and the heartbeats that carry no proposals. */
  CONSENSUS,
  /** Committed sequencer entries. */
  SEQUENCER,
  /** Reads of input chunks. */
  CHUNKS,
  /** Contributions to key group owners. */
  EXCHANGE,
  /** Snapshots of the sequencer's state for backups. */
  BACKUP,
  /** The heartbeats that carry proposals to the leader. */
  PROPOSALS,
  /** Reads of result chunks. */
  RESULT_CHUNKS,
  /** Input chunks for their replicas, whose disk writers listen here. */
  INPUT_COPIES,
  /** The confirmations that those are synced. */
  INPUT_RECEIPTS,
  /** As {@link #INPUT_COPIES}, for result chunks. */
  RESULT_COPIES,
  /** As {@link #INPUT_RECEIPTS}, for result chunks. */
  RESULT_RECEIPTS;

  /**
   * Returns the channel whose listener runs on the thread that sends most messages of this one. The
   * leader's consensus loop feeds the nodes' main loops, and those propose to it. Likewise main
   * loops send copies to disk writers, which answer.
   */
  public PeerChannel getSenderChannel() {
    return switch (this) {
      case SEQUENCER -> CONSENSUS;
      case PROPOSALS -> SEQUENCER;
      case INPUT_RECEIPTS -> INPUT_COPIES;
      case RESULT_COPIES -> RESULT_RECEIPTS;
      case RESULT_RECEIPTS -> RESULT_COPIES;
      default -> this;
    };
  }
}
