package dev.spillway.simulator.cluster;

import dev.spillway.codec.Release;
import dev.spillway.dataflow.Dataflow;
import dev.spillway.dataflow.routing.Router;
import dev.spillway.dataflow.routing.RouterConfig;
import dev.spillway.dataflow.runtime.ComputeThreads;
import dev.spillway.dataflow.runtime.WindowTimeline;
import dev.spillway.dataflow.table.MirrorFeed;
import dev.spillway.dataflow.table.TableReader;
import dev.spillway.engine.mirror.MirrorSource;
import dev.spillway.log.LogListener;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.result.ResultStream;
import dev.spillway.log.state.window.Slice;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.Host;
import dev.spillway.simulator.environment.SimulatedConnection.Side;
import dev.spillway.simulator.environment.SimulatedDisk;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.simulator.environment.SimulatedScheduler;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.WorkerIdentity;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run of a node: the production log, router and dataflow on simulated threads. */
public final class NodeProcess {
  private static final DelayDistribution LOOP_DELAY = DelayDistribution.uniform(0, 50_000);
  private static final DelayDistribution COMPUTE_DELAY = DelayDistribution.uniform(0, 1_000_000);
  private static final int MAX_WORKER_COUNT = 10_000;

  private final World world;
  private final Machine machine;
  private final int nodeId;
  private final Release release;
  private final WorkerHosts workerHosts;
  private final SimulatedProcess process;
  private final SimulatedScheduler mainLoop;
  private final SimulatedScheduler consensusLoop;
  private final ReplicatedLog log;
  private final Router router;
  private final Dataflow dataflow;
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private CompletableFuture<Void> nextPublication = new CompletableFuture<>();
  private final SimulatedResidents residents;
  private MirrorSource mirrors = MirrorSource.NONE;

  /** It has no random faults, because a damaged file of a merge stops the node. */
  private final SimulatedDisk spillDisk = new SimulatedDisk(new SplittableRandom(0));

  private @Nullable SimulatedProcess launcher;

  NodeProcess(World world, Machine machine, LogConfig config, WorkerHosts workerHosts) {
    this.world = world;
    this.machine = machine;
    this.workerHosts = workerHosts;
    nodeId = machine.getNodeId();
    release = config.release();
    process = world.createProcess(machine.toString(), machine.getHost());
    if (world.scenario().hasRollingUpgrade()) {
      process.expectFailure(failure -> RollingUpgrade.replaceRefusedRelease(machine, failure));
    }
    mainLoop = process.createScheduler(LOOP_DELAY);
    DelayDistribution diskDelay = world.scenario().diskDelay();
    consensusLoop =
        process.createScheduler(
            LOOP_DELAY.withStalls(diskDelay.stallProbability() / 10, diskDelay.maxStallNanos()));
    PeerNetwork network = world.network().attachNode(nodeId, process);
    log = new ReplicatedLog(config, createLogEnvironment(machine, network, registry));
    RouterConfig routerConfig =
        RouterConfig.forNodeCores(world.scenario().workers().hardware().nodeCores())
            .withWarmUpMillis(1)
            .withMaxWorkers(MAX_WORKER_COUNT)
            .withForcedWorkers(world.scenario().workers().forcedCount());
    residents =
        new SimulatedResidents(
            this, workerHosts, routerConfig.residentCount(), this::restartOnExit);
    router = new Router(routerConfig, log, machine.getClock(), mainLoop, registry, residents);
    Dataflow.Environment environment =
        new Dataflow.Environment(
            log,
            router,
            log.getNetwork(),
            machine.getClock(),
            mainLoop,
            ComputeThreads.start(1, _ -> process.createScheduler(COMPUTE_DELAY)),
            spillDisk.mount(process, "spill"),
            /* reservedDiskBytes= */ 0);
    dataflow = new Dataflow(world.scenario().dataflow(), environment, registry);
  }

  public ReplicatedLog getLog() {
    return log;
  }

  Release getRelease() {
    return release;
  }

  public SimulatedScheduler getMainLoop() {
    return mainLoop;
  }

  public SimulatedScheduler getConsensusLoop() {
    return consensusLoop;
  }

  public SimulatedDisk getSpillDisk() {
    return spillDisk;
  }

  public PrometheusRegistry getRegistry() {
    return registry;
  }

  public TableReader getTableReader() {
    return dataflow.getTableReader();
  }

  MirrorFeed getMirrorFeed() {
    return dataflow.getMirrorFeed();
  }

