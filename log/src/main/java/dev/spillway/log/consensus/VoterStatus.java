package dev.spillway.log.consensus;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.Optional;

/** The Raft id that a node's disk holds, if any, and whether that id is running. */
public record VoterStatus(Optional<VoterId> id, boolean isRunning) {
  static final VoterStatus NONE = new VoterStatus(Optional.empty(), false);

  boolean isRunningAs(VoterId expected) {
    return isRunning && id.equals(Optional.of(expected));
  }

  static VoterStatus readFrom(WireReader reader) {
    return new VoterStatus(reader.readOptional(VoterId::readFrom), reader.readBoolean());
  }

  void writeTo(WireWriter writer) {
    writer.writeOptional(id, VoterId::writeTo).writeBoolean(isRunning);
  }
}
