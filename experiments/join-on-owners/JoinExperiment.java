import dev.spillway.engine.mirror.KeyBatch;
import dev.spillway.engine.Combiner;
import dev.spillway.engine.PartialValidator;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.json.RowText;
import dev.spillway.engine.mirror.ChangeBlock;
import dev.spillway.engine.mirror.HeapMirrors;
import dev.spillway.engine.mirror.MirrorFollower;
import dev.spillway.engine.mirror.MirrorPosition;
import dev.spillway.engine.mirror.MirrorResponse;
import dev.spillway.engine.mirror.MirrorVersion;
import dev.spillway.engine.mirror.PackedRow;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.ValueVector;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.testkit.workload.EventEncoder;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.EventSettings;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.ProductChanges;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Computes one window of category_stats with the join on workers and on owners. See README.md. */
final class JoinExperiment {
  private static final int PRODUCT_COUNT = 2_000_000;
  private static final int EVENT_COUNT = 3_000_000;
  private static final int NODE_COUNT = 8;
  private static final int BATCH_EVENT_COUNT = 250;
  private static final int TASK_BATCH_COUNT = 20;
  private static final int VECTOR_CAPACITY = 512;
  private static final int ROUND_COUNT = 3;
  private static final long ARRIVAL_MILLIS = 10_000;

  private static final String PRODUCTS =
      "CREATE TABLE products (product_id BIGINT PRIMARY KEY NOT ENFORCED, category STRING, commission_rate DECIMAL(4, 3));";
  private static final String WINDOWS =
      "TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))";

  private enum Design {
    /** The scan without the view, which the others include. */
    NO_VIEW(""),
    /** The product's design. */
    ON_WORKERS(
        """
        CREATE VIEW v AS SELECT category, COUNT(*) AS n, SUM(amount * commission_rate) AS commission FROM %s AS e
        JOIN products FOR SYSTEM_TIME AS OF e.arrival_time AS p ON e.product_id = p.product_id
        GROUP BY window_start, window_end, category"""),
    /** Workers group by the join key. {@link #joinGroups} is the stage that owners add. */
    ON_OWNERS(
        "CREATE VIEW v AS SELECT product_id, COUNT(*) AS n, SUM(amount) AS total FROM %s GROUP BY window_start, window_end, product_id");

    final String sql;

    Design(String sql) {
      this.sql = sql.formatted(WINDOWS);
    }
  }

  private record Totals(long eventCount, long commission) {
    Totals plus(Totals other) {
      return new Totals(eventCount + other.eventCount, commission + other.commission);
    }
  }

  private final HeapMirrors mirrors = new HeapMirrors();
  private final Projection projection;
  private long lapNanos;

  private JoinExperiment(String script) throws IOException {
    projection = Projection.collect(compilePlan(script, Design.ON_WORKERS).views().getLast()).getFirst();
    ChangeBlock.Builder block = new ChangeBlock.Builder();
    ValueVector[] fields = createVectors(new ByteArena(0));
    for (long productId = 1; productId <= PRODUCT_COUNT; productId++) {
      ByteArena arena = fields[0].arena;
      arena.setSize(0);
      arena.append(Long.toString(productId).getBytes(StandardCharsets.UTF_8));
      long key = arena.getSliceFrom(0);
      fields[0].setString(0, "category " + ProductChanges.getCategory(productId, 0));
      fields[1].setRaw(0, ProductChanges.getCommissionPerMille(productId, 0));
      ByteArena row = new ByteArena(32);
      Stream.of(fields).forEach(field -> PackedRow.appendField(row, field));
      block.addChange(arena, key, row);
    }
    var position = new MirrorPosition(0, Long.MAX_VALUE, MirrorPosition.NO_CHUNK);
    var update = new MirrorResponse.Update(projection.name(), false, List.of(block.build(0)), position);
    new MirrorFollower(mirrors).applyResponse(new MirrorResponse(1, 0, List.of(), List.of(update)));
  }

