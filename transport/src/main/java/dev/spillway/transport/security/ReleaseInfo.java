package dev.spillway.transport.security;

import dev.spillway.codec.Release;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Role;
import java.util.Optional;

/**
 * What each side of a {@link Handshake} states about its release.
 *
 * @param clusterLevel the latest feature level of which the process knows that it is committed, or
 *     {@link #UNKNOWN_LEVEL}
 */
public record ReleaseInfo(Release release, int clusterLevel) {
  public static final int UNKNOWN_LEVEL = 0;

  /** That of a launcher or a worker. */
  public static final ReleaseInfo CLIENT = new ReleaseInfo(Release.CURRENT, UNKNOWN_LEVEL);

  /**
   * Returns why this node refuses {@code client}. A level never falls, so a release below either
   * side's level is certainly too old. This node's level may be outdated, however, and it can catch
   * up only through other nodes, so only the sequencer refuses a node for being too new.
   */
  public Optional<String> findRefusalReason(Role clientRole, ReleaseInfo client) {
    int knownLevel = Math.max(clusterLevel, client.clusterLevel);
    Release older = client.release.maxLevel() < release.maxLevel() ? client.release : release;
    if (knownLevel > older.maxLevel()) {
      return older.findRefusalReason(knownLevel);
    }
    if (Math.max(release.minLevel(), client.release.minLevel()) > older.maxLevel()) {
      return Optional.of(
          "release %s supports %s, but release %s supports %s; upgrade through a release that supports both"
              .formatted(
                  release.version(),
                  release.describeLevels(),
                  client.release.version(),
                  client.release.describeLevels()));
    }
    return clientRole == Role.NODE
        ? Optional.empty()
        : client.release.findRefusalReason(Math.max(clusterLevel, release.minLevel()));
  }

  static ReleaseInfo readFrom(WireReader reader) {
    return new ReleaseInfo(Release.readFrom(reader), reader.readVarInt());
  }

  void writeTo(WireWriter writer) {
    release.writeTo(writer);
    writer.writeVarInt(clusterLevel);
  }
}
