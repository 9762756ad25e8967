package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * An encoded {@link Command} under its {@link ProposalId}. It takes effect only if its incarnation
 * is live and its predecessor has taken effect, so it can be sent any number of times.
 */
public record Proposal(long id, ByteBuffer command) {
  public static Proposal create(long id, Command command) {
    WireWriter writer = new WireWriter();
    CommandCodec.write(command, writer);
    return new Proposal(id, writer.toBuffer());
  }

  public Command decodeCommand(int entryVersion) {
    return new WireReader(command).readWithVersion(entryVersion, CommandCodec::read);
  }

  /** Returns the header if this release's proposal is a result. It decodes no other command. */
  public Optional<ResultHeader> findResultHeader() {
    WireReader reader = new WireReader(command);
    return reader.readByte() == CommandCodec.COMMIT_RESULT_TAG
        ? Optional.of(reader.readWithVersion(SequencerEntry.VERSION, ResultHeader::readFrom))
        : Optional.empty();
  }

  public static Proposal readFrom(WireReader reader) {
    return new Proposal(reader.readVarLong(), reader.readBuffer());
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarLong(id).writeBytes(command);
  }
}