  public static void main(String[] arguments) throws IOException {
    String curio = Files.readString(Path.of("examples/curio/curio.sql"));
    Map<String, String> scripts = Map.of("alone", curio.substring(0, curio.indexOf("CREATE VIEW")), "beside curio.sql", curio);
    JoinExperiment experiment = new JoinExperiment(curio);
    System.out.println("keys, other views, design: executor ns/event, partial MB, combine ms, after the close ms, exchange MB");
    for (EventSettings.Keys keys : List.of(EventSettings.Keys.SKEWED, EventSettings.Keys.UNIFORM)) {
      List<List<BatchRange>> tasks = createTasks(keys);
      // Round 0 is the warm-up.
      for (int round = 0; round <= ROUND_COUNT; round++) {
        for (String name : List.of("alone", "beside curio.sql")) {
          List<Map<String, Totals>> results = new ArrayList<>();
          for (Design design : Design.values()) {
            String label = round == 0 ? "" : "%s, %s, %s".formatted(keys, name, design);
            results.add(experiment.computeWindow(compilePlan(scripts.get(name), design), design, tasks, label));
          }
          if (results.get(1).isEmpty() || !results.get(1).equals(results.get(2))) {
            throw new IllegalStateException("the designs disagree: " + results);
          }
        }
      }
    }
  }

  private static TablePlan compilePlan(String script, Design design) {
    Catalog catalog = new SqlPlanner(JoinExperiment.class.getClassLoader()).apply(Catalog.EMPTY, PRODUCTS + script + design.sql);
    return catalog.getTablePlan(catalog.findTable("events").orElseThrow());
  }

  /** Returns one second of a burst. */
  private static List<List<BatchRange>> createTasks(EventSettings.Keys keys) {
    EventSettings settings = new EventSettings(keys, PRODUCT_COUNT, 0, 0);
    RateProfile rates = RateProfile.burst(EVENT_COUNT / 15, EVENT_COUNT, 0, 60, 0);
    EventGenerator events = new EventGenerator(LoadSpec.of(Workload.COUNTS, 1, rates).withEvents(settings));
    return IntStream.range(0, EVENT_COUNT / BATCH_EVENT_COUNT / TASK_BATCH_COUNT)
        .parallel()
        .mapToObj(
            task -> {
              EventEncoder encoder = new EventEncoder(settings, 0);
              List<BatchRange> ranges = new ArrayList<>();
              for (long batch = (long) task * TASK_BATCH_COUNT; ranges.size() < TASK_BATCH_COUNT; batch++) {
                RecordBatchWriter writer = new RecordBatchWriter(0);
                for (int index = 0; index < BATCH_EVENT_COUNT; index++) {
                  ByteArena value = new ByteArena(512);
                  value.append(encoder.encodeEvent(events.generateEvent(2L * EVENT_COUNT + batch * BATCH_EVENT_COUNT + index)));
                  writer.appendRecord(value);
                }
                ranges.add(new BatchRange(writer.finish(), 0, 0, ARRIVAL_MILLIS, BATCH_EVENT_COUNT, 0, BATCH_EVENT_COUNT, null));
              }
              return ranges;
            })
        .toList();
  }

  /** Prints the CPU time of each step, that of nodes as the mean of one node. */
  private Map<String, Totals> computeWindow(TablePlan plan, Design design, List<List<BatchRange>> tasks, String label) {
    TaskExecutor executor = new TaskExecutor(plan, JoinExperiment.class.getClassLoader());
    System.gc();
    finishLap();
    List<ByteBuffer> partials = new ArrayList<>();
    for (List<BatchRange> task : tasks) {
      if (!executor.tryOpenJoinedTables(mirrors, task)) {
        throw new IllegalStateException("the mirror lacks the version");
      }
      partials.add(executor.execute(task));
    }
    long executorNanos = finishLap();

    List<Combiner> nodes = Stream.generate(() -> new Combiner(plan)).limit(NODE_COUNT).toList();
    PartialValidator validator = new PartialValidator(plan);
    for (int index = 0; index < partials.size(); index++) {
      validator.validate(partials.get(index), BATCH_EVENT_COUNT * TASK_BATCH_COUNT);
      nodes.get(index % NODE_COUNT).add(partials.get(index));
    }
    long combineNanos = finishLap();

    Map<String, Totals> result = new HashMap<>();
    long exchangeBytes = design == Design.NO_VIEW ? 0 : mergeView(plan, design, nodes, result);
    long closeNanos = finishLap();
    if (!label.isEmpty()) {
      System.out.printf(
          "%s: %d, %.1f, %.1f, %.1f, %.2f%n",
          label, executorNanos / EVENT_COUNT, partials.stream().mapToLong(ByteBuffer::remaining).sum() / 1e6,
          combineNanos / 1e6 / NODE_COUNT, closeNanos / 1e6 / NODE_COUNT, exchangeBytes / 1e6);
    }
    return result;
  }

