package dev.spillway.systemtest;

import dev.spillway.codec.Release;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.mirror.ChangeBlock;
import dev.spillway.engine.mirror.MirrorPosition;
import dev.spillway.engine.mirror.MirrorResponse;
import dev.spillway.engine.mirror.PackedRow;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.ValueVector;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.testkit.workload.EventEncoder;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.EventSettings;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import dev.spillway.transport.Address;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.netty.NettyTransport;
import dev.spillway.transport.netty.TransportSettings;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.worker.jar.JarCache;
import dev.spillway.worker.process.WorkerCommand;
import dev.spillway.worker.process.WorkerProcess;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage;
import dev.spillway.worker.table.MirrorKeeper;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Measures how long the workers of one host need from their spawn to full speed, with a backlog of
 * the load generator's events. It plays the routers itself. Arguments:
 *
 * <pre>PORT WORKER_CPUS WORKER_COUNT WORKERS_PER_PROCESS UDF_JAR SQL_FILE...</pre>
 */
public final class WorkerStartUpBenchmark {
  private static final int RUN_COUNT = 7;
  private static final int TASK_COUNT = 150;
  private static final int EARLY_TASK_COUNT = 25;
  private static final int BATCH_RECORD_COUNT = 40;
  private static final int TASK_BATCH_COUNT = 12;
  private static final int JOINED_ROW_COUNT = 2_000_000;
  private static final long ARRIVAL_MILLIS = 10_000;

  private final List<List<BatchRange>> tasks = generateTasks();
  private final BlockingQueue<Timeline> timelines = new LinkedBlockingQueue<>();
  private final RouterMessage.LoadPlan planRequest;
  private volatile long spawnNanos;

  /** Means over the workers. Times are in milliseconds since the spawn. */
  private record Run(
      double helloMillis,
      double readyMillis,
      double firstResultMillis,
      double earlyTasksMillis,
      double allTasksMillis,
      double nonTaskCpuMillis,
      double finalNanosPerRecord) {}

  private WorkerStartUpBenchmark(TablePlan plan) {
    planRequest = new RouterMessage.LoadPlan(1, 0, plan);
  }

  public static void main(String[] arguments) throws Exception {
    Address address = new Address("127.0.0.1", Integer.parseInt(arguments[0]));
    int workerCount = Integer.parseInt(arguments[2]);
    int workersPerProcess = Integer.parseInt(arguments[3]);
    Path udfJar = Path.of(arguments[4]);
    Path cacheDirectory = Files.createTempDirectory("worker-cache");
    List<String> jarHashes = JarCache.createIn(cacheDirectory).importJars(List.of(udfJar));
    TablePlan plan =
        compilePlan(udfJar, jarHashes, List.of(arguments).subList(5, arguments.length));
    ClusterSecret secret = ClusterSecret.LOOPBACK_DEFAULT;
    WorkerCommand command = new WorkerCommand(List.of(udfJar), cacheDirectory, secret, null);
    loadMirrors(command.getMirrorKeeper(), plan);
    WorkerStartUpBenchmark benchmark = new WorkerStartUpBenchmark(plan);
    TransportSettings settings =
        new TransportSettings(0, address, address, Release.CURRENT, secret, null);
    try (NettyTransport transport =
        new NettyTransport(settings, new PrometheusRegistry(), Throwable::printStackTrace)) {
      transport.bind((connection, _) -> benchmark.accept(connection), benchmark::accept);
      command.prepareWorkers(List.of(plan), address, null);
      List<Run> runs = new ArrayList<>();
      for (int index = 0; index < RUN_COUNT; index++) {
        runs.add(
            benchmark.measureRun(command, address, arguments[1], workerCount, workersPerProcess));
      }
      printRuns(runs);
    } finally {
      try (Stream<Path> files = Files.walk(cacheDirectory)) {
        for (Path file : files.toList().reversed()) {
          Files.delete(file);
        }
      }
    }
  }

