package dev.spillway.log.state.window;

import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.stage.Stage;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.membership.OwnedStage;
import dev.spillway.log.state.membership.StatePlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** One {@link Stage} of one {@link PendingInterval}: its groups, and what each must cover. */
public final class PendingStage implements OwnedStage {
  private final PendingInterval interval;
  private final StageGraph graph;
  private final int index;
  private final int firstResultGroup;

  private PendingStage(
      PendingInterval interval, StageGraph graph, int index, int firstResultGroup) {
    this.interval = interval;
    this.graph = graph;
    this.index = index;
    this.firstResultGroup = firstResultGroup;
  }

  static List<PendingStage> createAll(PendingInterval interval, StageGraph graph) {
    List<PendingStage> stages = new ArrayList<>();
    int resultGroupCount = 0;
    for (Stage stage : graph.stages()) {
      stages.add(new PendingStage(interval, graph, stages.size(), resultGroupCount));
      resultGroupCount +=
          stage instanceof Stage.Committing ? stages.getLast().getKeyGroups().count() : 0;
    }
    return List.copyOf(stages);
  }

  public PendingInterval getInterval() {
    return interval;
  }

  @Override
  public int getDefinitionId() {
    return interval.outputId().definitionId();
  }

  @Override
  public int getIndex() {
    return index;
  }

  @Override
  public Stage getDefinition() {
    return graph.stages().get(index);
  }

  /** Returns the stage that reads this one, which must be {@link Stage.Forwarding}. */
  public PendingStage getConsumer() {
    return interval.getStages().get(graph.getConsumerIndex(index));
  }

  /** Returns the holders of the running state that its merges read or add to, if they do. */
  @Override
  public Optional<StatePlacement> findPlacement() {
    return index == 0 ? interval.findPlacement() : Optional.empty();
  }

  /** Returns how a table is split into this stage's contributions. */
  public KeyGroups getKeyGroups() {
    return getDefinition().getSpread() == Stage.Spread.BY_KEY
        ? interval.getKeyGroups()
        : KeyGroups.SINGLE;
  }

  /** For {@link Stage.Spread#BY_ORIGIN}, it is final only when the interval has closed. */
  public int getGroupCount() {
    return isByOrigin()
        ? Math.min(interval.getKeyGroups().count(), interval.getOrigins().getCount())
        : getKeyGroups().count();
  }

  /**
   * Returns the group that takes the first of a unit's {@link #getKeyGroups}. The other parts go to
   * the groups after it. It is final once the first slice of {@code incarnation} has closed.
   */
  public int getFirstGroup(int incarnation) {
    return isByOrigin() ? getOriginGroup(interval.getOrigins(), incarnation) : 0;
  }

  /** Selects the units whose records {@code group} covers. */
  public Predicate<SliceInput> getUnitFilter(int group) {
    if (!isByOrigin()) {
      return _ -> true;
    }
    Origins origins = interval.getOrigins();
    return unit -> getOriginGroup(origins, unit.incarnation()) == group;
  }

  /** Returns the number of input records that the output of {@code group} must cover. */
  public long getRecordCount(int group) {
    if (!isByOrigin()) {
      return interval.getRecordCount();
    }
    Origins origins = interval.getOrigins();
    long recordCount = 0;
    for (int origin = group;
        origin < origins.getCount();
        origin += interval.getKeyGroups().count()) {
      for (Slice slice : interval.getSlices()) {
        recordCount +=
            slice
                .findUnit(origins.getIncarnation(origin))
                .map(SliceInput::getRecordCount)
                .orElse(0L);
      }
    }
    return recordCount;
  }

  /** Returns the number under which {@code group} of a {@link Stage.Committing} stage commits. */
  @Override
  public int getResultGroup(int group) {
    return firstResultGroup + group;
  }

  /** Returns whether a result that has not committed depends on the output of {@code group}. */
  public boolean isPending(int group) {
    if (getDefinition() instanceof Stage.Committing) {
      return !interval.isComplete() && !interval.hasResult(getResultGroup(group));
    }
    return getConsumer().hasPendingGroup();
  }

  /** Returns whether its results are the rows of an inner view, which another view reads. */
  public boolean hasInnerRows() {
    return interval instanceof ViewWindow window && window.isInner() && !isByOrigin();
  }

  private boolean hasPendingGroup() {
    if (getDefinition() instanceof Stage.Forwarding) {
      return getConsumer().hasPendingGroup();
    }
    for (int group = getGroupCount() - 1; group >= 0; group--) {
      if (isPending(group)) {
        return true;
      }
    }
    return false;
  }

  private boolean isByOrigin() {
    return getDefinition().getSpread() == Stage.Spread.BY_ORIGIN;
  }

  private int getOriginGroup(Origins origins, int incarnation) {
    return origins.getIndex(incarnation) % interval.getKeyGroups().count();
  }
}
