package dev.spillway.log.backup;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.Consensus;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerListener;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Gets a snapshot of the sequencer's state from a voter, on {@link PeerChannel#BACKUP}. Only voters
 * have a copy of the state that can be encoded without stopping the main loop. Main loop only.
 */
public final class SnapshotExchange implements PeerListener {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(7);

  private final LogEnvironment environment;
  private final Consensus consensus;
  private final Map<Long, CompletableFuture<Optional<ByteBuffer>>> requests = new HashMap<>();

  public SnapshotExchange(LogEnvironment environment, Consensus consensus) {
    this.environment = environment;
    this.consensus = consensus;
  }

  /**
   * Returns a snapshot of at least {@code minEntryCount} entries, or nothing if {@code voterId}
   * sends none in time.
   */
  public CompletableFuture<Optional<ByteBuffer>> fetchSnapshot(int voterId, long minEntryCount) {
    long requestId = environment.random().nextLong();
    CompletableFuture<Optional<ByteBuffer>> reply = new CompletableFuture<>();
    requests.put(requestId, reply);
    environment.mainLoop().schedule(TIMEOUT_NANOS, () -> complete(requestId, Optional.empty()));
    send(voterId, startMessage(true, requestId).writeVarLong(minEntryCount).toBuffer());
    return reply;
  }

  @Override
  public void onMessage(int senderId, ByteBuffer message) {
    WireReader reader = new WireReader(message);
    Format.SNAPSHOT_MESSAGE.readVersion(reader);
    boolean isRequest = reader.readBoolean();
    long requestId = reader.readLong();
    if (isRequest) {
      consensus.encodeState(
          reader.readVarLong(),
          snapshot -> send(senderId, startMessage(false, requestId).toBuffer(), snapshot));
    } else {
      complete(requestId, Optional.of(reader.readRaw(reader.remaining())));
    }
  }

  private void complete(long requestId, Optional<ByteBuffer> snapshot) {
    Optional.ofNullable(requests.remove(requestId)).ifPresent(reply -> reply.complete(snapshot));
  }

  private void send(int nodeId, ByteBuffer... parts) {
    environment.network().send(nodeId, PeerChannel.BACKUP, parts);
  }

  private static WireWriter startMessage(boolean isRequest, long requestId) {
    return new WireWriter()
        .writeByte(Format.SNAPSHOT_MESSAGE.getVersion())
        .writeBoolean(isRequest)
        .writeLong(requestId);
  }
}
