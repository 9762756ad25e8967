package dev.spillway.simulator.checker;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.FeatureLevels;
import dev.spillway.log.state.window.Slice;

/**
 * The feature level never falls, every live node supports it, and each copy of a task has the level
 * of its slice.
 */
public final class PinnedLevels implements Checker {
  private static final String NAME = "PinnedLevels";

  private int committedLevel;

  /** Returns the highest level that any node has applied. */
  public int getCommittedLevel() {
    return committedLevel;
  }

  @Override
  public void onNewState(SequencerState state) {
    FeatureLevels levels = state.getFeatureLevels();
    if (levels.getCommittedLevel() < committedLevel) {
      throw new InvariantViolation(
          NAME, "the level fell from %d to %d", committedLevel, levels.getCommittedLevel());
    }
    committedLevel = levels.getCommittedLevel();
    for (Member member : state.getMembership().getLiveMembers()) {
      if (!levels.findRelease(member.nodeId()).orElseThrow().supportsLevel(committedLevel)) {
        throw new InvariantViolation(
            NAME, "node %d is live without level %d", member.nodeId(), committedLevel);
      }
    }
  }

  @Override
  public void onTaskSent(TablePlan plan, BatchRange firstRange, SequencerState state) {
    for (Slice slice : state.getWindows().getSlices()) {
      if (slice.tableId() == plan.table().id()
          && slice.startMillis() <= firstRange.arrivalMillis()
          && firstRange.arrivalMillis() < slice.endMillis()
          && slice.getFeatureLevel() != plan.featureLevel()) {
        throw new InvariantViolation(
            NAME,
            "a task has level %d, but its slice at %d has level %d",
            plan.featureLevel(),
            slice.startMillis(),
            slice.getFeatureLevel());
      }
    }
  }
}
