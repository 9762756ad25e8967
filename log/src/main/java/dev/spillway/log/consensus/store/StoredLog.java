package dev.spillway.log.consensus.store;

import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.Disk;
import java.io.IOException;
import java.util.Optional;

/**
 * The Raft log on the disk of a stopped node. Of the logs of at least half of the voters, the
 * greatest has every committed entry.
 */
public final class StoredLog implements Comparable<StoredLog> {
  private final LogPosition lastPosition;
  private final SequencerState state;
  private final int voterCount;

  private StoredLog(RaftImage image) {
    lastPosition = image.getLastPosition();
    voterCount = image.getVoters().size();
    state = image.replayEntries();
  }

  /** Returns nothing if {@code raftDisk} has no intact log. It writes nothing. */
  public static Optional<StoredLog> readFrom(Disk raftDisk) throws IOException {
    return RaftFileStore.load(raftDisk).map(StoredLog::new);
  }

  /** Returns the state after all entries, committed or not. */
  public SequencerState getState() {
    return state;
  }

  public int getVoterCount() {
    return voterCount;
  }

  @Override
  public int compareTo(StoredLog other) {
    return lastPosition.compareTo(other.lastPosition);
  }
}
