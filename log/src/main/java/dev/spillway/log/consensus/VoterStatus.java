package dev.spillway.log.consensus;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.Optional;

/**
 * The Raft id that a node's disk holds, if any, and whether that id is running.
 *
 * @param startNanos the node's monotonic time at its start, which tells its runs apart
 */
public record VoterStatus(Optional<VoterId> id, boolean isRunning, long startNanos) {

  boolean isRunningAs(VoterId expected) {
    return isRunning && id.equals(Optional.of(expected));
  }

  static VoterStatus readFrom(WireReader reader) {
    return new VoterStatus(
        reader.readOptional(VoterId::readFrom), reader.readBoolean(), reader.readLong());
  }

  void writeTo(WireWriter writer) {
    writer.writeOptional(id, VoterId::writeTo).writeBoolean(isRunning).writeLong(startNanos);
  }
}
