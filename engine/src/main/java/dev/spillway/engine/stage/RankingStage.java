package dev.spillway.engine.stage;

import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.ViewDefinition;
import java.nio.ByteBuffer;

/**
 * Ranks the output of the {@link CandidateStage} at {@code upstreamIndex}, and commits the rows.
 */
final class RankingStage extends ViewStage implements Stage.Committing {
  RankingStage(ViewDefinition view, int upstreamIndex) {
    super("ranking", view, new StageInput.Upstream(upstreamIndex));
  }

  /** The keys of its groups are those of the top-k's PARTITION BY. */
  @Override
  public Spread getSpread() {
    return view.getDistribution() == Distribution.TOP_K ? Spread.SINGLE : Spread.BY_KEY;
  }

  @Override
  public Cost getCost() {
    return getSpread() == Spread.SINGLE ? Cost.FEW_GROUPS : Cost.SELECTED_GROUPS;
  }

  @Override
  public boolean isOnCriticalPath() {
    return true;
  }

  @Override
  public void addRows(WindowMerger table, ByteBuffer rows) {
    table.addCandidates(rows);
  }
}
