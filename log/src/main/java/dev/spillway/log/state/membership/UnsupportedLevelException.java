package dev.spillway.log.state.membership;

import dev.spillway.codec.Release;

/** Stops a node whose release does not support the cluster's feature level. */
public final class UnsupportedLevelException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnsupportedLevelException(Release release, int clusterLevel) {
    super(release.findRefusalReason(clusterLevel).orElseThrow());
  }
}
