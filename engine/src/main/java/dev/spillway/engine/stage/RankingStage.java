package dev.spillway.engine.stage;

import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.ViewDefinition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * Ranks the output of the {@link CandidateStage} at {@code upstreamIndex}, and commits the rows.
 */
public record RankingStage(ViewDefinition view, int upstreamIndex) implements Stage.Committing {
  @Override
  public String getName() {
    return "ranking";
  }

  @Override
  public Optional<ViewDefinition> findView() {
    return Optional.of(view);
  }

  @Override
  public List<StageInput> listInputs() {
    return List.of(new StageInput.Upstream(upstreamIndex));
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
