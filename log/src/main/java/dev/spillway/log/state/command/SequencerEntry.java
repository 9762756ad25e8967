package dev.spillway.log.state.command;

import dev.spillway.codec.Format;
import dev.spillway.codec.Release;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/** One Raft log entry: the leader's time and the proposals that arrived since its last entry. */
public record SequencerEntry(int version, long timeMillis, List<Proposal> proposals) {
  /** The version of the first feature level. */
  public static final int VERSION = Format.SEQUENCER_ENTRY.getVersion(Release.FIRST_LEVEL);

  public SequencerEntry(long timeMillis, List<Proposal> proposals) {
    this(VERSION, timeMillis, proposals);
  }

  public static SequencerEntry decode(ByteBuffer bytes) {
    WireReader reader = new WireReader(bytes);
    int version = Format.SEQUENCER_ENTRY.readVersion(reader);
    return new SequencerEntry(version, reader.readVarLong(), reader.readList(Proposal::readFrom));
  }

  public ByteBuffer encode() {
    int capacity = 32;
    for (Proposal proposal : proposals) {
      capacity += proposal.command().remaining() + 24;
    }
    WireWriter writer = new WireWriter(capacity).writeByte(version).writeVarLong(timeMillis);
    return writer.writeList(proposals, Proposal::writeTo).toBuffer();
  }
}