  /** Does the work between the close of the window and its rows. Returns the exchanged bytes. */
  private long mergeView(TablePlan plan, Design design, List<Combiner> nodes, Map<String, Totals> result) {
    ViewDefinition view = plan.views().getLast();
    List<ByteBuffer[]> contributions = nodes.stream().map(node -> node.split(view.id(), KeyGroups.onePerPartition(NODE_COUNT))).toList();
    long byteCount = 0;
    for (int owner = 0; owner < NODE_COUNT; owner++) {
      WindowMerger merger = new WindowMerger(plan, view.id());
      for (ByteBuffer[] parts : contributions) {
        byteCount += parts[owner].remaining();
        merger.add(parts[owner]);
      }
      GroupTable table = merger.getGroups();
      ByteArena arena = new ByteArena(0);
      ValueVector[] keys = {new ValueVector(view.groupKeys().getFirst().type(), arena, VECTOR_CAPACITY)};
      ValueVector[] sums = view.aggregates().stream().map(sum -> new ValueVector(sum.type(), arena, VECTOR_CAPACITY)).toArray(ValueVector[]::new);
      Map<Long, long[]> totalsByCategory = new HashMap<>();
      int[] groups = table.listGroups();
      for (int start = 0; start < groups.length; start += VECTOR_CAPACITY) {
        int count = Math.min(VECTOR_CAPACITY, groups.length - start);
        table.loadKeys(groups, start, count, keys);
        table.loadResults(groups, start, count, sums);
        if (design == Design.ON_OWNERS) {
          joinGroups(keys, sums, count, totalsByCategory);
        }
        for (int row = 0; design == Design.ON_WORKERS && row < count; row++) {
          result.put(keys[0].getString(row), new Totals(sums[0].values[row], sums[1].values[row]));
        }
      }
      // A real owner would send these to the owners of the categories, in a further round.
      totalsByCategory.forEach((_, totals) -> result.merge(arena.getString(totals[2]), new Totals(totals[0], totals[1]), Totals::plus));
    }
    return byteCount;
  }

  /**
   * Adds a vector of products to their categories' count, commission and name. It is written for
   * this one query, and reads a mirror too, so a general stage could not be faster.
   */
  private void joinGroups(ValueVector[] keys, ValueVector[] sums, int count, Map<Long, long[]> totalsByCategory) {
    MirrorVersion version = mirrors.openVersion(projection.name(), 0);
    ByteArena arena = keys[0].arena;
    ValueVector[] fields = createVectors(arena);
    KeyBatch batch = new KeyBatch(VECTOR_CAPACITY);
    for (int row = 0; row < count; row++) {
      RowText.appendKey(batch.getText(), keys, row);
      batch.finishKey();
    }
    version.copyRows(batch, arena);
    for (int row = 0; row < count; row++) {
      PackedRow.readField(batch.getRow(row), 0, fields[0], 0);
      PackedRow.readField(batch.getRow(row), 1, fields[1], 0);
      long name = fields[0].values[0];
      long hash = Bytes.computeHash(arena.getArray(), ByteArena.getOffset(name), ByteArena.getLength(name), 0);
      long[] totals = totalsByCategory.computeIfAbsent(hash, _ -> new long[] {0, 0, name});
      totals[0] += sums[0].values[row];
      totals[1] += sums[1].isAbsent(row) ? 0 : sums[1].values[row] * fields[1].values[0];
    }
    version.close();
  }

  private ValueVector[] createVectors(ByteArena arena) {
    return projection.rowType().fields().stream().map(DataType.Field::type).map(type -> new ValueVector(type, arena, 1)).toArray(ValueVector[]::new);
  }

  private long finishLap() {
    long previousNanos = lapNanos;
    lapNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    return lapNanos - previousNanos;
  }
}
