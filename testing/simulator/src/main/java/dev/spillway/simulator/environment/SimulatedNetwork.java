package dev.spillway.simulator.environment;

import dev.spillway.transport.Address;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerListener;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.RetransmissionRate;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The links between nodes: delay, loss, duplication, reordering and one-way partitions. */
public final class SimulatedNetwork {
  private static final long RETRANSMISSION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The transport then gives up the connection and opens another. */
  private static final int MAX_RETRANSMISSION_COUNT = 3;

  private final VirtualTime time;
  private final RandomGenerator random;
  private final Map<Integer, Endpoint> endpoints = new TreeMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Map<Integer, Double> packetLossByNodeId = new HashMap<>();
  private NetworkConditions conditions = NetworkConditions.RELIABLE;

  private record Link(int senderId, int receiverId) {}

  private record Subscription(Scheduler scheduler, PeerListener listener) {}

  public SimulatedNetwork(VirtualTime time, RandomGenerator random) {
    this.time = time;
    this.random = random;
  }

  /** Gives {@code process} the identity {@code nodeId} until it exits. */
  public PeerNetwork attachNode(int nodeId, SimulatedProcess process) {
    Endpoint endpoint = new Endpoint(nodeId, process);
    endpoints.put(nodeId, endpoint);
    process.addExitListener(
        isPowerLoss -> {
          endpoints.remove(nodeId, endpoint);
          if (!isPowerLoss) {
            endpoints.keySet().forEach(peerId -> closeConnection(endpoint, peerId));
          }
        });
    return endpoint;
  }

  /** Returns the id that is attached at {@code address}, whose host must be {@code node-ID}. */
  public static int parseNodeId(Address address) {
    return Integer.parseInt(address.host().substring("node-".length()));
  }

  public void setConditions(NetworkConditions conditions) {
    this.conditions = conditions;
  }

  /** Drops everything that {@code senderId} sends to {@code receiverId}, but not the reverse. */
  public void blockLink(int senderId, int receiverId) {
    blockedLinks.add(new Link(senderId, receiverId));
  }

  /** Makes each packet to or from {@code nodeId} need a retransmission with {@code probability}. */
  public void setPacketLoss(int nodeId, double probability) {
    packetLossByNodeId.put(nodeId, probability);
  }

  /** Delays what {@code nodeId} sends on {@code channel} by {@code nanos} more. */
  public void setChannelDelayNanos(int nodeId, PeerChannel channel, long nanos) {
    Objects.requireNonNull(endpoints.get(nodeId)).extraDelayNanos.put(channel, nanos);
  }

  /** As {@link #setChannelDelayNanos}, for input chunks and the answers about them. */
  public void setInputDelayNanos(int nodeId, long nanos) {
    List.of(PeerChannel.CHUNKS, PeerChannel.INPUT_COPIES, PeerChannel.INPUT_RECEIPTS)
        .forEach(channel -> setChannelDelayNanos(nodeId, channel, nanos));
  }

  public void healPartitions() {
    blockedLinks.clear();
  }

  /** Tells {@code observerId} that its connection from {@code nodeId} closed, true or not. */
  public void sendDisconnectHint(int nodeId, int observerId) {
    sendHint(nodeId, observerId, sampleDelayNanos(), listener -> listener.onDisconnect(nodeId));
  }

  /** The close follows what was sent in order, and the refused probe takes one more round trip. */
  private void closeConnection(Endpoint exited, int observerId) {
    int nodeId = exited.nodeId;
    long closeNanos = Math.max(sampleDelayNanos(), exited.getInFlightNanos(observerId));
    sendHint(nodeId, observerId, closeNanos, listener -> listener.onDisconnect(nodeId));
    long refusalNanos = closeNanos + sampleDelayNanos() + sampleDelayNanos();
    sendHint(nodeId, observerId, refusalNanos, listener -> listener.onExit(nodeId));
  }

  private void sendHint(int nodeId, int observerId, long delayNanos, Consumer<PeerListener> hint) {
    time.schedule(
        delayNanos,
        () -> {
          Endpoint observer = endpoints.get(observerId);
          if (observer != null && !isBlocked(nodeId, observerId)) {
            for (Subscription subscription : observer.subscriptions.values()) {
              subscription.scheduler.execute(() -> hint.accept(subscription.listener));
            }
          }
        });
  }

  /** Returns the one-way delay of a segment on a TCP connection. */
  public long sampleDelayNanos(Host sender, Host receiver) {
    return sampleDelayNanos()
        + sender.getExtraDelayNanos(receiver, time.getNowNanos())
        + getStallNanos(sender, receiver);
  }

  private long getStallNanos(Host sender, Host receiver) {
    return sender.equals(receiver)
        ? 0
        : sender.getCpus().getNetworkDelayNanos(time.getNowNanos(), random)
            + receiver.getCpus().getNetworkDelayNanos(time.getNowNanos(), random);
  }

  private long sampleDelayNanos() {
    return conditions.delay().sampleNanos(random);
  }

  /** Copies {@code parts} into one frame, as a socket does. */
  static byte[] concatenate(ByteBuffer... parts) {
    int length = 0;
    for (ByteBuffer part : parts) {
      length += part.remaining();
    }
    byte[] frame = new byte[length];
    int offset = 0;
    for (ByteBuffer part : parts) {
      part.get(part.position(), frame, offset, part.remaining());
      offset += part.remaining();
    }
    return frame;
  }

  private boolean isBlocked(int senderId, int receiverId) {
    return (senderId != receiverId && (isCutOff(senderId) || isCutOff(receiverId)))
        || (!blockedLinks.isEmpty() && blockedLinks.contains(new Link(senderId, receiverId)));
  }

