package dev.spillway.log.consensus.message;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.consensus.store.LogPosition;
import dev.spillway.log.consensus.store.RaftImage;
import dev.spillway.log.consensus.store.VoterId;
import java.util.List;

/** What restarted voters compare: a log's end, and the newest configuration in it. */
public record LogSummary(
    VoterId id, int term, LogPosition position, List<VoterId> voters, List<VoterId> learners) {
  public static LogSummary of(RaftImage image) {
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
