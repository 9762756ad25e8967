package dev.spillway.dataflow;

import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.List;

/** A view, or a table's dead letters, as the merge sees it. */
record Output(int id, String name, long windowMillis, Distribution distribution) {
  private static final long DEAD_LETTER_WINDOW_MILLIS = 1000;

  static List<Output> listAll(TablePlan plan) {
    List<Output> outputs = new ArrayList<>();
    for (ViewDefinition view : plan.views()) {
      outputs.add(new Output(view.id(), view.name(), view.windowMillis(), view.getDistribution()));
    }
    String name = "dead letters of " + plan.table().name();
    outputs.add(
        new Output(-plan.table().id(), name, DEAD_LETTER_WINDOW_MILLIS, Distribution.SINGLE));
    return outputs;
  }

  static Output get(TablePlan plan, int outputId) {
    return listAll(plan).stream().filter(output -> output.id == outputId).findAny().orElseThrow();
  }

  boolean isDeadLetters() {
    return id < 0;
  }

  /** Returns the merge that takes the rows of {@code group} from cover units. */
  MergeTarget getTarget(long windowStartMillis, int group) {
    MergeTarget.Kind kind =
        distribution.isRanked() ? MergeTarget.Kind.CANDIDATES : MergeTarget.Kind.DIRECT;
    return new MergeTarget(id, windowStartMillis, kind, group);
  }

  /** Returns the number of contributions of one cover unit. */
  int getKeyGroupCount(int clusterKeyGroupCount) {
    return distribution == Distribution.SINGLE ? 1 : clusterKeyGroupCount;
  }

  long getWindowStartMillis(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis, windowMillis);
  }
}
