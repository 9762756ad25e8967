package dev.spillway.transport;

/** A class of traffic between nodes. Channels do not queue behind each other. */
public enum PeerChannel {
  /** Everything that the consensus thread receives: Raft, proposals and heartbeats. */
  CONSENSUS,
  /** Committed sequencer entries. */
  SEQUENCER,
  /** Chunk replication and reads. */
  CHUNKS,
  /** Contributions to key group owners. */
  EXCHANGE,
  /** Snapshots of the sequencer's state for backups. */
  BACKUP
}
