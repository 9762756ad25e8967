package dev.spillway.log.replication;

import dev.spillway.codec.Format;
import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.storage.ChunkStore;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerListener;
import dev.spillway.transport.PeerNetwork;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Serves this node's store to its peers, and sends requests to theirs. Results have channels of
 * their own, so that they do not queue behind a burst's input, and their repair delays no input.
 *
 * <p>A copy goes to the replica's disk writer, which receives, syncs and confirms it without its
 * main loop. All other messages go to main loops, so that a slow disk delays only its own copies.
 */
public final class ChunkProtocol implements PeerListener {
  /** Receives the answers to this node's requests. */
  public interface Replies {
    /** See {@link ChunkReplicator#onStored}. */
    void onStored(int nodeId, long chunkId, OptionalLong answerNanos);

    /** {@code chunk} is empty if the node has no intact copy. */
    void onFetched(int nodeId, long chunkId, Optional<DiskRecord> chunk);

    /** The node has a synced copy of each of these chunks. */
    void onConfirmed(int nodeId, List<Long> chunkIds);
  }

  private static final int STORE = 1;
  private static final int STORED = 2;
  private static final int FETCH = 3;
  private static final int FETCHED = 4;
  private static final int CONFIRM = 5;
  private static final int CONFIRMED = 6;

  /** Stands in the header of a message that names its chunks in a list. */
  private static final long NO_CHUNK_ID = 0;

  private static final List<PeerChannel> MAIN_LOOP_CHANNELS =
      List.of(
          PeerChannel.CHUNKS,
          PeerChannel.RESULT_CHUNKS,
          PeerChannel.INPUT_RECEIPTS,
          PeerChannel.RESULT_RECEIPTS);

  private final int localId;
  private final PeerNetwork network;
  private final ChunkStore store;
  private final ResponseMonitor monitor;
  private final Replies replies;

  public ChunkProtocol(
      int localId,
      PeerNetwork network,
      ChunkStore store,
      ResponseMonitor monitor,
      Replies replies) {
    this.localId = localId;
    this.network = network;
    this.store = store;
    this.monitor = monitor;
    this.replies = replies;
  }

  /** Registers the listeners of all channels that carry chunks. */
  public void listen(LogEnvironment environment) {
    MAIN_LOOP_CHANNELS.forEach(channel -> network.listen(channel, environment.mainLoop(), this));
    network.listen(PeerChannel.INPUT_COPIES, environment.inputWriter(), this);
    network.listen(PeerChannel.RESULT_COPIES, environment.resultWriter(), this);
  }

  /** Opens the connections of those channels. */
  public void connect(Consumer<PeerChannel> connector) {
    MAIN_LOOP_CHANNELS.forEach(connector);
    connector.accept(PeerChannel.INPUT_COPIES);
    connector.accept(PeerChannel.RESULT_COPIES);
  }

  void requestStore(int nodeId, DiskRecord chunk) {
    monitor.recordRequest(nodeId, chunk.getKey(), chunk.getSize());
    if (nodeId == localId) {
      // The peers' chunks arrive about when the own one reaches them, halfway through a transfer.
      store.write(chunk, monitor.getMeanNanos() / 2, () -> onStored(localId, chunk.getKey()));
    } else {
      long chunkId = chunk.getKey();
      PeerChannel channel =
          isResult(chunkId) ? PeerChannel.RESULT_COPIES : PeerChannel.INPUT_COPIES;
      network.send(nodeId, channel, begin(STORE, chunkId).toBuffer(), chunk.bytes());
    }
  }

  void requestFetch(int nodeId, ChunkDescriptor chunk) {
    if (nodeId == localId) {
      store.read(
          chunk.chunkId(),
          chunk.checksum(),
          found -> replies.onFetched(localId, chunk.chunkId(), found));
    } else {
      monitor.recordRequest(nodeId, chunk.chunkId(), chunk.length());
      network.send(
          nodeId,
          getReadChannel(chunk.chunkId()),
          begin(FETCH, chunk.chunkId()).writeInt(chunk.checksum()).toBuffer());
    }
  }

