package dev.spillway.experiments.directmerge;

import dev.spillway.engine.Combiner;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.testkit.workload.EventEncoder;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.EventSettings;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * One second at the peak of the reference burst, already cut into tasks and executed. Execution
 * costs the same in both designs, so it is not measured.
 */
record Window(TablePlan plan, List<List<Task>> tasksByNode, Set<ByteBuffer> expectedResults) {
  static final int NODE_COUNT = 8;
  static final int EVENT_COUNT = 3_000_000;
  static final int NODE_EVENT_COUNT = EVENT_COUNT / NODE_COUNT;
  static final long START_MILLIS = 1_800_000_000_000L;
  static final long END_MILLIS = START_MILLIS + 1_000;
  static final long DURATION_NANOS = 1_000_000_000;
  static final ClassLoader UDFS = Window.class.getClassLoader();

  /** The cost of the fraud workload, which sets the size of the router's tasks. */
  private static final long NANOS_PER_EVENT = 28_000;

  private static final long MIN_TASK_NANOS = 6_000_000;
  private static final long MAX_TASK_NANOS = 40_000_000;
  private static final int BATCH_EVENT_COUNT = 200;
  private static final long FIRST_PEAK_EVENT = 6_000_000;

  /** A partial of {@code rowCount} groups, which is ready {@code dueNanos} into the window. */
  record Task(long dueNanos, ByteBuffer partial, long rowCount) {}

  static Window generate(TablePlan plan, EventSettings.Keys keys, long seed) {
    RateProfile rates = RateProfile.burst(200_000, EVENT_COUNT, 0, 60, 0);
    LoadSpec spec = LoadSpec.of(Workload.COUNTS, seed, rates);
    var generator = new EventGenerator(spec.withEvents(new EventSettings(keys, 1_000_000, 0, 0)));
    List<List<Task>> tasksByNode =
        IntStream.range(0, NODE_COUNT)
            .parallel()
            .mapToObj(nodeId -> executeTasks(plan, generator, nodeId))
            .toList();
    return new Window(plan, tasksByNode, computeResults(plan, tasksByNode));
  }

  /** Sizes tasks as the router does: a third of the remaining time, within its bounds. */
  private static List<Task> executeTasks(TablePlan plan, EventGenerator generator, int nodeId) {
    TaskExecutor executor = new TaskExecutor(plan, UDFS);
    List<Task> tasks = new ArrayList<>();
    for (int start = 0; start < NODE_EVENT_COUNT; ) {
      long remainingNanos = DURATION_NANOS - getArrivalNanos(start);
      long taskNanos = Math.clamp(remainingNanos / 3, MIN_TASK_NANOS, MAX_TASK_NANOS);
      int end = Math.min(NODE_EVENT_COUNT, start + (int) (taskNanos / NANOS_PER_EVENT));
      List<BatchRange> batches = new ArrayList<>();
      for (; start < end; start += batches.getLast().recordCount()) {
        batches.add(
            encodeBatch(generator, nodeId, start, Math.min(BATCH_EVENT_COUNT, end - start)));
      }
      ByteBuffer partial = executor.execute(batches);
      Combiner rows = new Combiner(plan);
      rows.add(partial);
      tasks.add(new Task(getArrivalNanos(end), partial, rows.getKeyCount()));
    }
    return tasks;
  }

  private static long getArrivalNanos(int nodeEventIndex) {
    return DURATION_NANOS * nodeEventIndex / NODE_EVENT_COUNT;
  }

  private static BatchRange encodeBatch(
      EventGenerator generator, int nodeId, int start, int count) {
    var encoder = new EventEncoder(generator.getSpec().events(), START_MILLIS);
    var writer = new RecordBatchWriter(START_MILLIS);
    var value = new ByteArena(1024);
    for (long index = start; index < start + count; index++) {
      value.setSize(0);
      value.append(
          encoder.encodeEvent(
              generator.generateEvent(FIRST_PEAK_EVENT + index * NODE_COUNT + nodeId)));
      writer.appendRecord(value);
    }
    return new BatchRange(writer.finish(), nodeId, start, START_MILLIS, count, 0, count, null);
  }

  /** Computes the encoded results from a single table, with no exchange and no top-k candidates. */
  private static Set<ByteBuffer> computeResults(TablePlan plan, List<List<Task>> tasksByNode) {
    Combiner combiner = new Combiner(plan);
    tasksByNode.forEach(tasks -> tasks.forEach(task -> combiner.add(task.partial())));
    Set<ByteBuffer> results = new HashSet<>();
    for (ViewDefinition view : plan.views()) {
      int groupCount = view.getDistribution() == Distribution.KEYED ? NODE_COUNT : 1;
      for (ByteBuffer contribution :
          combiner.split(view.id(), KeyGroups.onePerPartition(groupCount))) {
        WindowMerger merger = new WindowMerger(plan, view.id());
        merger.add(contribution);
        results.add(merger.finish(START_MILLIS, END_MILLIS).encodeAll().batches());
      }
    }
    return results;
  }
}
