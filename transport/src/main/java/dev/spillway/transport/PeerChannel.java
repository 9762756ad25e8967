package dev.spillway.transport;

/** A class of traffic between nodes. Channels do not queue behind each other. */
public enum PeerChannel {
  /** Raft, and the heartbeats that carry no proposals. */
  CONSENSUS,
  /** Committed sequencer entries. */
  SEQUENCER,
  /** Replication and reads of input chunks. */
  CHUNKS,
  /** Contributions to key group owners. */
  EXCHANGE,
  /** Snapshots of the sequencer's state for backups. */
  BACKUP,
  /** The heartbeats that carry proposals to the leader. */
  PROPOSALS,
  /** Replication and reads of result chunks. */
  RESULT_CHUNKS;

  /**
   * Returns the channel whose listener runs on the thread that sends most messages of this one. The
   * leader's consensus loop feeds the nodes' main loops, and those propose to it.
   */
  public PeerChannel getSenderChannel() {
    return switch (this) {
      case SEQUENCER -> CONSENSUS;
      case PROPOSALS -> SEQUENCER;
      default -> this;
    };
  }
}
