package dev.spillway.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.Release;
import dev.spillway.transport.Address;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.Role;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.transport.security.Handshake;
import dev.spillway.transport.security.ReleaseInfo;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** No bytes authenticate a client that has no key. The class is also a Jazzer target. */
public final class InternalPortFuzzTest {
  private static final ClusterSecret SECRET = ClusterSecret.of(ClusterSecret.generateText());

  /** Feeds {@code input} to a new connection, in pieces of a size that its first byte selects. */
  public static void fuzzerTestOneInput(byte[] input) {
    RecordingSession session = new RecordingSession();
    EmbeddedChannel channel = new EmbeddedChannel();
    ServerHandler handler =
        new ServerHandler(
            SECRET,
            new ReleaseGate(Release.CURRENT),
            handshake -> {
              if (handshake.getClientRole() == Role.NODE) {
                PeerHello.readFrom(handshake.readAttachment());
              } else if (handshake.getClientRole() == Role.WORKER) {
                handshake.getWorkerKeyId();
              }
              return new ServerHandler.Route(channel.eventLoop(), session);
            });
    channel.pipeline().addLast(handler);
    int pieceLength = input.length == 0 ? 1 : 1 + Byte.toUnsignedInt(input[0]);
    for (int offset = 1; offset < input.length && channel.isOpen(); offset += pieceLength) {
      channel.writeInbound(
          Unpooled.wrappedBuffer(input, offset, Math.min(pieceLength, input.length - offset)));
    }
    channel.finishAndReleaseAll();
    assertThat(session.callCount).isZero();
  }

  @Test
  void refusesMutationsOfAValidHelloFollowedByAGuessedProof() {
    byte[] attachment =
        new PeerHello(1, new Address("127.0.0.1", 7070), 0, PeerChannel.CHUNKS).toArray();
    ByteBuffer hello =
        new Handshake.Client(SECRET.getCredential(Role.NODE), ReleaseInfo.CLIENT, attachment)
            .getHello();
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 5_000; round++) {
      byte[] input = new byte[200];
      random.nextBytes(input);
      ByteBuffer.wrap(input)
          .position(1)
          .putInt(hello.remaining())
          .put(hello.duplicate())
          .putInt(32);
      for (int mutation = random.nextInt(4); mutation > 0; mutation--) {
        input[random.nextInt(input.length)] = (byte) random.nextInt();
      }
      fuzzerTestOneInput(input);
    }
  }

  private static final class RecordingSession implements Session {
    int callCount;

    @Override
    public void onAuthenticated(Channel channel) {
      callCount++;
    }

    @Override
    public void onMessage(Channel channel, ByteBuffer message) {
      callCount++;
    }

    @Override
    public void onClosed(Channel channel) {
      callCount++;
    }
  }
}
