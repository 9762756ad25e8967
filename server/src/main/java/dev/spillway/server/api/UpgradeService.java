package dev.spillway.server.api;

import dev.spillway.codec.Release;
import dev.spillway.transport.RemoteProcess;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The releases of a cluster's processes, and the commit that ends a rolling upgrade. */
public interface UpgradeService {
  /**
   * The state of an upgrade.
   *
   * @param releasesByNodeId of the members that have registered
   * @param processes the launchers and workers that are connected to this node
   * @param refusalReason why the level after {@code featureLevel} cannot be committed
   */
  record Progress(
      int featureLevel,
      Map<Integer, Release> releasesByNodeId,
      List<RemoteProcess> processes,
      Optional<String> refusalReason) {
    /** Returns the level after the committed one, if any process supports it. */
    public Optional<Integer> findNextLevel() {
      return Stream.concat(
              releasesByNodeId.values().stream(), processes.stream().map(RemoteProcess::release))
          .filter(release -> release.maxLevel() > featureLevel)
          .findAny()
          .map(_ -> featureLevel + 1);
    }
  }

  /** Includes everything that was committed before the call. */
  CompletableFuture<Progress> getProgress();

  /** Completes with the reason for a refusal, or with nothing once {@code level} is committed. */
  CompletableFuture<Optional<String>> commitLevel(int level, Precondition precondition);
}
