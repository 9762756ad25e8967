package dev.spillway.log.relay;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Derives paths to other nodes from their {@link Beacon}s. A link counts only if it works in both
 * directions. A path lists the nodes after this one, and ends with its destination.
 */
final class PathTable {
  /** A link is offered to other nodes for this long after it was last seen to work. */
  private static final long OFFER_MILLIS = 1_000;

  /** Longer than an offer lasts, so that nobody looks for a path to a node that has failed. */
  private static final long LINK_TIMEOUT_MILLIS = 2_000;

  /**
   * What a node tells each other node several times per {@link #OFFER_MILLIS}.
   *
   * @param hearsReceiver whether the receiver's beacons reach the sender
   */
  record Beacon(boolean hearsReceiver, List<List<Integer>> paths) {
    static Beacon readFrom(WireReader reader) {
      return new Beacon(reader.readBoolean(), reader.readList(PathTable::readPath));
    }

    void writeTo(WireWriter writer) {
      writer.writeBoolean(hearsReceiver).writeList(paths, PathTable::writePath);
    }
  }

  private static final class Link {
    long silenceMillis = OFFER_MILLIS;
    long unconfirmedMillis;
    boolean wasConfirmed;
    List<List<Integer>> paths = List.of();

    boolean isOffered() {
      return wasConfirmed && unconfirmedMillis < OFFER_MILLIS;
    }
  }

  private final int ownId;
  private final Map<Integer, Link> linkByNodeId = new TreeMap<>();

  PathTable(int ownId) {
    this.ownId = ownId;
  }

  static List<Integer> readPath(WireReader reader) {
    return reader.readList(WireReader::readVarInt);
  }

  static void writePath(List<Integer> path, WireWriter writer) {
    writer.writeList(path, (nodeId, target) -> target.writeVarInt(nodeId));
  }

  /** Time is counted by the caller's ticks, so that a pause of this node ends no link. */
  void advanceTime(long millis) {
    for (Link link : linkByNodeId.values()) {
      link.silenceMillis += millis;
      link.unconfirmedMillis += millis;
    }
  }

  void recordBeacon(int senderId, Beacon beacon) {
    Link link = getLink(senderId);
    link.silenceMillis = 0;
    link.paths = beacon.paths().stream().filter(path -> !path.contains(ownId)).toList();
    link.paths.forEach(path -> getLink(path.getLast()));
    if (beacon.hearsReceiver()) {
      link.unconfirmedMillis = 0;
      link.wasConfirmed = true;
    }
  }

  List<Integer> listHeardNodeIds() {
    return linkByNodeId.keySet().stream()
        .filter(nodeId -> getLink(nodeId).silenceMillis < OFFER_MILLIS)
        .toList();
  }

  /** Returns a shortest path to each node whose own link has timed out, by that node's id. */
  Map<Integer, List<Integer>> computeIndirectPaths() {
    Map<Integer, List<Integer>> paths = new TreeMap<>();
    linkByNodeId.forEach(
        (relayId, link) -> {
          for (List<Integer> rest : link.paths) {
            if (link.isOffered()
                && getLink(rest.getLast()).unconfirmedMillis >= LINK_TIMEOUT_MILLIS) {
              List<Integer> path = new ArrayList<>(rest);
              path.addFirst(relayId);
              paths.merge(
                  rest.getLast(), path, (best, other) -> other.size() < best.size() ? other : best);
            }
          }
        });
    return paths;
  }

  List<List<Integer>> listDirectPaths() {
    return linkByNodeId.keySet().stream()
        .filter(nodeId -> getLink(nodeId).isOffered())
        .map(List::of)
        .toList();
  }

  private Link getLink(int nodeId) {
    return linkByNodeId.computeIfAbsent(nodeId, _ -> new Link());
  }
}
