package dev.spillway.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Address;
import dev.spillway.transport.Clock;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerListener;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 is the leader. A link is written as "sender>receiver". */
class RelayTest implements Clock {
  private final List<Relay> relays =
      IntStream.range(0, 3).mapToObj(id -> new Relay(new Network(id), this, () -> 0)).toList();
  private final Set<String> blockedLinks = new HashSet<>();
  private final List<String> usedLinks = new ArrayList<>();
  private final List<String> deliveries = new ArrayList<>();
  private long nowNanos;

  @Test
  void aSlowPeerThatAnswersProbesIsReachedDirectly() {
    probeUntilTimeout(1, 2);

    assertThat(sendMessage(1, 2)).containsExactly("1>2");
  }

  @Test
  void aOneWayPartitionIsBypassedUntilItHeals() {
    blockedLinks.add("2>1");
    probeUntilTimeout(1, 2);

    assertThat(sendMessage(1, 2)).containsExactly("1>0", "0>2");
    assertThat(sendMessage(2, 1)).containsExactly("2>0", "0>1");

    blockedLinks.clear();
    relays.forEach(relay -> relay.sendProbes(_ -> true));
    assertThat(sendMessage(2, 1)).containsExactly("2>1");
    assertThat(sendMessage(1, 2)).containsExactly("1>2");
  }

  private void probeUntilTimeout(int senderId, int receiverId) {
    relays.get(senderId).suspectLink(receiverId);
    relays.get(senderId).sendProbes(_ -> true);
    nowNanos += 1_000_000_000;
  }

  /** Checks the delivery, and returns the links that it took. */
  private List<String> sendMessage(int senderId, int receiverId) {
    usedLinks.clear();
    deliveries.clear();
    relays.get(senderId).send(receiverId, ByteBuffer.wrap(new byte[] {42}));
    assertThat(deliveries).containsExactly(senderId + ">" + receiverId + ": 42");
    return usedLinks;
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  private final class Network implements PeerNetwork {
    private final int localId;

    Network(int localId) {
      this.localId = localId;
    }

    @Override
    public void send(int nodeId, PeerChannel channel, ByteBuffer... parts) {
      String link = localId + ">" + nodeId;
      if (!blockedLinks.contains(link)) {
        usedLinks.add(link);
        WireWriter message = new WireWriter();
        List.of(parts).forEach(message::writeRaw);
        PeerListener listener =
            (originId, body) -> deliveries.add(originId + ">" + nodeId + ": " + body.get());
        relays.get(nodeId).receive(localId, message.toBuffer(), listener);
      }
    }

    @Override
    public void setAddress(int nodeId, Address address) {}

    @Override
    public void listen(PeerChannel channel, Scheduler scheduler, PeerListener listener) {}
  }
}
