package dev.spillway.engine.stage;

import dev.spillway.engine.plan.ViewDefinition;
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

  public static StageGraph forWindow(ViewDefinition view) {
    Stage deadLetters = new DeadLetterStage(view.id(), true);
    return new StageGraph(
        view.getDistribution().isRanked()
            ? List.of(new CandidateStage(view), new RankingStage(view, 0), deadLetters)
            : List.of(new AggregateStage(view), deadLetters));
  }

  /** Returns whether a window of {@code view} can extend over the end of a pane. */
  public static boolean hasPanes(ViewDefinition view) {
    return PANE_MILLIS % view.windowMillis() != 0;
  }

  public static StageGraph forPane(ViewDefinition view) {
    return new StageGraph(List.of(new PaneStage(view), new DeadLetterStage(view.id(), true)));
  }

  public static StageGraph forDeadLetters(int tableId) {
    return new StageGraph(List.of(new DeadLetterStage(tableId, false)));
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
