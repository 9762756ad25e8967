package dev.spillway.dataflow.runtime;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.transport.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The threads for table work. Each table stays on one thread. All outputs finish at the same
 * moment, so a short step with a network hop after it must not queue behind the encoding of a large
 * result.
 *
 * @param combine folds partials and splits them into contributions
 * @param rank merges the overall top-k views, in both stages
 * @param expensive merge the views with expensive calls after the aggregate
 * @param spill merges and sorts the runs of spilled tables
 * @param merge merge and encode all other outputs
 * @param state keep running state up to date, and finish its steps
 * @param background load running state, and compact its segments
 * @param mirror starts the thread that projects the rows of joined tables
 */
public record ComputeThreads(
    Scheduler combine,
    Scheduler rank,
    ViewThreads expensive,
    Scheduler spill,
    List<Scheduler> merge,
    List<Scheduler> state,
    List<Scheduler> background,
    Supplier<Scheduler> mirror) {
  private static final int MIN_MERGE_THREAD_COUNT = 2;
  private static final int MAX_MERGE_THREAD_COUNT = 8;

  /** {@code threadFactory} starts a thread with a given name, which should end while it is idle. */
  public static ComputeThreads start(int coreCount, Function<String, Scheduler> threadFactory) {
    int mergeCount = Math.clamp(coreCount, MIN_MERGE_THREAD_COUNT, MAX_MERGE_THREAD_COUNT);
    return new ComputeThreads(
        threadFactory.apply("combine"),
        threadFactory.apply("rank"),
        new ViewThreads(threadFactory),
        threadFactory.apply("spill"),
        startPool("merge-", mergeCount, threadFactory),
        startPool("state-", mergeCount, threadFactory),
        startPool("background-", mergeCount, threadFactory),
        () -> threadFactory.apply("mirror-feed"));
  }

  private static List<Scheduler> startPool(
      String namePrefix, int count, Function<String, Scheduler> threadFactory) {
    return IntStream.range(0, count)
        .mapToObj(index -> threadFactory.apply(namePrefix + index))
        .toList();
  }

  /**
   * Returns the threads that may share the encoding of a result on {@code mergeThread}. Sharing
   * costs a fifth more CPU time, so a node with one or two cores has none.
   */
  public List<Scheduler> listHelperThreads(Scheduler mergeThread) {
    return merge.size() <= MIN_MERGE_THREAD_COUNT
        ? List.of()
        : merge.stream().filter(thread -> !thread.equals(mergeThread)).toList();
  }

  /** One thread for each view, so that a slow one delays no other. Main loop only. */
  public static final class ViewThreads {
    private final Function<String, Scheduler> threadFactory;
    private final Map<OutputId, Scheduler> threadsByOutputId = new HashMap<>();

    private ViewThreads(Function<String, Scheduler> threadFactory) {
      this.threadFactory = threadFactory;
    }

    public Scheduler getThread(OutputId outputId) {
      return threadsByOutputId.computeIfAbsent(
          outputId, _ -> threadFactory.apply("expensive-merge-" + outputId.definitionId()));
    }

    public void removeThreads(Predicate<OutputId> isDropped) {
      threadsByOutputId.keySet().removeIf(isDropped);
    }
  }
}
