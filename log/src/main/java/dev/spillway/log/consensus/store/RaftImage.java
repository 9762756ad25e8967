package dev.spillway.log.consensus.store;

import static dev.spillway.log.consensus.store.RaftLogCodec.MODELS;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.SequencerEntry;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.persistence.RestoredRaftState;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The persistent Raft state of one {@link VoterId}, in memory. */
public final class RaftImage {
  private final VoterId id;
  private final ArrayDeque<LogEntry> entries = new ArrayDeque<>();
  private boolean isVoting;
  private int term;
  private Optional<VoterId> vote = Optional.empty();
  private Optional<SnapshotChunk> snapshot = Optional.empty();

  public RaftImage(VoterId id) {
    this.id = id;
  }

  /** Returns a log that consists of {@code content}, and whose only voter is {@code id}. */
  public static RaftImage createFromSnapshot(VoterId id, int term, long index, Snapshot content) {
    RaftImage image = new RaftImage(id);
    image.term = term;
    image.isVoting = true;
    image.setSnapshot(
        MODELS
            .createSnapshotChunkBuilder()
            .setIndex(index)
            .setTerm(term)
            .setGroupMembersView(
                MODELS
                    .createRaftGroupMembersViewBuilder()
                    .setLogIndex(index)
                    .setMembers(List.of(id))
                    .setVotingMembers(List.of(id))
                    .build())
            .setOperation(content)
            .setSnapshotChunkIndex(0)
            .setSnapshotChunkCount(1)
            .build());
    return image;
  }

  public VoterId getId() {
    return id;
  }

  public int getTerm() {
    return term;
  }

  public LogPosition getLastPosition() {
    BaseLogEntry last = entries.isEmpty() ? snapshot.orElse(null) : entries.getLast();
    return last == null ? LogPosition.EMPTY : new LogPosition(last.getTerm(), last.getIndex());
  }

  /** Returns the sequencer's time in the last entry, or 0 if the snapshot covers all entries. */
  public long getLastEntryMillis() {
    for (LogEntry entry : entries.reversed()) {
      if (entry.getOperation() instanceof ByteBuffer encoded) {
        return SequencerEntry.decode(encoded).timeMillis();
      }
    }
    return 0;
  }

  /** Returns the voters of the newest configuration in the log, committed or not. */
  public List<VoterId> getVoters() {
    return listNewestIds(
        UpdateRaftGroupMembersOp::getVotingMembers, RaftGroupMembersView::getVotingMembers);
  }

  public boolean isSoleVoter() {
    return getVoters().equals(List.of(id));
  }

  /** Returns the members of the newest configuration that have no vote. */
  public List<VoterId> listLearners() {
    List<VoterId> voters = getVoters();
    return listNewestIds(UpdateRaftGroupMembersOp::getMembers, RaftGroupMembersView::getMembers)
        .stream()
        .filter(member -> !voters.contains(member))
        .toList();
  }

