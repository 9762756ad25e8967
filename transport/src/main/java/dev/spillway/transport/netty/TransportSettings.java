package dev.spillway.transport.netty;

import dev.spillway.codec.Release;
import dev.spillway.transport.Address;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.transport.security.TlsSettings;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a node on the internal network.
 *
 * @param advertisedAddress where other processes reach this node
 * @param tls null for plain TCP
 */
public record TransportSettings(
    int nodeId,
    Address bindAddress,
    Address advertisedAddress,
    Release release,
    ClusterSecret secret,
    @Nullable TlsSettings tls) {}