  private boolean isCutOff(int nodeId) {
    Endpoint endpoint = endpoints.get(nodeId);
    return endpoint != null && endpoint.process.getHost().isCutOff(time.getNowNanos());
  }

  /** As in TCP, the first retransmission is fast, and each further one waits twice as long. */
  private long sampleRetransmissionNanos(
      int senderId, int receiverId, @Nullable RetransmissionRate rate) {
    double probability =
        Math.max(
            packetLossByNodeId.getOrDefault(senderId, 0.0),
            packetLossByNodeId.getOrDefault(receiverId, 0.0));
    long delayNanos = 0;
    boolean isLost = sampleEvent(probability);
    if (rate != null) {
      rate.record(1, isLost ? 1 : 0);
    }
    if (isLost) {
      for (int count = 0; count < MAX_RETRANSMISSION_COUNT && sampleEvent(probability); count++) {
        delayNanos += RETRANSMISSION_TIMEOUT_NANOS << count;
      }
    }
    return delayNanos;
  }

  private boolean sampleEvent(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private final class Endpoint implements PeerNetwork {
    private final int nodeId;
    private final SimulatedProcess process;
    private final Map<PeerChannel, Subscription> subscriptions = new EnumMap<>(PeerChannel.class);

    private final Map<PeerChannel, Long> extraDelayNanos = new EnumMap<>(PeerChannel.class);

    private final Set<Integer> knownPeerIds = new HashSet<>();

    /** Per peer and channel, the time of the last delivery that keeps its order. */
    private final Map<Integer, long[]> lastDeliveryNanos = new HashMap<>();

    private final Map<Integer, RetransmissionRate> retransmissionsByPeerId = new HashMap<>();

    Endpoint(int nodeId, SimulatedProcess process) {
      this.nodeId = nodeId;
      this.process = process;
    }

    @Override
    public void setAddress(int peerId, Address address) {
      knownPeerIds.add(peerId);
    }

    @Override
    public void listen(PeerChannel channel, Scheduler scheduler, PeerListener listener) {
      subscriptions.put(channel, new Subscription(scheduler, listener));
    }

    @Override
    public void send(int receiverId, PeerChannel channel, ByteBuffer... parts) {
      if (receiverId == nodeId || knownPeerIds.contains(receiverId)) {
        transmit(receiverId, channel, parts);
      }
    }

    @Override
    public void sendToAddress(Address address, ByteBuffer... parts) {
      transmit(parseNodeId(address), PeerChannel.CONSENSUS, parts);
    }

    private void transmit(int receiverId, PeerChannel channel, ByteBuffer... parts) {
      if (!process.isAlive()) {
        return;
      }
      byte[] frame = concatenate(parts);
      time.addToFingerprint(frame.length * 1024L + receiverId);
      if (receiverId == nodeId) {
        deliver(nodeId, channel, frame);
        return;
      }
      process.getTraffic().addMessage(channel.name(), frame.length);
      long[] lastDeliveries =
          lastDeliveryNanos.computeIfAbsent(receiverId, _ -> new long[PeerChannel.values().length]);
      if (sampleEvent(conditions.lossProbability())) {
        return;
      }
      long nowNanos = time.getNowNanos();
      Host receiverHost = endpoints.getOrDefault(receiverId, this).process.getHost();
      long deliveryNanos =
          Math.max(
              nowNanos
                  + sampleDelayNanos()
                  + process.getHost().getSendDelayNanos()
                  + getStallNanos(process.getHost(), receiverHost)
                  + extraDelayNanos.getOrDefault(channel, 0L)
                  + sampleRetransmissionNanos(
                      nodeId,
                      receiverId,
                      channel == PeerChannel.CONSENSUS ? getRetransmissions(receiverId) : null),
              lastDeliveries[indexOf(channel)]);
      if (sampleEvent(conditions.reorderProbability())) {
        deliveryNanos += random.nextLong(conditions.maxReorderNanos() + 1);
      } else {
        lastDeliveries[indexOf(channel)] = deliveryNanos;
      }
      time.schedule(deliveryNanos - nowNanos, () -> deliver(receiverId, channel, frame));
      if (sampleEvent(conditions.duplicationProbability())) {
        long delayNanos = sampleDelayNanos() + random.nextLong(conditions.maxReorderNanos() + 1);
        time.schedule(delayNanos, () -> deliver(receiverId, channel, frame));
      }
    }

    @Override
    public double getRetransmissionRate(int peerId) {
      return getRetransmissions(peerId).getRate();
    }

    private RetransmissionRate getRetransmissions(int peerId) {
      return retransmissionsByPeerId.computeIfAbsent(peerId, _ -> new RetransmissionRate());
    }

    /** Returns the time until the last ordered consensus message reaches {@code receiverId}. */
    long getInFlightNanos(int receiverId) {
      long[] lastDeliveries = lastDeliveryNanos.get(receiverId);
      return lastDeliveries == null
          ? 0
          : lastDeliveries[indexOf(PeerChannel.CONSENSUS)] - time.getNowNanos();
    }

    private void deliver(int receiverId, PeerChannel channel, byte[] frame) {
      Endpoint receiver = endpoints.get(receiverId);
      Subscription subscription = receiver == null ? null : receiver.subscriptions.get(channel);
      if (receiver != null && subscription != null && !isBlocked(nodeId, receiverId)) {
        if (receiverId != nodeId) {
          receiver.process.getTraffic().addMessage(TrafficCounter.RECEIVED, frame.length);
        }
        subscription.scheduler.execute(
            () -> subscription.listener.onMessage(nodeId, ByteBuffer.wrap(frame)));
      }
    }

    @SuppressWarnings("EnumOrdinal") // Indexes an array in memory only.
    private static int indexOf(PeerChannel channel) {
      return channel.ordinal();
    }
  }
}
