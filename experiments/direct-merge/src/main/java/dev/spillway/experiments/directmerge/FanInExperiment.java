package dev.spillway.experiments.directmerge;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.experiments.directmerge.Worker.ClosingMessages;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.testkit.workload.EventSettings;
import dev.spillway.transport.Address;
import dev.spillway.transport.security.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Replays one window through both designs, in turn. Arguments: SQL_FILE FIRST_PORT. */
public final class FanInExperiment {
  private static final List<Integer> WORKER_COUNTS = List.of(50, 100, 200, 400);
  private static final int MEASURED_ROUND_COUNT = 5;

  /** Before each configuration. The first configuration of a key distribution also runs twice. */
  private static final int WARM_UP_ROUND_COUNT = 1;

  private static final long START_DELAY_NANOS = 50_000_000;

  private final ClusterSecret secret = ClusterSecret.of(ClusterSecret.generateText());
  private final ExecutorService workerThreads = Executors.newCachedThreadPool();
  private final List<Address> addresses;
  private final List<Node> nodes = new ArrayList<>();

  private FanInExperiment(int firstPort) throws IOException {
    addresses =
        IntStream.range(0, Window.NODE_COUNT)
            .mapToObj(nodeId -> new Address("127.0.0.1", firstPort + nodeId))
            .toList();
    for (int nodeId = 0; nodeId < Window.NODE_COUNT; nodeId++) {
      nodes.add(new Node(nodeId, addresses, secret));
    }
  }

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> exitWithError(error));
    String script = Files.readString(Path.of(arguments[0]));
    Catalog catalog = new SqlPlanner(Window.UDFS).apply(Catalog.EMPTY, script);
    TablePlan plan = catalog.getTablePlan(catalog.tables().getFirst());
    var experiment = new FanInExperiment(Integer.parseInt(arguments[1]));
    long seed = System.currentTimeMillis();
    System.out.println("# seed " + seed + "\nkeys\tworkers\tdesign\t" + Measurement.HEADER);
    for (EventSettings.Keys keys : EventSettings.Keys.values()) {
      Window window = Window.generate(plan, keys, seed);
      for (Design design : Design.values()) {
        experiment.measureDesign(window, design, WORKER_COUNTS.getFirst());
      }
      for (int workerCount : WORKER_COUNTS) {
        for (Design design : Design.values()) {
          String figures =
              Measurement.formatMedians(experiment.measureDesign(window, design, workerCount));
          System.out.println(keys + "\t" + workerCount + "\t" + design + "\t" + figures);
        }
      }
    }
    System.exit(0);
  }

  @SuppressWarnings("SystemExitOutsideMain") // A failed thread would leave the round waiting.
  static void exitWithError(Throwable error) {
    error.printStackTrace();
    System.exit(1);
  }

  private List<Measurement> measureDesign(Window window, Design design, int workerCount)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    List<Worker> workers = new ArrayList<>();
    for (int workerId = 0; workerId < workerCount; workerId++) {
      workers.add(new Worker(design, workerId, workerCount, addresses, secret));
    }
    List<Measurement> rounds = new ArrayList<>();
    while (rounds.size() < WARM_UP_ROUND_COUNT + MEASURED_ROUND_COUNT) {
      System.gc();
      rounds.add(runRound(new Round(window), workers));
    }
    workers.forEach(Worker::close);
    return rounds.subList(WARM_UP_ROUND_COUNT, rounds.size());
  }

  /**
   * Real workers would split their tables in parallel, each on its own core. Here they share the
   * nodes' cores, so the clock starts after the splits, and the time of one split is added. One
   * thread per node then sends its workers' messages, which spares the wake-up of every worker.
   */
  private Measurement runRound(Round round, List<Worker> workers)
      throws InterruptedException, ExecutionException, TimeoutException {
    nodes.forEach(node -> node.startRound(round));
    long[] startCpuNanos = getNodeCpuNanos();
    long startNanos = System.nanoTime() + START_DELAY_NANOS;
    List<Future<ClosingMessages>> pending =
        workers.stream()
            .map(worker -> workerThreads.submit(() -> worker.runWindow(round, startNanos)))
            .toList();
    List<ClosingMessages> closings = new ArrayList<>();
    for (Future<ClosingMessages> closing : pending) {
      closings.add(closing.get());
    }
    long[] closeCpuNanos = getNodeCpuNanos();
    long closeNanos = System.nanoTime();
    sendClosingMessages(workers, closings);
    long completionNanos = round.completionNanos.get(30, TimeUnit.SECONDS);
    long[] endCpuNanos = getNodeCpuNanos();
    round.checkResults();
    long splitNanos = Measurement.getMedian(closings, ClosingMessages::cpuNanos);
    return new Measurement(
        round.messageCount.sum(),
        round.byteCount.sum(),
        round.rowCount.sum(),
        subtract(endCpuNanos, startCpuNanos).sum(),
        subtract(endCpuNanos, closeCpuNanos).max().orElseThrow(),
        splitNanos,
        splitNanos + completionNanos - closeNanos);
  }

  private void sendClosingMessages(List<Worker> workers, List<ClosingMessages> closings)
      throws InterruptedException, ExecutionException {
    List<Callable<Boolean>> senders = new ArrayList<>();
    for (int nodeId = 0; nodeId < Window.NODE_COUNT; nodeId++) {
      int firstIndex = nodeId;
      senders.add(
          () -> {
            for (int index = firstIndex; index < workers.size(); index += Window.NODE_COUNT) {
              workers.get(index).sendClosingMessages(closings.get(index));
            }
            return true;
          });
    }
    for (Future<Boolean> sender : workerThreads.invokeAll(senders)) {
      sender.get();
    }
  }

  private long[] getNodeCpuNanos() {
    return nodes.stream().mapToLong(Node::getCpuNanos).toArray();
  }

  private static LongStream subtract(long[] later, long[] earlier) {
    return IntStream.range(0, later.length).mapToLong(index -> later[index] - earlier[index]);
  }
}
