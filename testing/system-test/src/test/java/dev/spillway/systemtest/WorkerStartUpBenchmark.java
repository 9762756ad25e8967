package dev.spillway.systemtest;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.vector.ByteArena;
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
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Measures the time from a worker's spawn to useful speed, on the load generator's events. It plays
 * the router itself. See docs/reshaping.md for the command.
 */
public final class WorkerStartUpBenchmark {
  private static final int RUN_COUNT = 5;
  private static final int TASK_COUNT = 200;
  private static final int EARLY_TASK_COUNT = 50;
  private static final int BATCH_RECORD_COUNT = 40;
  private static final int TASK_BATCH_COUNT = 12;

  /** A worker is useful from the first task that takes at most this multiple of its final time. */
  private static final double USEFUL_FACTOR = 2;

  private final BlockingQueue<Connection> connections = new LinkedBlockingQueue<>();
  private final BlockingQueue<ByteBuffer> messages = new LinkedBlockingQueue<>();
  private final List<List<BatchRange>> tasks = generateTasks();

  /**
   * Times in milliseconds since the spawn; cpuMillis is that of the whole process for all tasks.
   */
  private record Run(
      double helloMillis,
      double readyMillis,
      double usefulMillis,
      double earlyTasksMillis,
      double cpuMillis,
      double nonTaskCpuMillis,
      double finalNanosPerRecord) {}

  private WorkerStartUpBenchmark() {}

  /** Arguments: port, worker CPU list, warm-up in ms, "aot" or "none", UDF jar, SQL files. */
  public static void main(String[] arguments) throws Exception {
    Address address = new Address("127.0.0.1", Integer.parseInt(arguments[0]));
    String cpus = arguments[1];
    Path udfJar = Path.of(arguments[4]);
    Path cacheDirectory = Files.createTempDirectory("worker-cache");
    List<String> jarHashes = JarCache.createIn(cacheDirectory).importJars(List.of(udfJar));
    TablePlan plan =
        compilePlan(udfJar, jarHashes, List.of(arguments).subList(5, arguments.length));
    ClusterSecret secret = ClusterSecret.LOOPBACK_DEFAULT;
    WorkerCommand command = new WorkerCommand(List.of(udfJar), cacheDirectory, secret, null);
    WorkerStartUpBenchmark benchmark = new WorkerStartUpBenchmark();
    TransportSettings settings = new TransportSettings(0, address, address, secret, null);
    try (NettyTransport transport =
        new NettyTransport(settings, new PrometheusRegistry(), Throwable::printStackTrace)) {
      transport.bind((connection, _) -> benchmark.accept(connection), benchmark::accept);
      if (arguments[3].equals("aot")) {
        command.prepareWorkers(List.of(plan), address, null);
      }
      var request = new RouterMessage.LoadPlan(1, Integer.parseInt(arguments[2]), plan);
      List<Run> runs = new ArrayList<>();
      for (int index = 0; index < RUN_COUNT; index++) {
        runs.add(benchmark.measureRun(command, address, cpus, request));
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

  private Run measureRun(
      WorkerCommand command, Address address, String cpus, RouterMessage.LoadPlan request)
      throws IOException, InterruptedException {
    connections.clear();
    long spawnNanos = System.nanoTime();
    Process process = command.startWorker(1, List.of(address), cpus);
    try {
      awaitMessage();
      double helloMillis = getMillisSince(spawnNanos);
      Connection worker = connections.remove();
      worker.send(request.encode());
      awaitMessage();
      double[] startMillis = new double[TASK_COUNT];
      double[] cpuNanos = new double[TASK_COUNT];
      for (int index = 0; index < TASK_COUNT; index++) {
        startMillis[index] = getMillisSince(spawnNanos);
        worker.send(
            new RouterMessage.RunTask(1, 1, 10_000, false, 1 << 24, tasks.get(index)).encode());
        cpuNanos[index] =
            (double) ((WorkerMessage.TaskCompleted) awaitMessage()).times().costNanos();
      }
      double finalNanos = getMedian(Arrays.stream(cpuNanos).skip(TASK_COUNT * 3 / 4));
      int usefulIndex = 0;
      while (cpuNanos[usefulIndex] > USEFUL_FACTOR * finalNanos) {
        usefulIndex++;
      }
      double cpuMillis = (double) process.info().totalCpuDuration().orElseThrow().toMillis();
      return new Run(
          helloMillis,
          startMillis[0],
          startMillis[usefulIndex],
          startMillis[EARLY_TASK_COUNT],
          cpuMillis,
          cpuMillis - Arrays.stream(cpuNanos).sum() / 1e6,
          finalNanos / (BATCH_RECORD_COUNT * TASK_BATCH_COUNT));
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private static double getMillisSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e6;
  }

  private static double getMedian(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted[sorted.length / 2];
  }

  private WorkerMessage awaitMessage() throws InterruptedException {
    ByteBuffer bytes = messages.poll(30, TimeUnit.SECONDS);
    WorkerMessage message = bytes == null ? null : WorkerMessage.decode(bytes);
    if (message == null || message instanceof WorkerMessage.PlanFailed) {
      throw new IllegalStateException("the worker's answer is " + message);
    }
    return message instanceof WorkerMessage.TaskRunning ? awaitMessage() : message;
  }

  private ConnectionListener accept(Connection connection) {
    connections.add(connection);
    return new ConnectionListener() {
      @Override
      public void onMessage(ByteBuffer message) {
        messages.add(message);
      }

      @Override
      public void onClose() {}
    };
  }

  private static void printRuns(List<Run> runs) {
    System.out.printf(
        "median (worst): connected %s ms, ready %s ms, useful %s ms, 24,000 records %s ms,"
            + " CPU for 96,000 records %s ms, outside tasks %s ms, final %s ns/record%n",
        formatValues(runs, Run::helloMillis),
        formatValues(runs, Run::readyMillis),
        formatValues(runs, Run::usefulMillis),
        formatValues(runs, Run::earlyTasksMillis),
        formatValues(runs, Run::cpuMillis),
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
                writer.finish(), 0, offset, 0, BATCH_RECORD_COUNT, 0, BATCH_RECORD_COUNT, null));
        offset += BATCH_RECORD_COUNT;
      }
      tasks.add(ranges);
    }
    return tasks;
  }
}
