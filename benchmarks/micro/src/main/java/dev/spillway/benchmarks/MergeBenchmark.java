package dev.spillway.benchmarks;

import dev.spillway.engine.Combiner;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/** The stages on a node, for one window. The secondary result is the time per input row. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 20, time = 50, timeUnit = TimeUnit.MILLISECONDS)
@Fork(3)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup.
public class MergeBenchmark {
  private static final int KEY_GROUP_COUNT = 16;
  private static final int EVENTS_PER_TASK = 20_000;
  private static final ClassLoader UDFS = MergeBenchmark.class.getClassLoader();

  @Param({"COUNTS", "UNIFORM_KEYS", "STRING_KEY", "SELECTIVE_HAVING", "COMPOSITE_KEY"})
  public Scenario scenario;

  @Param("400000")
  public int eventCount;

  private TablePlan plan;
  private List<ByteBuffer> partials;
  private long partialRowCount;
  private Combiner combiner;
  private final List<ByteBuffer[]> contributionsByView = new ArrayList<>();
  private final List<WindowMerger> keyedMergers = new ArrayList<>();
  private final List<WindowMerger> topKMergers = new ArrayList<>();

  /** Counts the rows that a stage reads. */
  @State(Scope.Thread)
  @AuxCounters(AuxCounters.Type.OPERATIONS)
  public static class Counter {
    public long rows;

    @Setup(Level.Iteration)
    public void resetCount() {
      rows = 0;
    }
  }

  @Setup
  public void createInput() {
    plan = scenario.createPlan();
    TaskExecutor executor = new TaskExecutor(plan, UDFS);
    partials =
        scenario.createTasks(eventCount, EVENTS_PER_TASK).stream().map(executor::execute).toList();
    for (ByteBuffer partial : partials) {
      partialRowCount += combinePartials(List.of(partial)).getKeyCount();
    }
    combiner = combinePartials(partials);
    for (ViewDefinition view : plan.views()) {
      ByteBuffer[] contributions =
          combiner.split(view.id(), KeyGroups.onePerPartition(KEY_GROUP_COUNT));
      contributionsByView.add(contributions);
      for (ByteBuffer contribution : contributions) {
        WindowMerger merger = new WindowMerger(plan, view.id());
        merger.add(contribution);
        (view.getDistribution() == Distribution.TOP_K ? topKMergers : keyedMergers).add(merger);
      }
    }
  }

  @Benchmark
  public Combiner combine(Counter counter) {
    counter.rows += partialRowCount;
    return combinePartials(partials);
  }

  @Benchmark
  public void split(Counter counter, Blackhole blackhole) {
    counter.rows += combiner.getKeyCount();
    for (ViewDefinition view : plan.views()) {
      blackhole.consume(combiner.split(view.id(), KeyGroups.onePerPartition(KEY_GROUP_COUNT)));
    }
  }

  /** Every row creates a group, which is the most expensive case. */
  @Benchmark
  public void merge(Counter counter) {
    for (int index = 0; index < plan.views().size(); index++) {
      for (ByteBuffer contribution : contributionsByView.get(index)) {
        WindowMerger merger = new WindowMerger(plan, plan.views().get(index).id());
        merger.add(contribution);
        counter.rows += merger.getKeyCount();
      }
    }
  }

  /** HAVING, sorting, JSON and zstd. */
  @Benchmark
  public void encodeRows(Counter counter, Blackhole blackhole) {
    for (WindowMerger merger : keyedMergers) {
      counter.rows += merger.getKeyCount();
      blackhole.consume(merger.finish(1_800_000_000_000L, 1_800_000_001_000L).encodeAll());
    }
  }

  /** Meaningful only for the scenarios that have a top-k view. */
  @Benchmark
  public void selectTopK(Counter counter, Blackhole blackhole) {
    for (WindowMerger merger : topKMergers) {
      counter.rows += merger.getKeyCount();
      blackhole.consume(merger.selectCandidates(0, 1000, KeyGroups.SINGLE));
    }
  }

  private Combiner combinePartials(List<ByteBuffer> inputs) {
    Combiner result = new Combiner(plan);
    inputs.forEach(result::add);
    return result;
  }
}
