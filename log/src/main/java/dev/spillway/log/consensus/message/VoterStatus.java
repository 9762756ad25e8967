package dev.spillway.log.consensus.message;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.consensus.store.VoterId;
import java.util.Optional;

/**
 * The Raft id that a node's disk holds, if any, and whether that id is running.
 *
 * @param startNanos the node's monotonic time at its start, which tells its runs apart
 * @param isDiskWritable false while the node could not run Raft under any id
 */
public record VoterStatus(
    Optional<VoterId> id, boolean isRunning, long startNanos, boolean isDiskWritable) {
  public VoterStatus(Optional<VoterId> id, boolean isRunning, long startNanos) {
    this(id, isRunning, startNanos, true);
  }

  public VoterStatus withDiskWritable(boolean isWritable) {
    return new VoterStatus(id, isRunning, startNanos, isWritable);
  }

  public boolean isRunningAs(VoterId expected) {
    return isRunning && id.equals(Optional.of(expected));
  }

  static VoterStatus readFrom(WireReader reader) {
    return new VoterStatus(
        reader.readOptional(VoterId::readFrom),
        reader.readBoolean(),
        reader.readLong(),
        reader.readBoolean());
  }

  void writeTo(WireWriter writer) {
    writer.writeOptional(id, VoterId::writeTo).writeBoolean(isRunning).writeLong(startNanos);
    writer.writeBoolean(isDiskWritable);
  }
}
