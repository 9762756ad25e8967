package dev.spillway.dataflow;

import dev.spillway.dataflow.Source.Candidates;
import dev.spillway.dataflow.Source.UnitPart;
import dev.spillway.log.state.CoverUnit;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.PendingWindow;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says what work remains and which node does it. All nodes get the same answers from the same
 * state. When a node fails, only its own key groups move.
 */
record Assignment(SequencerState state) {
  /** The shortest slice of a 1-second window. */
  private static final int SLICE_INDEX_MILLIS = 200;

  /** Keeps the owner index of a lane within an int. */
  private static final int SLICE_INDEX_COUNT = 3600;

  int getKeyGroupCount() {
    return state.getSettings().keyGroupCount();
  }

  /** Returns the window of {@code target}, unless the result that it feeds has committed. */
  @Nullable PendingWindow findPendingWindow(MergeTarget target) {
    return state
        .getWindows()
        .findPendingWindow(target.outputId(), target.windowStartMillis())
        .filter(
            window ->
                target.endsInResult() ? !window.hasResult(target.group()) : !window.hasAllResults())
        .orElse(null);
  }

  boolean isPending(MergeTarget target) {
    return findPendingWindow(target) != null;
  }

  Member getOwner(MergeTarget target) {
    int ownerIndex =
        state
            .getSettings()
            .getMergeOwnerIndex(target.outputId(), target.group(), target.isRanking());
    return state.getMembership().getOwner(ownerIndex);
  }

  /** Returns the node that computes {@code source}, which must come from {@link #listParts}. */
  Member getProducer(MergeTarget target, Source source) {
    return switch (source) {
      case UnitPart part -> getProducer(part);
      case Candidates candidates ->
          getOwner(target.withGroup(MergeTarget.Kind.CANDIDATES, candidates.keyGroup()));
    };
  }

  Member getProducer(UnitPart part) {
    if (part.isWhole()) {
      return state.getMembership().findByIncarnation(part.incarnation()).orElseThrow();
    }
    // Consecutive slices use different nodes where the cluster has more nodes than lanes.
    int sliceIndex = Math.floorMod(part.sliceStartMillis() / SLICE_INDEX_MILLIS, SLICE_INDEX_COUNT);
    return state.getMembership().getOwner(sliceIndex * CoverUnit.LANE_COUNT + part.lane());
  }

  /** Returns the live node after {@code nodeId}, cyclically. */
  int getBackupNodeId(int nodeId) {
    List<Member> members = state.getMembership().getLiveMembers();
    return members.stream()
        .filter(member -> member.nodeId() > nodeId)
        .findFirst()
        .orElse(members.getFirst())
        .nodeId();
  }

  /** Returns the whole unit while its incarnation is live, and its non-empty lanes afterwards. */
  List<UnitPart> listParts(Slice slice, CoverUnit unit) {
    UnitPart whole = UnitPart.forWholeUnit(slice, unit);
    if (state.getMembership().findByIncarnation(unit.incarnation()).isPresent()) {
      return List.of(whole);
    }
    List<UnitPart> lanes = new ArrayList<>();
    for (int lane = 0; lane < CoverUnit.LANE_COUNT; lane++) {
      if (unit.getRecordCount(lane) > 0) {
        lanes.add(whole.withLane(lane));
      }
    }
    return lanes;
  }

  /** Returns the outputs whose window still waits for the input of {@code slice}. */
  List<Output> listPendingOutputs(Slice slice) {
    List<Output> outputs = Output.listAll(slice.plan());
    outputs.removeIf(
        output -> {
          long startMillis = output.getWindowStartMillis(slice.startMillis());
          return state.getWindows().findPendingWindow(output.id(), startMillis).isEmpty();
        });
    return outputs;
  }

  static long getRecordCount(CoverUnit unit, UnitPart part) {
    return part.isWhole() ? unit.getRecordCount() : unit.getRecordCount(part.lane());
  }
}
