package dev.spillway.benchmarks;

import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.RecordBatchReader;
import dev.spillway.engine.vector.ByteArena;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/** Time per event of a resident executor, from compressed batches to encoded partials. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 20, time = 50, timeUnit = TimeUnit.MILLISECONDS)
@Fork(3)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup.
public class ExecutorBenchmark {
  private static final int EVENT_COUNT = 200_000;

  @Param public Scenario scenario;

  @Param("20000")
  public int eventsPerTask;

  private TaskExecutor executor;
  private List<List<BatchRange>> tasks;
  private final ByteArena arena = new ByteArena(0);
  private final RecordBatchReader reader = new RecordBatchReader(arena);

  @Setup
  public void createInput() {
    executor =
        new TaskExecutor(scenario.createPlan(), _ -> getClass().getClassLoader(), Runnable::run);
    tasks = scenario.createTasks(EVENT_COUNT, eventsPerTask);
  }

  @Benchmark
  @OperationsPerInvocation(EVENT_COUNT)
  public void execute(Blackhole blackhole) {
    for (List<BatchRange> task : tasks) {
      blackhole.consume(executor.execute(task));
    }
  }

  /** Only the checksum, the decompression and the record framing. */
  @Benchmark
  @OperationsPerInvocation(EVENT_COUNT)
  public void readBatches(Blackhole blackhole) {
    for (List<BatchRange> task : tasks) {
      for (BatchRange range : task) {
        arena.setSize(0);
        reader.read(range.batch(), range.declaredCount(), 0, range.recordCount());
        blackhole.consume(reader.getValue(0));
      }
    }
  }
}
