package dev.spillway.log.consensus.message;

import static dev.spillway.log.consensus.store.RaftLogCodec.MODELS;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.consensus.store.LogPosition;
import dev.spillway.log.consensus.store.RaftLogCodec;
import dev.spillway.log.consensus.store.VoterId;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.Optional;

/** Encodes MicroRaft's messages. Query sequence numbers are left out: no query is ever made. */
public final class RaftMessageCodec {
  public static final String GROUP_ID = "sequencer";

  private RaftMessageCodec() {}

  static void write(RaftMessage message, WireWriter writer) {
    ((VoterId) message.getSender()).writeTo(writer);
    writer.writeVarInt(message.getTerm());
    switch (message) {
      case AppendEntriesRequest request ->
          writer
              .writeByte(1)
              .writeVarInt(request.getPreviousLogTerm())
              .writeVarLong(request.getPreviousLogIndex())
              .writeVarLong(request.getCommitIndex())
              .writeVarLong(request.getFlowControlSequenceNumber())
              .writeList(request.getLogEntries(), RaftLogCodec::writeEntry);
      case AppendEntriesSuccessResponse response ->
          writer
              .writeByte(2)
              .writeVarLong(response.getLastLogIndex())
              .writeVarLong(response.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse response ->
          writer
              .writeByte(3)
              .writeVarLong(response.getExpectedNextIndex())
              .writeVarLong(response.getFlowControlSequenceNumber());
      case InstallSnapshotRequest request -> writeSnapshotRequest(request, writer.writeByte(4));
      case InstallSnapshotResponse response ->
          writer
              .writeByte(5)
              .writeVarLong(response.getSnapshotIndex())
              .writeVarLong(response.getFlowControlSequenceNumber());
      case PreVoteRequest request ->
          writer
              .writeByte(6)
              .writeVarInt(request.getLastLogTerm())
              .writeVarLong(request.getLastLogIndex());
      case PreVoteResponse response -> writer.writeByte(7).writeBoolean(response.isGranted());
      case VoteRequest request ->
          writer
              .writeByte(8)
              .writeVarInt(request.getLastLogTerm())
              .writeVarLong(request.getLastLogIndex())
              .writeBoolean(request.isSticky());
      case VoteResponse response -> writer.writeByte(9).writeBoolean(response.isGranted());
      case TriggerLeaderElectionRequest request ->
          writer
              .writeByte(10)
              .writeVarInt(request.getLastLogTerm())
              .writeVarLong(request.getLastLogIndex());
      default -> throw new IllegalArgumentException("unknown Raft message " + message);
    }
  }

  static RaftMessage read(WireReader reader) {
    VoterId sender = VoterId.readFrom(reader);
    int term = reader.readVarInt();
    int tag = reader.readByte();
    return switch (tag) {
      case 1 -> readAppendRequest(sender, term, reader);
      case 2 ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .build();
      case 3 ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .build();
      case 4 -> readSnapshotRequest(sender, term, reader);
      case 5 ->
          MODELS
              .createInstallSnapshotResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .build();
      default -> readElectionMessage(tag, sender, term, reader);
    };
  }

  private static RaftMessage readElectionMessage(
      int tag, VoterId sender, int term, WireReader reader) {
    return switch (tag) {
      case 6 ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(reader.readVarInt())
              .setLastLogIndex(reader.readVarLong())
              .build();
      case 7 ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(reader.readBoolean())
              .build();
      case 8 ->
          createVoteRequest(
              sender,
              term,
              new LogPosition(reader.readVarInt(), reader.readVarLong()),
              reader.readBoolean());
      case 9 ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setGranted(reader.readBoolean())
              .build();
      case 10 ->
          MODELS
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(GROUP_ID)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(reader.readVarInt())
              .setLastLogIndex(reader.readVarLong())
              .build();
      default -> throw new FormatException("unknown Raft message " + tag);
    };
  }

  public static VoteRequest createVoteRequest(
      VoterId sender, int term, LogPosition log, boolean isSticky) {
    return MODELS
        .createVoteRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(term)
        .setLastLogTerm(log.term())
        .setLastLogIndex(log.index())
        .setSticky(isSticky)
        .build();
  }

  private static RaftMessage readAppendRequest(VoterId sender, int term, WireReader reader) {
    return MODELS
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(term)
        .setPreviousLogTerm(reader.readVarInt())
        .setPreviousLogIndex(reader.readVarLong())
        .setCommitIndex(reader.readVarLong())
        .setFlowControlSequenceNumber(reader.readVarLong())
        .setLogEntries(reader.readList(RaftLogCodec::readEntry))
        .build();
  }

  private static void writeSnapshotRequest(InstallSnapshotRequest request, WireWriter writer) {
    writer.writeBoolean(request.isSenderLeader()).writeVarInt(request.getSnapshotTerm());
    writer
        .writeVarLong(request.getSnapshotIndex())
        .writeVarLong(request.getFlowControlSequenceNumber());
    writer.writeOptional(
        Optional.ofNullable(request.getSnapshotChunk()), RaftLogCodec::writeSnapshot);
    RaftLogCodec.writeEndpoints(request.getSnapshottedMembers(), writer);
    RaftLogCodec.writeMembers(request.getGroupMembersView(), writer);
  }

  private static RaftMessage readSnapshotRequest(VoterId sender, int term, WireReader reader) {
    return MODELS
        .createInstallSnapshotRequestBuilder()
        .setGroupId(GROUP_ID)
        .setSender(sender)
        .setTerm(term)
        .setSenderLeader(reader.readBoolean())
        .setSnapshotTerm(reader.readVarInt())
        .setSnapshotIndex(reader.readVarLong())
        .setFlowControlSequenceNumber(reader.readVarLong())
        .setSnapshotChunk(reader.readOptional(RaftLogCodec::readSnapshot).orElse(null))
        .setSnapshottedMembers(RaftLogCodec.readEndpoints(reader))
        .setGroupMembersView(RaftLogCodec.readMembers(reader))
        .setTotalSnapshotChunkCount(1)
        .build();
  }
}
