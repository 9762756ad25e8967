package dev.spillway.engine.stage;

import dev.spillway.engine.ResultEncoder;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.spill.BlockStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;

/**
 * One round of merges of a window or pane. There is one merge for each of the stage's groups.
 *
 * <p>The invariant: a merge's output is a pure function of its inputs, and those are fixed by
 * committed chunks once the interval has closed. So any node may run any merge, any number of
 * times, and the first result that commits is the only one that counts.
 *
 * <p>An overall top-k, for example, has a {@link CandidateStage} with one merge for each key group,
 * whose outputs go to the single merge of a {@link RankingStage}. Only that one commits.
 */
public sealed interface Stage {
  /** How the work of a stage is divided into groups. */
  enum Spread {
    /** One group has all keys. */
    SINGLE,
    /** Each of the interval's {@link KeyGroups} has its own keys, from all input. */
    BY_KEY,
    /** Each group has the input that some of the nodes have ingested. Its rows have no key. */
    BY_ORIGIN;

    static Spread forGroupKeys(ViewDefinition view) {
      return view.groupKeys().isEmpty() ? SINGLE : BY_KEY;
    }
  }

  /** What the end of a merge costs. It selects the thread that the merge runs on. */
  enum Cost {
    /** It encodes all groups of its table. */
    ALL_GROUPS,
    /** It encodes a selection of them, so that a small table can be finished on the main loop. */
    SELECTED_GROUPS,
    /** As {@link #SELECTED_GROUPS}, and the selection is too short to wait behind other merges. */
    FEW_GROUPS
  }

  /** A stage whose output is stored in the log. */
  non-sealed interface Committing extends Stage {
    /** Ends the merge of the interval from {@code startMillis} to {@code endMillis}. */
    default ResultEncoder finish(
        WindowMerger table, long startMillis, long endMillis, Partitioning partitioning) {
      return table.finish(startMillis, endMillis, partitioning);
    }

    /** Comes before {@link #finish} if {@code table} has spilled. It may write further runs. */
    default void sortRuns(WindowMerger table, long startMillis, long endMillis, BlockStore store) {
      table.rankRuns(startMillis, endMillis, store);
    }

    /** Returns whether the interval can be complete without a result whose input has no rows. */
    default boolean isEmptyResultOptional() {
      return false;
    }
  }

  /**
   * A stage whose output goes straight to the stage that lists it as {@link StageInput.Upstream}.
   * It costs no commit. If it is lost, it is computed again.
   */
  non-sealed interface Forwarding extends Stage {
    /** Ends the merge, and returns one contribution for each of {@code consumerGroups}. */
    List<ByteBuffer> forward(
        WindowMerger table, long startMillis, long endMillis, KeyGroups consumerGroups);

    /**
     * Comes before {@link #forward} if {@code table} has spilled. Passes the output of the spilled
     * state to {@code blocks}, as further rows of the contribution to a consumer group.
     */
    void forwardRuns(
        WindowMerger table,
        long startMillis,
        long endMillis,
        KeyGroups consumerGroups,
        ObjIntConsumer<ByteBuffer> blocks);
  }

  /** Returns the name that plans and logs show. */
  String getName();

  /** Returns the section of the partials that this stage's table holds. */
  default OutputId getStateId() {
    return findView().orElseThrow().getOutputId();
  }

  /** Returns the view whose groups this stage's table holds. Dead letters have none. */
  Optional<ViewDefinition> findView();

  List<StageInput> listInputs();

  Spread getSpread();

  Cost getCost();

  /** Returns whether the subscribers of a view usually wait for this stage. */
  boolean isOnCriticalPath();

  /** Returns the expressions that the end of a merge evaluates. */
  default List<Expression> listFinalExpressions() {
    return findView().map(ViewDefinition::listGroupExpressions).orElse(List.of());
  }

  /** Returns the joins whose rows the end of a merge needs, in the order of their dependencies. */
  default List<Lookup> listLookups() {
    return Lookup.collect(listFinalExpressions());
  }

  default WindowMerger createTable() {
    return new WindowMerger(getStateId().encode(), findView());
  }

  /** Merges a contribution, or a chunk of a pane, into {@code table}. */
  default void addRows(WindowMerger table, ByteBuffer rows) {
    table.add(rows);
  }
}
