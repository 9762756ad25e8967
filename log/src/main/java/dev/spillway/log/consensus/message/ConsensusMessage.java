package dev.spillway.log.consensus.message;

import dev.spillway.codec.Format;
import dev.spillway.codec.FormatException;
import dev.spillway.codec.Release;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.transport.Address;
import io.microraft.model.message.RaftMessage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A message on {@link PeerChannel#CONSENSUS}. */
public sealed interface ConsensusMessage {

  void writeTo(WireWriter writer);

  default ByteBuffer encode() {
    WireWriter writer = new WireWriter(256).writeByte(Format.CONSENSUS_MESSAGE.getVersion());
    writeTo(writer);
    return writer.toBuffer();
  }

  static ConsensusMessage decode(ByteBuffer bytes) {
    WireReader reader = new WireReader(bytes);
    Format.CONSENSUS_MESSAGE.readVersion(reader);
    int tag = reader.readByte();
    return switch (tag) {
      case 1 -> new Raft(VoterId.readFrom(reader), RaftMessageCodec.read(reader));
      case 2 -> Heartbeat.readFrom(reader);
      case 3 -> new Invitation(VoterId.readFrom(reader), reader.readLong());
      case 4 -> new RemoveVoterRequest(VoterId.readFrom(reader));
      case 5 -> new LogQuery(reader.readLong(), reader.readVarInt(), reader.readVarInt());
      case 6 -> LogReply.readFrom(reader);
      case 7 -> new StepDown(reader.readVarInt());
      case 8 -> new Probe(reader.readLong());
      case 9 -> new ProbeReply(reader.readLong(), reader.readVarLong(), reader.readVarInt());
      default -> throw new FormatException("unknown consensus message " + tag);
    };
  }

  /** A message of MicroRaft, for one id of the receiving node. */
  record Raft(VoterId target, RaftMessage message) implements ConsensusMessage {
    @Override
    public void writeTo(WireWriter writer) {
      target.writeTo(writer.writeByte(1));
      RaftMessageCodec.write(message, writer);
    }
  }

  /**
   * From every node to the leader, with the node's new proposals.
   *
   * @param token identifies the node's current or requested incarnation
   * @param receipt the latest message of the feed, unless the node has no leader
   * @param entryCount the number of entries that the node has applied
   * @param needsResend whether the node has missed entries
   * @param inputDelayMillis the age of the node's oldest uncommitted input chunk, or 0
   * @param stallPercent the share of the recent time by which the node's timers were late
   * @param registration the node's request for an incarnation, with the addresses to answer to
   */
  record Heartbeat(
      long token,
      long wallMillis,
      Optional<FeedReceipt> receipt,
      long entryCount,
      boolean needsResend,
      NodePhase phase,
      long inputDelayMillis,
      int stallPercent,
      VoterStatus voter,
      NodeReport report,
      boolean isDiskFull,
      Optional<Registration> registration,
      List<Proposal> proposals)
      implements ConsensusMessage {

    public boolean hasLeader() {
      return receipt.isPresent();
    }

    /** Returns by how much the feed is overdue at the sender. */
    public long getFeedDelayMillis(LogConfig.Timing timing) {
      long feedAgeMillis = receipt.map(FeedReceipt::ageMillis).orElse(0L);
      return Math.max(0, feedAgeMillis - timing.getIdleMillis() - timing.getTickMillis());
    }

    private static Heartbeat readFrom(WireReader reader) {
      return new Heartbeat(
          reader.readLong(),
          reader.readSignedVarLong(),
          reader.readOptional(FeedReceipt::readFrom),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readEnum(NodePhase.values()),
          reader.readVarLong(),
          reader.readVarInt(),
          VoterStatus.readFrom(reader),
          NodeReport.readFrom(reader),
          reader.readBoolean(),
          reader.readOptional(Registration::readFrom),
          reader.readList(Proposal::readFrom));
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeByte(2).writeLong(token).writeSignedVarLong(wallMillis);
      writer.writeOptional(receipt, FeedReceipt::writeTo).writeVarLong(entryCount);
      writer.writeBoolean(needsResend).writeEnum(phase).writeVarLong(inputDelayMillis);
      voter.writeTo(writer.writeVarInt(stallPercent));
      report.writeTo(writer);
      writer.writeBoolean(isDiskFull).writeOptional(registration, Registration::writeTo);
      writer.writeList(proposals, Proposal::writeTo);
    }
  }

  /**
   * Names a message of the feed, so that its leader can compute the round trip.
   *
   * @param sentMillis the leader's monotonic time in the message
   * @param ageMillis the time since the node applied the message
   */
  record FeedReceipt(int term, long sentMillis, long ageMillis) {
    private static FeedReceipt readFrom(WireReader reader) {
      return new FeedReceipt(reader.readVarInt(), reader.readLong(), reader.readVarLong());
    }

    private void writeTo(WireWriter writer) {
      writer.writeVarInt(term).writeLong(sentMillis).writeVarLong(ageMillis);
    }
  }

  /** Part of the heartbeats of a node that has no incarnation. */
  record Registration(int previousIncarnation, NodeAddresses addresses, Release release) {
    private static Registration readFrom(WireReader reader) {
      return new Registration(
          reader.readVarInt(), NodeAddresses.readFrom(reader), Release.readFrom(reader));
    }

    private void writeTo(WireWriter writer) {
      addresses.writeTo(writer.writeVarInt(previousIncarnation));
      release.writeTo(writer);
    }
  }

  /** From the leader of {@code term} to the other voters, when it no longer hears a quorum. */
  record StepDown(int term) implements ConsensusMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeByte(7).writeVarInt(term);
    }
  }

  /** From each voter to the others, with its monotonic time. */
  record Probe(long sentMillis) implements ConsensusMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeByte(8).writeLong(sentMillis);
    }
  }

  /**
   * The answer to a {@link Probe}, with the answering voter's own quorum round trip.
   *
   * @param reachableCount the other voters that answer its probes
   */
  record ProbeReply(long sentMillis, long quorumMillis, int reachableCount)
      implements ConsensusMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeByte(9).writeLong(sentMillis).writeVarLong(quorumMillis);
      writer.writeVarInt(reachableCount);
    }
  }

  /** From the leader: discard any older id and run Raft as a learner under {@code id}. */
  record Invitation(VoterId id, long startNanos) implements ConsensusMessage {
    @Override
    public void writeTo(WireWriter writer) {
      id.writeTo(writer.writeByte(3));
      writer.writeLong(startNanos);
    }
  }

  /** From the leader: {@code id} is not a member and never will be, so its log can be deleted. */
  record RemoveVoterRequest(VoterId id) implements ConsensusMessage {
    @Override
    public void writeTo(WireWriter writer) {
      id.writeTo(writer.writeByte(4));
    }
  }

  /**
   * From a node that has no leader. A running voter without one first raises its term.
   *
   * @param copySourceId the node that should send its whole log, or -1
   */
  record LogQuery(long nonce, int minTerm, int copySourceId) implements ConsensusMessage {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeByte(5).writeLong(nonce).writeVarInt(minTerm).writeVarInt(copySourceId);
    }
  }

  /**
   * The answer to a {@link LogQuery}.
   *
   * @param hasJoined whether the disk has ever belonged to a cluster
   * @param encodedImage the whole log, if the query asked this node for it
   * @param retiredGeneration the node's ids up to this generation have been removed permanently
   * @param peers the addresses that the answering node knows
   * @param recentSenders those of {@code peers} from which it is receiving messages
   */
  record LogReply(
      long nonce,
      boolean hasLeader,
      boolean hasJoined,
      boolean isRunning,
      Optional<LogSummary> log,
      Optional<ByteBuffer> encodedImage,
      long retiredGeneration,
      MemberAddresses members,
      Map<Integer, Address> peers,
      Map<Integer, Address> recentSenders)
      implements ConsensusMessage {

    private static LogReply readFrom(WireReader reader) {
      return new LogReply(
          reader.readLong(),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readOptional(LogSummary::readFrom),
          reader.readOptional(WireReader::readBuffer),
          reader.readSignedVarLong(),
          MemberAddresses.readFrom(reader),
          MemberAddresses.readAddresses(reader),
          MemberAddresses.readAddresses(reader));
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer
          .writeByte(6)
          .writeLong(nonce)
          .writeBoolean(hasLeader)
          .writeBoolean(hasJoined)
          .writeBoolean(isRunning);
      writer.writeOptional(log, LogSummary::writeTo);
      writer.writeOptional(encodedImage, (image, target) -> target.writeBytes(image));
      members.writeTo(writer.writeSignedVarLong(retiredGeneration));
      MemberAddresses.writeAddresses(peers, writer);
      MemberAddresses.writeAddresses(recentSenders, writer);
    }
  }
}
