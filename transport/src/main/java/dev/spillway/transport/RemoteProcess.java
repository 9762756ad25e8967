package dev.spillway.transport;

import dev.spillway.codec.Release;

/** The launchers or the workers of one release on one {@code host} that are connected to a node. */
public record RemoteProcess(boolean isLauncher, String host, Release release) {
  public String getRoleName() {
    return isLauncher ? "launcher" : "worker";
  }
}