  /** Gives each joined table a row for each of the integer keys up to {@link #JOINED_ROW_COUNT}. */
  private static void loadMirrors(MirrorKeeper keeper, TablePlan plan) throws InterruptedException {
    var position = new MirrorPosition(Long.MIN_VALUE, Long.MAX_VALUE, MirrorPosition.NO_CHUNK);
    List<MirrorResponse.Update> updates =
        plan.views().stream()
            .flatMap(view -> Projection.collect(view).stream())
            .map(
                joined ->
                    new MirrorResponse.Update(
                        joined.name(), false, List.of(generateRows(joined)), position))
            .toList();
    BlockingQueue<MirrorResponse> responses = new SynchronousQueue<>();
    keeper.start(_ -> responses.take(), /* minFreeBytes= */ 0, System.err::println);
    responses.put(new MirrorResponse(1, 0, List.of(), updates));
    // The keeper takes this one when it has applied the first, and ignores it.
    responses.put(new MirrorResponse(0, 0, List.of(), List.of()));
  }

  private static ChangeBlock generateRows(Projection projection) {
    ChangeBlock.Builder block = new ChangeBlock.Builder();
    ByteArena arena = new ByteArena(0);
    for (int key = 1; key <= JOINED_ROW_COUNT; key++) {
      arena.setSize(0);
      arena.append(Integer.toString(key).getBytes(StandardCharsets.UTF_8));
      long keyText = arena.getSliceFrom(0);
      ByteArena row = new ByteArena(0);
      for (DataType.Field field : projection.rowType().fields()) {
        ValueVector value = new ValueVector(field.type(), arena, 1);
        value.setRaw(0, key % 24);
        if (value.isText()) {
          value.setString(0, "category " + key % 24);
        }
        PackedRow.appendField(row, value);
      }
      block.addChange(arena, keyText, row);
    }
    return block.build(0);
  }

  private Run measureRun(
      WorkerCommand command, Address address, String cpus, int workerCount, int workersPerProcess)
      throws IOException, InterruptedException {
    spawnNanos = System.nanoTime();
    List<WorkerProcess> processes = new ArrayList<>();
    try {
      for (int index = 0; index < workerCount; index++) {
        if (index % workersPerProcess == 0) {
          processes.add(command.startWorkerProcess(workersPerProcess, cpus, _ -> {}));
        }
        processes.getLast().startWorker(index + 1, List.of(address));
      }
      List<Timeline> finished = new ArrayList<>();
      while (finished.size() < workerCount) {
        finished.add(Objects.requireNonNull(timelines.poll(60, TimeUnit.SECONDS), "a timeout"));
      }
      double cpuMillis = 0;
      for (WorkerProcess process : processes) {
        cpuMillis +=
            (double) process.getProcess().info().totalCpuDuration().orElseThrow().toMillis();
      }
      return new Run(
          getMean(finished, timeline -> timeline.helloMillis),
          getMean(finished, timeline -> timeline.readyMillis),
          getMean(finished, timeline -> timeline.resultMillis[0]),
          getMean(finished, timeline -> timeline.resultMillis[EARLY_TASK_COUNT - 1]),
          getMean(finished, timeline -> timeline.resultMillis[TASK_COUNT - 1]),
          cpuMillis / workerCount
              - getMean(finished, timeline -> Arrays.stream(timeline.cpuNanos).sum() / 1e6),
          getMean(finished, Timeline::getFinalNanosPerRecord));
    } finally {
      for (WorkerProcess process : processes) {
        process.getProcess().destroyForcibly().waitFor();
      }
    }
  }

  private ConnectionListener accept(Connection connection) {
    return new Timeline(connection);
  }

  /** Keeps two tasks at one worker, and notes the times of its messages. */
  private final class Timeline implements ConnectionListener {
    final Connection worker;
    final double[] resultMillis = new double[TASK_COUNT];
    final double[] cpuNanos = new double[TASK_COUNT];
    double helloMillis;
    double readyMillis;
    int sentCount;

    Timeline(Connection worker) {
      this.worker = worker;
    }

