package dev.spillway.log.consensus.store;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;

/** Encodes MicroRaft's log entries and snapshots, for the disk and the network alike. */
public final class RaftLogCodec {
  public static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

  private static final MembershipChangeMode[] MODES = MembershipChangeMode.values();

  /** The first operation of a leader's term. Sequencer entries are byte buffers. */
  public record NewTerm(int term) {}

  private RaftLogCodec() {}

  public static void writeEntry(LogEntry entry, WireWriter writer) {
    writer.writeVarLong(entry.getIndex()).writeVarInt(entry.getTerm());
    switch (entry.getOperation()) {
      case ByteBuffer bytes -> writer.writeByte(1).writeBytes(bytes);
      case NewTerm(int term) -> writer.writeByte(2).writeVarInt(term);
      case UpdateRaftGroupMembersOp change -> {
        writeEndpoints(change.getMembers(), writer.writeByte(3));
        writeEndpoints(change.getVotingMembers(), writer);
        ((VoterId) change.getEndpoint()).writeTo(writer);
        writer.writeEnum(change.getMode());
      }
      default -> throw new IllegalArgumentException("unknown operation in " + entry);
    }
  }

  public static LogEntry readEntry(WireReader reader) {
    return MODELS
        .createLogEntryBuilder()
        .setIndex(reader.readVarLong())
        .setTerm(reader.readVarInt())
        .setOperation(readOperation(reader))
        .build();
  }

  private static Object readOperation(WireReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 1 -> reader.readBuffer();
      case 2 -> new NewTerm(reader.readVarInt());
      case 3 ->
          MODELS
              .createUpdateRaftGroupMembersOpBuilder()
              .setMembers(readEndpoints(reader))
              .setVotingMembers(readEndpoints(reader))
              .setEndpoint(VoterId.readFrom(reader))
              .setMode(reader.readEnum(MODES))
              .build();
      default -> throw new FormatException("unknown Raft operation " + tag);
    };
  }

  public static void writeSnapshot(SnapshotChunk snapshot, WireWriter writer) {
    writeSnapshotWithoutBase(snapshot, writer.writeBytes(getContent(snapshot).base()));
  }

  public static SnapshotChunk readSnapshot(WireReader reader) {
    return readSnapshotWithoutBase(reader.readBuffer(), reader);
  }

  /** A snapshot is always a single chunk. */
  static Snapshot getContent(SnapshotChunk snapshot) {
    return (Snapshot) snapshot.getOperation();
  }

  static void writeSnapshotWithoutBase(SnapshotChunk snapshot, WireWriter writer) {
    writer.writeVarLong(snapshot.getIndex()).writeVarInt(snapshot.getTerm());
    writeMembers(snapshot.getGroupMembersView(), writer);
    writer.writeList(getContent(snapshot).entries(), (entry, target) -> target.writeBytes(entry));
  }

  static SnapshotChunk readSnapshotWithoutBase(ByteBuffer base, WireReader reader) {
    return MODELS
        .createSnapshotChunkBuilder()
        .setIndex(reader.readVarLong())
        .setTerm(reader.readVarInt())
        .setGroupMembersView(readMembers(reader))
        .setOperation(new Snapshot(base, reader.readList(WireReader::readBuffer)))
        .setSnapshotChunkIndex(0)
        .setSnapshotChunkCount(1)
        .build();
  }

  public static void writeMembers(RaftGroupMembersView members, WireWriter writer) {
    writeEndpoints(members.getMembers(), writer.writeVarLong(members.getLogIndex()));
    writeEndpoints(members.getVotingMembers(), writer);
  }

  public static RaftGroupMembersView readMembers(WireReader reader) {
    return MODELS
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(reader.readVarLong())
        .setMembers(readEndpoints(reader))
        .setVotingMembers(readEndpoints(reader))
        .build();
  }

  public static void writeEndpoints(Collection<RaftEndpoint> endpoints, WireWriter writer) {
    writer.writeList(VoterId.castAll(endpoints), VoterId::writeTo);
  }

  public static List<RaftEndpoint> readEndpoints(WireReader reader) {
    return reader.readList(VoterId::readFrom);
  }
}