  /** Returns the mirrors of the resident executors. */
  MirrorSource getMirrors() {
    return mirrors;
  }

  public WindowTimeline getTimeline() {
    return dataflow.getTimeline();
  }

  public boolean isServing() {
    return !process.isPaused() && log.isServing();
  }

  /** Makes a client's request on the main loop. A request that fails gets no answer. */
  public <T> void call(
      Function<ReplicatedLog, CompletableFuture<T>> request, Consumer<T> onAnswer) {
    mainLoop.execute(
        () -> {
          var _ =
              request
                  .apply(log)
                  .thenAccept(
                      answer -> {
                        if (process.isAlive()) {
                          world.time().schedule(0, () -> onAnswer.accept(answer));
                        }
                      });
        });
  }

  /** Returns a future that completes on the main loop when this node has a new window. */
  public CompletableFuture<Void> getNextPublication() {
    return nextPublication;
  }

  void start() {
    world.history().record(checker -> checker.onProcessStarted(nodeId));
    log.addListener(new HistoryRecorder());
    mainLoop.execute(
        () -> {
          router.start();
          dataflow.start();
          try {
            log.loadChunks();
            log.start();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          workerHosts.addNode(this);
          mirrors = SimulatedMirrors.startInNode(world, this);
          residents.startMissingExecutors();
          if (workerHosts.getSharedHosts().isEmpty()) {
            startLauncher(null);
          }
          workerHosts.getSharedHosts().forEach(this::startLauncher);
        });
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public int getWorkerCount() {
    return router.getStatus().workerCount();
  }

  ExecutorDefect getExecutorDefect() {
    return machine.getExecutorDefect();
  }

  Side getWorkerSide(WorkerIdentity identity) {
    return new Side(
        process,
        mainLoop,
        connection ->
            router.acceptWorker(new TaskRecorder(connection, world.history(), log), identity));
  }

  Side getLauncherSide() {
    return new Side(process, mainLoop, router::acceptLauncher);
  }

  @Nullable SimulatedProcess findLauncher() {
    return launcher;
  }

  private LogEnvironment createLogEnvironment(
      Machine machine, PeerNetwork network, PrometheusRegistry registry) {
    DelayDistribution diskDelay = world.scenario().diskDelay();
    return new LogEnvironment(
        machine.getClock(),
        network,
        new SplittableRandom(world.random().nextLong()),
        mainLoop,
        consensusLoop,
        process.createScheduler(LOOP_DELAY),
        process.createWriterLoop(LOOP_DELAY, diskDelay),
        process.createWriterLoop(LOOP_DELAY, diskDelay),
        process.createDiskScheduler(diskDelay),
        process.createDiskScheduler(diskDelay),
        machine.getDisk().mount(process, "consensus"),
        machine.getDisk().mount(process, "chunks"),
        registry);
  }

  private void startLauncher(@Nullable Host sharedHost) {
    launcher = SimulatedLauncher.start(world, this, workerHosts, sharedHost);
    restartOnExit(launcher, () -> startLauncher(sharedHost));
  }

  private void restartOnExit(SimulatedProcess child, Runnable restart) {
    process.addExitListener(_ -> child.kill());
    child.addExitListener(_ -> world.runAfter(10, 500, () -> mainLoop.execute(restart)));
  }

  private final class HistoryRecorder implements LogListener {
    /** A snapshot can contain windows whose publication no node has reported. */
    @Override
    public void onReset() {
      for (int streamId : List.of(ResultIndex.WINDOW_RECEIPTS, ResultIndex.DEAD_LETTERS)) {
        ResultStream stream = log.getState().getResults().findStream(streamId).orElseThrow();
        stream.getEntries().forEach(windows -> onPublished(streamId, windows));
      }
    }

    @Override
    public void onInputCommitted(Slice slice, SliceInput unit, InputChunk chunk) {
      recordEvent(checker -> checker.onInputCommitted(slice.tableId(), chunk));
    }

    @Override
    public void onPublished(int streamId, PublishedWindows windows) {
      recordEvent(checker -> checker.onPublished(windows));
      CompletableFuture<Void> publication = nextPublication;
      nextPublication = new CompletableFuture<>();
      publication.complete(null);
    }

    @Override
    public void onEntryApplied() {
      mainLoop.runUncharged(
          () -> world.history().recordEntry(nodeId, log.getState(), log.isServing()));
    }

    private void recordEvent(Consumer<Checker> event) {
      mainLoop.runUncharged(() -> world.history().record(event));
    }
  }
}
