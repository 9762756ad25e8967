package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/** One Raft log entry: the leader's time and the proposals that arrived since its last entry. */
public record SequencerEntry(long timeMillis, List<Proposal> proposals) {
  private static final int FORMAT_VERSION = 3;

  public static SequencerEntry decode(ByteBuffer bytes) {
    WireReader reader = new WireReader(bytes);
    reader.readVersion("sequencer entry", FORMAT_VERSION);
    return new SequencerEntry(reader.readVarLong(), reader.readList(Proposal::readFrom));
  }

  public ByteBuffer encode() {
    int capacity = 32;
    for (Proposal proposal : proposals) {
      capacity += proposal.command().remaining() + 24;
    }
    WireWriter writer = new WireWriter(capacity).writeByte(FORMAT_VERSION).writeVarLong(timeMillis);
    return writer.writeList(proposals, Proposal::writeTo).toBuffer();
  }
}
