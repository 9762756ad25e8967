package dev.spillway.log.relay;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
   * @param encodedPaths from {@link #encodePaths}. They are as many as the nodes and rarely change,
   *     so the sender encodes them once for all receivers, which decode only a change
   */
  record Beacon(boolean hearsReceiver, ByteBuffer encodedPaths) {
    static Beacon readFrom(WireReader reader) {
      return new Beacon(reader.readBoolean(), reader.readRaw(reader.remaining()));
    }

    void writeTo(WireWriter writer) {
      writer.writeBoolean(hearsReceiver).writeRaw(encodedPaths);
    }
  }

  private static final class Link {
    long silenceMillis = OFFER_MILLIS;
    long unconfirmedMillis;
    boolean wasConfirmed;

    /** The shortest path that the peer offers to each node. */
    Map<Integer, List<Integer>> pathsByNodeId = Map.of();

    ByteBuffer encodedPaths = ByteBuffer.allocate(0);

    boolean isOffered() {
      return wasConfirmed && unconfirmedMillis < OFFER_MILLIS;
    }
  }

  private final int ownId;
  private final Map<Integer, Link> linkByNodeId = new TreeMap<>();

  PathTable(int ownId) {
    this.ownId = ownId;
  }

  static ByteBuffer encodePaths(List<List<Integer>> paths) {
    return new WireWriter().writeList(paths, PathTable::writePath).toBuffer();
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
    if (!beacon.encodedPaths().equals(link.encodedPaths)) {
      List<List<Integer>> paths =
          new WireReader(beacon.encodedPaths().duplicate()).readList(PathTable::readPath);
      link.pathsByNodeId =
          paths.stream()
              .filter(path -> !path.contains(ownId))
              .collect(Collectors.toMap(List::getLast, path -> path, PathTable::selectShorter));
      link.pathsByNodeId.keySet().forEach(this::getLink);
      link.encodedPaths = encodePaths(paths);
    }
    if (beacon.hearsReceiver()) {
      link.unconfirmedMillis = 0;
      link.wasConfirmed = true;
    }
  }

  Set<Integer> listHeardNodeIds() {
    return linkByNodeId.keySet().stream()
        .filter(nodeId -> getLink(nodeId).silenceMillis < OFFER_MILLIS)
        .collect(Collectors.toSet());
  }

  /** Returns a shortest path to each node whose own link has timed out, by that node's id. */
  Map<Integer, List<Integer>> computeIndirectPaths() {
    Map<Integer, List<Integer>> paths = new TreeMap<>();
    linkByNodeId.forEach(
        (nodeId, link) -> {
          if (link.unconfirmedMillis >= LINK_TIMEOUT_MILLIS) {
            findIndirectPath(nodeId).ifPresent(path -> paths.put(nodeId, path));
          }
        });
    return paths;
  }

  private Optional<List<Integer>> findIndirectPath(int nodeId) {
    List<List<Integer>> paths = new ArrayList<>();
    linkByNodeId.forEach(
        (relayId, link) -> {
          List<Integer> rest = link.pathsByNodeId.get(nodeId);
          if (rest != null && link.isOffered()) {
            paths.add(Stream.concat(Stream.of(relayId), rest.stream()).toList());
          }
        });
    return paths.stream().reduce(PathTable::selectShorter);
  }

  private static List<Integer> selectShorter(List<Integer> first, List<Integer> second) {
    return second.size() < first.size() ? second : first;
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
