package dev.spillway.engine.stage;

import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.ViewDefinition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Merges the groups of a window, and forwards the best groups of each key group. */
final class CandidateStage extends ViewStage implements Stage.Forwarding {
  CandidateStage(ViewDefinition view, StageInput... inputs) {
    super("candidates", view, inputs);
  }

  @Override
  public Spread getSpread() {
    return Spread.BY_KEY;
  }

  @Override
  public Cost getCost() {
    return view.getDistribution() == Distribution.TOP_K ? Cost.FEW_GROUPS : Cost.SELECTED_GROUPS;
  }

  @Override
  public boolean isOnCriticalPath() {
    return true;
  }

  @Override
  public List<Lookup> listLookups() {
    return Lookup.collect(view.listSelectionExpressions());
  }

  @Override
  public List<ByteBuffer> forward(
      WindowMerger table, long startMillis, long endMillis, KeyGroups consumerGroups) {
    return table.selectCandidates(startMillis, endMillis, consumerGroups);
  }

  @Override
  public void forwardRuns(
      WindowMerger table,
      long startMillis,
      long endMillis,
      KeyGroups consumerGroups,
      ObjIntConsumer<ByteBuffer> blocks) {
    table.drainCandidates(startMillis, endMillis, consumerGroups, blocks);
  }
}
