package dev.spillway.server.node;

import dev.spillway.codec.Release;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.LevelUpgrade;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.FeatureLevels;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.api.UpgradeService;
import dev.spillway.server.log.LogAccess;
import dev.spillway.transport.RemoteProcess;
import dev.spillway.transport.netty.ReleaseGate;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Serves {@link UpgradeService} from the node's log. The sequencer checks the nodes. The check of
 * launchers and workers only prevents their loss, so this node's connections suffice for it.
 */
record LogUpgradeService(LogAccess access, ReleaseGate gate) implements UpgradeService {
  @Override
  public CompletableFuture<Progress> getProgress() {
    return access.readLatest(
        state -> {
          FeatureLevels levels = state.getFeatureLevels();
          Map<Integer, Release> releasesByNodeId = new TreeMap<>();
          for (Member member : state.getMembership().getMembers()) {
            levels
                .findRelease(member.nodeId())
                .ifPresent(release -> releasesByNodeId.put(member.nodeId(), release));
          }
          int level = levels.getCommittedLevel();
          return new Progress(
              level, releasesByNodeId, gate.listProcesses(), findRefusalReason(state, level + 1));
        });
  }

  @Override
  public CompletableFuture<Optional<String>> commitLevel(int level, Precondition precondition) {
    return access
        .readLatest(state -> findRefusalReason(state, level))
        .thenCompose(
            reason ->
                reason.isPresent()
                    ? CompletableFuture.completedFuture(reason)
                    : submitLevel(level, precondition));
  }

  private CompletableFuture<Optional<String>> submitLevel(int level, Precondition precondition) {
    return access
        .submitConditionally(precondition, _ -> new Command.SetFeatureLevel(level))
        .thenApply(
            isCommitted -> {
              if (!isCommitted) {
                throw new UnavailableException(
                    "feature level " + level + " was not committed: the members have just changed");
              }
              return Optional.empty();
            });
  }

  private Optional<String> findRefusalReason(SequencerState state, int level) {
    return new LevelUpgrade(state)
        .findRefusalReason(level)
        .or(
            () ->
                gate.listProcesses().stream()
                    .flatMap(process -> findRefusalReason(process, level).stream())
                    .findFirst());
  }

  private static Optional<String> findRefusalReason(RemoteProcess process, int level) {
    String name = "a " + process.getRoleName() + " on " + process.host();
    return process.release().findUpgradeRefusalReason(name, level);
  }
}
