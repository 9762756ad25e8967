package dev.spillway.dataflow.runtime;

import dev.spillway.transport.Scheduler;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The threads for table work. Each table stays on one thread. All outputs finish at the same
 * moment, so a short step with a network hop after it must not queue behind the encoding of a large
 * result.
 *
 * @param combine folds partials and splits them into contributions
 * @param rank merges the overall top-k views, in both stages
 * @param expensive merges the views with expensive calls after the aggregate
 * @param merge merge and encode all other outputs
 */
public record ComputeThreads(
    Scheduler combine, Scheduler rank, Scheduler expensive, List<Scheduler> merge) {
  private static final int MIN_MERGE_THREAD_COUNT = 2;
  private static final int MAX_MERGE_THREAD_COUNT = 8;

  /** {@code threadFactory} starts a thread with a given name. */
  public static ComputeThreads start(int coreCount, Function<String, Scheduler> threadFactory) {
    int mergeCount = Math.clamp(coreCount, MIN_MERGE_THREAD_COUNT, MAX_MERGE_THREAD_COUNT);
    return new ComputeThreads(
        threadFactory.apply("combine"),
        threadFactory.apply("rank"),
        threadFactory.apply("expensive-merge"),
        IntStream.range(0, mergeCount)
            .mapToObj(index -> threadFactory.apply("merge-" + index))
            .toList());
  }
}
