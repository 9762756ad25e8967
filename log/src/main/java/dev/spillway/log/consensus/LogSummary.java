package dev.spillway.log.consensus;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/** What restarted voters compare: a log's end, and the newest configuration in it. */
record LogSummary(
    VoterId id, int term, LogPosition position, List<VoterId> voters, List<VoterId> learners) {
  static LogSummary of(RaftImage image) {
    return new LogSummary(
        image.getId(),
        image.getTerm(),
        image.getLastPosition(),
        image.getVoters(),
        image.listLearners());
  }

  static LogSummary readFrom(WireReader reader) {
    return new LogSummary(
        VoterId.readFrom(reader),
        reader.readVarInt(),
        new LogPosition(reader.readVarInt(), reader.readVarLong()),
        reader.readList(VoterId::readFrom),
        reader.readList(VoterId::readFrom));
  }

  void writeTo(WireWriter writer) {
    id.writeTo(writer);

    writer.writeVarInt(term).writeVarInt(position.term()).writeVarLong(position.index());
    writer.writeList(voters, VoterId::writeTo);
    writer.writeList(learners, VoterId::writeTo);
  }
}
