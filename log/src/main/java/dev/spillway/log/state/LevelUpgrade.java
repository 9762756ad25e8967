package dev.spillway.log.state;

import dev.spillway.codec.Release;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.FeatureLevels;
import java.util.Optional;

/** Decides whether a cluster may commit a feature level. See journal/feature-levels.md. */
public record LevelUpgrade(SequencerState state) {
  /** Returns nothing if {@code level} is committed or may be. */
  public Optional<String> findRefusalReason(int level) {
    int committedLevel = state.getFeatureLevels().getCommittedLevel();
    if (level == committedLevel) {
      return Optional.empty();
    }
    if (level != committedLevel + 1) {
      return Optional.of(
          "the cluster is at feature level %d, so the only level that can follow is %d"
              .formatted(committedLevel, committedLevel + 1));
    }
    return state.getMembership().getMembers().stream()
        .flatMap(member -> findRefusalReason(member, level).stream())
        .findFirst()
        .or(() -> findEarlierInput(committedLevel));
  }

  /** Returns whether {@code level} is the committed one afterwards. */
  boolean commitLevel(int level) {
    boolean isAllowed = findRefusalReason(level).isEmpty();
    if (isAllowed) {
      state.getFeatureLevels().raiseLevel(level);
    }
    return isAllowed;
  }

  /** A node that is down may be on its way back to an older release than it has registered. */
  private Optional<String> findRefusalReason(Member member, int level) {
    FeatureLevels levels = state.getFeatureLevels();
    Release release = levels.findRelease(member.nodeId()).orElse(null);
    if (release == null || !member.isResponsive()) {
      return Optional.of(
          "node %d is down; start it with the new release, or drain it".formatted(member.nodeId()));
    }
    return release.findUpgradeRefusalReason("node " + member.nodeId(), level);
  }

  /** A release keeps the rules of one level below its lowest, so no slice may lag by two. */
  private Optional<String> findEarlierInput(int committedLevel) {
    return state.getWindows().getSlices().stream()
        .filter(slice -> slice.getFeatureLevel() < committedLevel)
        .findFirst()
        .map(
            slice ->
                "table %s still has input of feature level %d; try again when its windows are published"
                    .formatted(slice.plan().table().name(), slice.getFeatureLevel()));
  }
}