  private List<VoterId> listNewestIds(
      Function<UpdateRaftGroupMembersOp, Collection<RaftEndpoint>> fromChange,
      Function<RaftGroupMembersView, Collection<RaftEndpoint>> fromSnapshot) {
    for (LogEntry entry : entries.reversed()) {
      if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
        return VoterId.castAll(fromChange.apply(change));
      }
    }
    return snapshot
        .map(chunk -> VoterId.castAll(fromSnapshot.apply(chunk.getGroupMembersView())))
        .orElse(List.of(VoterId.PLACEHOLDER));
  }

  /** Returns the state after all entries, committed or not. */
  public SequencerState replayEntries() {
    SequencerState state =
        snapshot
            .map(chunk -> RaftLogCodec.getContent(chunk).decode())
            .orElseGet(SequencerState::new);
    for (LogEntry entry : entries) {
      if (entry.getOperation() instanceof ByteBuffer encoded) {
        state.applyEncoded(encoded);
      }
    }
    return state;
  }

  public long getSnapshotIndex() {
    return snapshot.map(SnapshotChunk::getIndex).orElse(0L);
  }

  /** Returns this log as the state of another voter, which has no term or vote yet. */
  public RaftImage copyAsVoter(VoterId voter) {
    RaftImage copy = new RaftImage(voter);
    copy.isVoting = true;
    copy.snapshot = snapshot;
    copy.entries.addAll(entries);
    return copy;
  }

  Optional<ByteBuffer> getSnapshotBase() {
    return snapshot.map(chunk -> RaftLogCodec.getContent(chunk).base());
  }

  public ByteBuffer encode() {
    WireWriter writer = new WireWriter();
    writeWithoutBase(
        writer.writeOptional(getSnapshotBase(), (base, target) -> target.writeBytes(base)),
        entries);
    return writer.toBuffer();
  }

  public void setVoting(boolean isVoting) {
    this.isVoting = isVoting;
  }

  public void setTerm(int term, Optional<VoterId> vote) {
    this.term = term;
    this.vote = vote;
  }

  public void append(LogEntry entry) {
    if (entry.getIndex() != getLastPosition().index() + 1) {
      throw new FormatException(
          "Raft entry " + entry.getIndex() + " does not follow " + getLastPosition());
    }
    entries.add(entry);
  }

  void truncateFrom(long index) {
    while (!entries.isEmpty() && entries.getLast().getIndex() >= index) {
      entries.removeLast();
    }
  }

  /** Keeps the entries after the snapshot only if they continue it. */
  public void setSnapshot(SnapshotChunk chunk) {
    boolean isContinued = false;
    while (!entries.isEmpty() && entries.getFirst().getIndex() <= chunk.getIndex()) {
      LogEntry removed = entries.removeFirst();
      isContinued = removed.getIndex() == chunk.getIndex() && removed.getTerm() == chunk.getTerm();
    }
    if (!isContinued) {
      entries.clear();
    }
    snapshot = Optional.of(chunk);
  }

  /** Appends a configuration in which this id is the only voter. */
  public void makeSoleVoter(int newTerm) {
    setTerm(newTerm, Optional.of(id));
    isVoting = true;
    UpdateRaftGroupMembersOp change =
        MODELS
            .createUpdateRaftGroupMembersOpBuilder()
            .setMembers(List.of(id))
            .setVotingMembers(List.of(id))
            .setEndpoint(id)
            .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
            .build();
    append(
        MODELS
            .createLogEntryBuilder()
            .setIndex(getLastPosition().index() + 1)
            .setTerm(term)
            .setOperation(change)
            .build());
  }

  /** MicroRaft stores a snapshot before the promotion in it, and cannot start from in between. */
  private boolean isVoterInSnapshot() {
    return snapshot
        .filter(chunk -> chunk.getGroupMembersView().getVotingMembers().contains(id))
        .isPresent();
  }

  public RestoredRaftState toRestoredState() {
    return new RestoredRaftState(
        MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(id)
            .setVoting(isVoting || isVoterInSnapshot())
            .build(),
        MODELS
            .createRaftGroupMembersViewBuilder()
            .setMembers(List.of(VoterId.PLACEHOLDER))
            .setVotingMembers(List.of(VoterId.PLACEHOLDER))
            .build(),
        MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm(term)
            .setVotedFor(vote.orElse(null))
            .build(),
        snapshot
            .map(
                chunk ->
                    MODELS
                        .createSnapshotEntryBuilder()
                        .setIndex(chunk.getIndex())
                        .setTerm(chunk.getTerm())
                        .setGroupMembersView(chunk.getGroupMembersView())
                        .setSnapshotChunks(List.of(chunk))
                        .build())
            .orElse(null),
        List.copyOf(entries));
  }

  void readRole(WireReader reader) {
    isVoting = reader.readBoolean();
    setTerm(reader.readVarInt(), reader.readOptional(VoterId::readFrom));
  }

  void writeRole(WireWriter writer) {
    writer.writeBoolean(isVoting).writeVarInt(term).writeOptional(vote, VoterId::writeTo);
  }

  public static RaftImage readFrom(WireReader reader) {
    return readWithoutBase(reader.readOptional(WireReader::readBuffer), reader, RaftImage::append);
  }

  static RaftImage readWithoutBase(
      Optional<ByteBuffer> snapshotBase,
      WireReader reader,
      BiConsumer<RaftImage, LogEntry> appender) {
    RaftImage image = new RaftImage(VoterId.readFrom(reader));
    image.readRole(reader);
    image.snapshot = snapshotBase.map(base -> RaftLogCodec.readSnapshotWithoutBase(base, reader));
    reader.readList(RaftLogCodec::readEntry).forEach(entry -> appender.accept(image, entry));
    return image;
  }

  List<LogEntry> listEntries() {
    return List.copyOf(entries);
  }

  /** Writes the image as if it had only {@code includedEntries}. */
  void writeWithoutBase(WireWriter writer, Collection<LogEntry> includedEntries) {
    id.writeTo(writer);
    writeRole(writer);
    snapshot.ifPresent(chunk -> RaftLogCodec.writeSnapshotWithoutBase(chunk, writer));
    writer.writeList(includedEntries, RaftLogCodec::writeEntry);
  }
}
