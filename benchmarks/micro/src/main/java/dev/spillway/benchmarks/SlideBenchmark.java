package dev.spillway.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.engine.Combiner;
import dev.spillway.engine.ResultChunk;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.running.RunningState;
import dev.spillway.sql.SqlPlanner;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The work of one owner for one second of a full HOP: the step's result, and its pane. */
@State(Scope.Thread)
@BenchmarkMode(Mode.SampleTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(3)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup.
public class SlideBenchmark {
  private static final ClassLoader UDFS = SlideBenchmark.class.getClassLoader();
  private static final long STEP_MILLIS = 1000;

  /** The first argument of each query is its source, and the second a HAVING threshold. */
  public enum Query {
    ALL_ROWS("SELECT id, COUNT(*), SUM(amount) FROM %s GROUP BY window_end, id"),
    HAVING("SELECT id, COUNT(*) FROM %s GROUP BY window_end, id HAVING COUNT(*) > %d"),
    TOP_100(
        "SELECT id, COUNT(*) FROM %s GROUP BY window_end, id"
            + " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY COUNT(*) DESC) <= 100"),
    MAXIMUM("SELECT name, MAX(amount) FROM %s GROUP BY window_end, name HAVING MAX(amount) < 0"),
    DOUBLE_SUM("SELECT id, SUM(score) FROM %s GROUP BY window_end, id HAVING SUM(score) < 0");

    private final String sql;

    Query(String sql) {
      this.sql = sql;
    }
  }

  @Param public Query query;

  @Param({"10", "3600"})
  public int windowSeconds;

  /** The keys of the events are uniformly random. */
  @Param("5000")
  public int keyCount;

  @Param("5000")
  public int eventsPerStep;

  /** The input repeats after this many steps. */
  @Param("101")
  public int paneCount;

  private ViewDefinition view;
  private List<ByteBuffer> panes;
  private RunningState state;

  @Setup
  public void fillWindow() {
    String windows =
        "TABLE(HOP(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND, INTERVAL '%d' SECOND))"
            .formatted(windowSeconds);
    Catalog catalog =
        new SqlPlanner(UDFS)
            .apply(
                Catalog.EMPTY,
                "CREATE TABLE events (id BIGINT, name STRING, amount DECIMAL(12, 2), score DOUBLE,"
                    + " arrival AS PROCTIME()); CREATE VIEW measured AS "
                    + query.sql.formatted(
                        windows, 10 + 4L * windowSeconds * eventsPerStep / keyCount));
    TablePlan plan = catalog.getTablePlan(catalog.tables().getFirst());
    view = plan.views().getFirst();
    TaskExecutor executor = new TaskExecutor(plan, UDFS);
    panes =
        IntStream.range(0, paneCount).mapToObj(seed -> createPane(plan, executor, seed)).toList();
    state = new RunningState(view, KeyGroups.SINGLE, 0, 0);
    for (int step = 0; step < windowSeconds; step++) {
      state.addRows(getCurrentPane());
      state.replayTo(state.getEndMillis() + STEP_MILLIS);
    }
  }

  @Benchmark
  public ResultChunk slideWindow() {
    long endMillis = state.getEndMillis() + STEP_MILLIS;
    WindowMerger input = new WindowMerger(view.id(), Optional.of(view));
    input.add(getCurrentPane());
    WindowMerger result = new WindowMerger(view.id(), Optional.of(view.withFinishedAggregates()));
    state.finishStep(input, endMillis, result::add);
    ResultChunk rows = result.finish(state.getWindowStart(endMillis), endMillis).encodeAll();
    state.addRows(getCurrentPane());
    state.advanceTo(endMillis);
    return rows;
  }

  private ByteBuffer getCurrentPane() {
    return panes.get((int) (state.getEndMillis() / STEP_MILLIS % paneCount));
  }

  private ByteBuffer createPane(TablePlan plan, TaskExecutor executor, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimpleRecord[] records =
        Stream.generate(() -> createEvent(random))
            .limit(eventsPerStep)
            .toArray(SimpleRecord[]::new);
    ByteBuffer batch = MemoryRecords.withRecords(Compression.NONE, records).buffer();
    Combiner combiner = new Combiner(plan);
    combiner.add(
        executor.execute(
            List.of(new BatchRange(batch, 0, 0, 0, eventsPerStep, 0, eventsPerStep, null))));
    return combiner.split(view.id(), KeyGroups.SINGLE)[0];
  }

  private SimpleRecord createEvent(SplittableRandom random) {
    int key = random.nextInt(keyCount);
    int amount = random.nextInt(100_000);
    String event =
        "{\"id\":"
            + key
            + ",\"name\":\"user-"
            + key
            + "\",\"amount\":"
            + amount
            + ",\"score\":"
            + amount
            + ".1}";
    return new SimpleRecord(0, event.getBytes(UTF_8));
  }
}
