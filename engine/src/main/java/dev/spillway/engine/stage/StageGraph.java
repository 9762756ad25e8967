package dev.spillway.engine.stage;

import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.RowView;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import java.util.ArrayList;
import java.util.List;

/**
 * The stages of one kind of interval. A stage's index identifies it in messages, and stored results
 * are numbered in this order, so the graph of a given plan must never change.
 *
 * @param stages each after those that it reads, and last the {@link DeadLetterStage}
 */
public record StageGraph(List<Stage> stages) {
  /** A window commits its state at each multiple of this time before its end. */
  public static final long PANE_MILLIS = 1000;

  /** With running state, this is the graph of one step. */
  public static StageGraph forWindow(ViewDefinition view) {
    if (RowView.isRowView(view)) {
      return forGroups(new ChangeStage("changes", view, new StageInput.Units(), true), view);
    }
    if (view.isRowStream()) {
      return new StageGraph(
          List.of(new RowStreamStage(view), new DeadLetterStage(view.id(), true)));
    }
    if (Collector.isCollector(view)) {
      return forGroups(new CollectorStage("collector", view, new StageInput.Units(), 0), view);
    }
    if (view.window().isByEventTime() && !view.window().hasRunningState()) {
      return forRows(view, new StageInput.Collected());
    }
    return view.window().hasRunningState()
        ? forRows(view.withFinishedAggregates(), new StageInput.State())
        : forRows(view, new StageInput.Units(), new StageInput.Panes());
  }

  private static StageGraph forRows(ViewDefinition view, StageInput... inputs) {
    Stage deadLetters = new DeadLetterStage(view.id(), true);
    return new StageGraph(
        view.getDistribution().isRanked()
            ? List.of(new CandidateStage(view, inputs), new RankingStage(view, 0), deadLetters)
            : List.of(new AggregateStage(view, inputs), deadLetters));
  }

  /** Returns whether a window of {@code view} can extend over the end of a pane. */
  public static boolean hasPanes(ViewDefinition view) {
    Window window = view.window();
    return !window.isByEventTime()
        && !window.isInherited()
        && PANE_MILLIS % window.stepMillis() != 0;
  }

  public static StageGraph forPane(ViewDefinition view) {
    StageInput input =
        view.window().isByEventTime() ? new StageInput.Collected() : new StageInput.Units();
    return forGroups(new PaneStage("pane", view, input), view);
  }

  /** Returns the length of the longest pane. With event time, a pane is a whole step. */
  public static long getPaneMillis(Window window) {
    return window.isByEventTime()
        ? window.stepMillis()
        : Math.min(window.stepMillis(), PANE_MILLIS);
  }

  /** The compaction drops the steps before {@code minStepMillis}. */
  public static StageGraph forCollectorCompaction(ViewDefinition collector, long minStepMillis) {
    return forGroups(
        new CollectorStage("compaction", collector, new StageInput.Segments(), minStepMillis),
        collector);
  }

  public static StageGraph forCompaction(ViewDefinition view) {
    return forGroups(new PaneStage("compaction", view, new StageInput.Segments()), view);
  }

  /** With {@code hasEarlierChanges}, the inputs do not begin with the table's first segment. */
  public static StageGraph forTableCompaction(ViewDefinition rowView, boolean hasEarlierChanges) {
    String name = hasEarlierChanges ? "compaction" : "full compaction";
    return forGroups(
        new ChangeStage(name, rowView, new StageInput.Segments(), hasEarlierChanges), rowView);
  }

  private static StageGraph forGroups(PaneStage stage, ViewDefinition view) {
    return new StageGraph(List.of(stage, new DeadLetterStage(view.id(), true)));
  }

  /** Returns the stages that the groups of {@code view} pass on their way to its rows. */
  public static List<String> listStageNames(ViewDefinition view) {
    boolean hasPanes = hasPanes(view) || view.window().hasRunningState();
    List<Stage> stages = new ArrayList<>();
    if (view.window().isByEventTime()) {
      stages.addAll(forWindow(Collector.createFirst(view)).stages);
    }
    stages.addAll(hasPanes ? forPane(view).stages : List.of());
    stages.addAll(forWindow(view).stages);
    return stages.stream()
        .filter(stage -> stage.findView().isPresent())
        .map(Stage::getName)
        .toList();
  }

  public static StageGraph forDeadLetters(int tableId) {
    return new StageGraph(List.of(new DeadLetterStage(tableId, false)));
  }

  /** Returns whether the interval has input of its own, without which it has no dead letters. */
  public boolean readsUnits() {
    return stages.getFirst().listInputs().contains(new StageInput.Units());
  }

  /** Returns the index of the stage that reads the forwarding stage at {@code stageIndex}. */
  public int getConsumerIndex(int stageIndex) {
    StageInput input = new StageInput.Upstream(stageIndex);
    for (int index = stageIndex + 1; index < stages.size(); index++) {
      if (stages.get(index).listInputs().contains(input)) {
        return index;
      }
    }
    throw new IllegalArgumentException("no stage reads stageIndex " + stageIndex);
  }
}
