package dev.spillway.dataflow.exchange;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** The wire protocol between the nodes that hold contributions and those that merge them. */
public final class Exchange {
  private static final Kind[] KINDS = Kind.values();

  private final Sender network;
  private final int maxMessageBytes;
  private final IntSupplier featureLevel;

  private enum Kind {
    PUSH,
    /** A push of contributions that the sender owns itself, to keep in case it fails. */
    BACKUP,
    REQUEST,
    /** Lists the requested contributions that the sender is computing. */
    ACKNOWLEDGEMENT,
    /** From an owner to its standby, while a closed window waits for results. */
    HEARTBEAT,
    BLOCK_REQUEST,
    BLOCK,
    /** Asks for rows of a keyed table, or answers. */
    TABLE
  }

  /** Sends the concatenation of {@code parts} as one message, which may be lost. */
  public interface Sender {
    void send(int nodeId, ByteBuffer... parts);
  }

  /** Receives decoded messages. */
  public interface Receiver {
    /** {@code epoch} is the membership epoch under which the sender chose this node. */
    void onPush(int senderId, int epoch, List<Contribution> contributions);

    void onBackup(int senderId, int epoch, List<Contribution> contributions);

    void onRequest(int senderId, List<ContributionId> ids);

    void onAcknowledgement(int senderId, List<ContributionId> ids);

    /** {@code timeMillis} is the time of the latest entry that the sender has applied. */
    void onHeartbeat(int senderId, long timeMillis);

    void onBlockRequest(int senderId, BlockId id);

    /** {@code rows} is empty if the sender has lost the block. */
    void onBlock(int senderId, BlockId id, ByteBuffer rows);

    void onTableMessage(int senderId, WireReader message);
  }

  public Exchange(Sender network, int maxMessageBytes, IntSupplier featureLevel) {
    this.featureLevel = featureLevel;
    this.network = network;
    this.maxMessageBytes = maxMessageBytes;
  }

  void push(int nodeId, int epoch, List<Contribution> contributions) {
    sendContributions(Kind.PUSH, nodeId, epoch, contributions);
  }

  void pushBackups(int nodeId, int epoch, List<Contribution> contributions) {
    sendContributions(Kind.BACKUP, nodeId, epoch, contributions);
  }

  /** Uses as few messages as the size limit allows. A larger contribution goes alone. */
  private void sendContributions(
      Kind kind, int nodeId, int epoch, List<Contribution> contributions) {
    ByteBuffer header = startMessage(kind).writeVarInt(epoch).toBuffer();
    List<ByteBuffer> parts = new ArrayList<>(List.of(header));
    long byteCount = header.remaining();
    for (Contribution contribution : contributions) {
      ByteBuffer contributionHeader = contribution.encodeHeader();
      int addedBytes = contributionHeader.remaining() + contribution.rows().remaining();
      if (parts.size() > 1 && byteCount + addedBytes > maxMessageBytes) {
        send(nodeId, parts);
        parts = new ArrayList<>(List.of(header));
        byteCount = header.remaining();
      }
      parts.add(contributionHeader);
      parts.add(contribution.rows());
      byteCount += addedBytes;
    }
    send(nodeId, parts);
  }

  /** Asks for contributions, which the receiver computes if it has to. */
  public void request(int nodeId, List<ContributionId> ids) {
    sendIds(Kind.REQUEST, nodeId, ids);
  }

  public void acknowledge(int nodeId, List<ContributionId> ids) {
    sendIds(Kind.ACKNOWLEDGEMENT, nodeId, ids);
  }

  public void sendHeartbeat(int nodeId, long timeMillis) {
    network.send(nodeId, startMessage(Kind.HEARTBEAT).writeVarLong(timeMillis).toBuffer());
  }

  public void requestBlock(int nodeId, BlockId id) {
    network.send(nodeId, id.writeTo(startMessage(Kind.BLOCK_REQUEST)).toBuffer());
  }

  void sendBlock(int nodeId, BlockId id, ByteBuffer rows) {
    network.send(nodeId, id.writeTo(startMessage(Kind.BLOCK)).toBuffer(), rows);
  }

  public void sendTableMessage(int nodeId, ByteBuffer message) {
    network.send(nodeId, startMessage(Kind.TABLE).toBuffer(), message);
  }

  private void sendIds(Kind kind, int nodeId, List<ContributionId> ids) {
    network.send(nodeId, startMessage(kind).writeList(ids, ContributionId::writeTo).toBuffer());
  }

  /** Decodes {@code message}, or throws {@code FormatException}. */
  public void receive(int senderId, ByteBuffer message, Receiver receiver) {
    WireReader reader = new WireReader(message);
    Format.EXCHANGE_MESSAGE.readVersion(reader);
    switch (reader.readEnum(KINDS)) {
      case PUSH -> receiver.onPush(senderId, reader.readVarInt(), readContributions(reader));
      case BACKUP -> receiver.onBackup(senderId, reader.readVarInt(), readContributions(reader));
      case REQUEST -> receiver.onRequest(senderId, reader.readList(ContributionId::readFrom));
      case ACKNOWLEDGEMENT ->
          receiver.onAcknowledgement(senderId, reader.readList(ContributionId::readFrom));
      case HEARTBEAT -> receiver.onHeartbeat(senderId, reader.readVarLong());
      case BLOCK_REQUEST -> receiver.onBlockRequest(senderId, BlockId.readFrom(reader));
      case TABLE -> receiver.onTableMessage(senderId, reader);
      case BLOCK ->
          receiver.onBlock(senderId, BlockId.readFrom(reader), reader.readRaw(reader.remaining()));
    }
  }

  private static List<Contribution> readContributions(WireReader reader) {
    List<Contribution> contributions = new ArrayList<>();
    while (reader.remaining() > 0) {
      contributions.add(Contribution.readFrom(reader));
    }
    return contributions;
  }

  private void send(int nodeId, List<ByteBuffer> parts) {
    network.send(nodeId, parts.toArray(ByteBuffer[]::new));
  }

  private WireWriter startMessage(Kind kind) {
    int version = Format.EXCHANGE_MESSAGE.getVersion(featureLevel.getAsInt());
    return new WireWriter().writeByte(version).writeEnum(kind);
  }
}