  /** Asks which of {@code chunks} the node has synced. */
  void requestConfirmation(int nodeId, List<ChunkDescriptor> chunks) {
    WireWriter writer = begin(CONFIRM, NO_CHUNK_ID);
    writer.writeList(
        chunks, (chunk, target) -> target.writeVarLong(chunk.chunkId()).writeInt(chunk.checksum()));
    network.send(nodeId, PeerChannel.CHUNKS, writer.toBuffer());
  }

  private void confirmCopies(int senderId, WireReader request) {
    List<Long> storedIds = new ArrayList<>();
    for (int count = request.readCount(); count > 0; count--) {
      long chunkId = request.readVarLong();
      if (store.contains(chunkId, request.readInt())) {
        storedIds.add(chunkId);
      }
    }
    WireWriter writer = begin(CONFIRMED, NO_CHUNK_ID);
    writer.writeList(storedIds, (chunkId, target) -> target.writeVarLong(chunkId));
    network.send(senderId, PeerChannel.CHUNKS, writer.toBuffer());
  }

  @Override
  public void onMessage(int senderId, ByteBuffer message) {
    WireReader reader = new WireReader(message);
    Format.CHUNK_MESSAGE.readVersion(reader);
    int type = reader.readByte();
    long chunkId = reader.readVarLong();
    switch (type) {
      case STORE -> readChunk(reader).ifPresent(chunk -> storeReplica(senderId, chunk));
      case STORED -> onStored(senderId, chunkId);
      case FETCH ->
          store.read(chunkId, reader.readInt(), chunk -> sendFetched(senderId, chunkId, chunk));
      case FETCHED -> {
        var _ = monitor.recordAnswer(senderId, chunkId);
        replies.onFetched(senderId, chunkId, readChunk(reader));
      }
      case CONFIRM -> confirmCopies(senderId, reader);
      case CONFIRMED -> replies.onConfirmed(senderId, reader.readList(WireReader::readVarLong));
      default -> throw new FormatException("unknown chunk message " + type);
    }
  }

  private void storeReplica(int senderId, DiskRecord chunk) {
    long chunkId = chunk.getKey();
    PeerChannel channel =
        isResult(chunkId) ? PeerChannel.RESULT_RECEIPTS : PeerChannel.INPUT_RECEIPTS;
    store.writeReplica(
        chunk, () -> network.send(senderId, channel, begin(STORED, chunkId).toBuffer()));
  }

  private void onStored(int nodeId, long chunkId) {
    replies.onStored(nodeId, chunkId, monitor.recordAnswer(nodeId, chunkId));
  }

  /** Also used without a request, for a node that is about to read the chunk. */
  void sendFetched(int nodeId, long chunkId, Optional<DiskRecord> chunk) {
    ByteBuffer bytes = chunk.map(DiskRecord::bytes).orElse(ByteBuffer.allocate(0));
    network.send(nodeId, getReadChannel(chunkId), begin(FETCHED, chunkId).toBuffer(), bytes);
  }

  private static PeerChannel getReadChannel(long chunkId) {
    return isResult(chunkId) ? PeerChannel.RESULT_CHUNKS : PeerChannel.CHUNKS;
  }

  private static boolean isResult(long chunkId) {
    return ProposalId.getKind(chunkId) == ProposalKind.RESULT;
  }

  private static Optional<DiskRecord> readChunk(WireReader reader) {
    return DiskRecord.parse(reader.readRaw(reader.remaining()), 0);
  }

  private static WireWriter begin(int type, long chunkId) {
    return new WireWriter(24)
        .writeByte(Format.CHUNK_MESSAGE.getVersion())
        .writeByte(type)
        .writeVarLong(chunkId);
  }
}
