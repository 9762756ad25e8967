package dev.spillway.transport;

import dev.spillway.codec.Release;

/** The launchers or the workers of one release on one {@code host} that are connected to a node. */
public record RemoteProcess(Role role, String host, Release release) {}