    @Override
    public void onMessage(ByteBuffer bytes) {
      double millis = (System.nanoTime() - spawnNanos) / 1e6;
      switch (WorkerMessage.decode(bytes)) {
        case WorkerMessage.Hello _ -> {
          helloMillis = millis;
          worker.send(planRequest.encode());
        }
        case WorkerMessage.PlanReady _ -> {
          readyMillis = millis;
          sendTask();
          sendTask();
        }
        case WorkerMessage.TaskCompleted result -> {
          resultMillis[(int) result.taskId()] = millis;
          cpuNanos[(int) result.taskId()] = (double) result.times().costNanos();
          sendTask();
          if (result.taskId() == TASK_COUNT - 1) {
            timelines.add(this);
          }
        }
        case WorkerMessage.TaskRunning _ -> {}
        case WorkerMessage other -> throw new IllegalStateException("the worker sent " + other);
      }
    }

    @Override
    public void onClose() {}

    double getFinalNanosPerRecord() {
      return getMedian(Arrays.stream(cpuNanos).skip(TASK_COUNT * 3 / 4))
          / (BATCH_RECORD_COUNT * TASK_BATCH_COUNT);
    }

    private void sendTask() {
      if (sentCount < TASK_COUNT) {
        List<BatchRange> ranges = tasks.get(sentCount);
        worker.send(
            new RouterMessage.RunTask(sentCount++, 1, 10_000, false, 1 << 24, ranges).encode());
      }
    }
  }

  private static double getMean(List<Timeline> timelines, ToDoubleFunction<Timeline> getter) {
    return timelines.stream().mapToDouble(getter).average().orElseThrow();
  }

  private static double getMedian(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted[sorted.length / 2];
  }

  private static void printRuns(List<Run> runs) {
    System.out.printf(
        "median (worst) in ms: connected %s, ready %s, first result %s, 12,000 records %s,"
            + " 72,000 records %s, CPU outside tasks %s; final %s ns/record%n",
        formatValues(runs, Run::helloMillis),
        formatValues(runs, Run::readyMillis),
        formatValues(runs, Run::firstResultMillis),
        formatValues(runs, Run::earlyTasksMillis),
        formatValues(runs, Run::allTasksMillis),
        formatValues(runs, Run::nonTaskCpuMillis),
        formatValues(runs, Run::finalNanosPerRecord));
  }

  private static String formatValues(List<Run> runs, ToDoubleFunction<Run> getter) {
    return "%.0f (%.0f)"
        .formatted(
            getMedian(runs.stream().mapToDouble(getter)),
            runs.stream().mapToDouble(getter).max().orElseThrow());
  }

  private static TablePlan compilePlan(Path udfJar, List<String> jarHashes, List<String> sqlFiles)
      throws IOException {
    try (URLClassLoader udfs = new URLClassLoader(new URL[] {udfJar.toUri().toURL()})) {
      Catalog catalog = Catalog.EMPTY;
      for (String file : sqlFiles) {
        catalog =
            new SqlPlanner(_ -> udfs, () -> jarHashes)
                .apply(catalog, Files.readString(Path.of(file)));
      }
      return catalog.getTablePlan(catalog.tables().getFirst());
    }
  }

  private static List<List<BatchRange>> generateTasks() {
    EventGenerator events =
        new EventGenerator(LoadSpec.of(Workload.COUNTS, 1, RateProfile.constant(100_000, 10)));
    EventEncoder encoder = new EventEncoder(EventSettings.DEFAULT, System.currentTimeMillis());
    List<List<BatchRange>> tasks = new ArrayList<>();
    long offset = 0;
    while (tasks.size() < TASK_COUNT) {
      List<BatchRange> ranges = new ArrayList<>();
      while (ranges.size() < TASK_BATCH_COUNT) {
        RecordBatchWriter writer = new RecordBatchWriter(0);
        for (int index = 0; index < BATCH_RECORD_COUNT; index++) {
          ByteArena value = new ByteArena(512);
          value.append(encoder.encodeEvent(events.generateEvent(offset + index)));
          writer.appendRecord(value);
        }
        ranges.add(
            new BatchRange(
                writer.finish(),
                0,
                offset,
                ARRIVAL_MILLIS,
                BATCH_RECORD_COUNT,
                0,
                BATCH_RECORD_COUNT,
                null));
        offset += BATCH_RECORD_COUNT;
      }
      tasks.add(ranges);
    }
    return tasks;
  }
}
