package dev.spillway.log.consensus;

import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.Disk;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** Reads the sequencer's state from the disk of a stopped node. */
public final class StoredState {
  private StoredState() {}

  /**
   * Returns the state after all stored entries, which is the initial one if {@code disk} has never
   * been part of a cluster. Returns nothing for a member that has no intact Raft log.
   */
  public static Optional<SequencerState> readState(Disk disk) throws IOException {
    return hasJoined(disk)
        ? RaftFileStore.load(disk).map(RaftImage::replayEntries)
        : Optional.of(new SequencerState());
  }

  private static boolean hasJoined(Disk disk) throws IOException {
    ClusterFile file = new ClusterFile(disk, Map.of());
    file.load();
    return file.hasJoined();
  }
}
