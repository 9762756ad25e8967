package dev.spillway.server.node;

import dev.spillway.dataflow.Dataflow;
import dev.spillway.dataflow.routing.Router;
import dev.spillway.dataflow.routing.scaling.NodeHeadroom;
import dev.spillway.dataflow.runtime.ComputeThreads;
import dev.spillway.dataflow.table.MirrorFeed;
import dev.spillway.log.LogListener;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.ResultSpace;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.server.catalog.CatalogBudget;
import dev.spillway.server.catalog.CatalogService;
import dev.spillway.server.catalog.JarServer;
import dev.spillway.server.catalog.StartupScripts;
import dev.spillway.server.config.ListenerConfig;
import dev.spillway.server.config.NodeConfig;
import dev.spillway.server.http.HttpEndpoint;
import dev.spillway.server.http.HttpSettings;
import dev.spillway.server.kafka.KafkaServer;
import dev.spillway.server.kafka.produce.ProducerThrottle;
import dev.spillway.server.kafka.wire.ConnectionLimits;
import dev.spillway.server.log.LogAccess;
import dev.spillway.server.migration.Migration;
import dev.spillway.server.streams.ResultArchiver;
import dev.spillway.transport.Address;
import dev.spillway.transport.Clock;
import dev.spillway.transport.ExecutorScheduler;
import dev.spillway.transport.FatalErrors;
import dev.spillway.transport.FileDisk;
import dev.spillway.transport.Scheduler;
import dev.spillway.transport.netty.EventLoops;
import dev.spillway.transport.netty.NettyTransport;
import dev.spillway.transport.netty.ReleaseGate;
import dev.spillway.transport.netty.TransportSettings;
import dev.spillway.transport.security.TlsSettings;
import dev.spillway.worker.process.CpuMeter;
import dev.spillway.worker.process.ResidentExecutors;
import dev.spillway.worker.process.WorkerCommand;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Deque;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles a node from its configuration, and takes it apart in reverse order. One per process.
 */
public final class Node implements AutoCloseable {
  public static final String RAFT_DIRECTORY = "raft";
  public static final String CHUNK_DIRECTORY = "chunks";

  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration HAND_OVER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** One Kafka event loop serves the connections of this many cores. */
  private static final int CORES_PER_KAFKA_LOOP = 4;

  private final NodeConfig config;
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();

  /** Never closed: the writer threads may use the directory until the process ends. */
  private final DataDirectory directory;

  private final FeatureLevelFile levelFile;

  /** Locks the data directory for the life of the process. */
  public Node(NodeConfig config) throws IOException {
    this.config = config;
    levelFile = new FeatureLevelFile(config.dataDirectory());
    directory = DataDirectory.lock(config.dataDirectory(), "node " + config.log().nodeId());
  }

  /**
   * Starts the node, and returns when it has been drained and removed from the cluster.
   *
   * @throws dev.spillway.server.config.ConfigurationException if a SQL file is invalid
   */
  public void run() throws IOException, InterruptedException {
    int nodeId = config.log().nodeId();
    StartupScripts scripts = new StartupScripts(config);

    WorkerCommand executorCommand = config.process().createWorkerCommand();
    ResidentExecutors residents =
        new ResidentExecutors(
            executorCommand,
            config.listeners().advertised().internal(),
            config.router().residentCount());
    NettyTransport transport = addResource(createTransport());
    Scheduler mainLoop = transport.getMainLoop();
    ReplicatedLog log = new ReplicatedLog(config.log(), createLogEnvironment(transport));
    followFeatureLevel(log, transport.getReleaseGate());
    Future<?> chunkLoading = startLoadingChunks(log);
    LogAccess access = new LogAccess(log, mainLoop);
    CatalogService catalogs =
        new CatalogService(
            access,
            config.process().getJarCache(),
            config.process().udfJars(),
            new CatalogBudget(Runtime.getRuntime().maxMemory(), config.maxUdfPoolCount()),
            scripts::isPending);
    log.addListener(catalogs);
    Router router = new Router(config.router(), log, Clock.SYSTEM, mainLoop, registry, residents);
    Dataflow dataflow =
        new Dataflow(
            config.dataflow(),
            new Dataflow.Environment(
                log,
                router,
                log.getNetwork(),
                Clock.SYSTEM,
                mainLoop,
                ComputeThreads.start(Runtime.getRuntime().availableProcessors(), Node::startThread),
                new LazyFileDisk(directory.resolve("spill")),
                config.log().reservedDiskBytes()),
            registry);
    LogNodeService service =
        new LogNodeService(
            log,
            mainLoop,
            access,
            catalogs,
            dataflow,
            transport.getReleaseGate(),
            config.security(),
            registry);
    // Whatever can fail comes before the log starts, so that a failed start fences no incarnation.
    KafkaServer kafka = startEndpoints(service);
    awaitLoading(chunkLoading);
    // Promotes what the start-up has allocated, which a young collection would copy under load.
    System.gc();
    CompletableFuture.runAsync(router::start, mainLoop)
        .thenRunAsync(dataflow::start, mainLoop)
        .join();
    log.start();
    startCpuMeter(router, mainLoop);
    new ResultArchiver(log, mainLoop, registry).start();
    MirrorFeed mirrors = dataflow.getMirrorFeed();
    executorCommand
        .getMirrorKeeper()
        .start(
            request ->
                CompletableFuture.completedFuture(request)
                    .thenComposeAsync(mirrors::pollLocally, mainLoop)
                    .join(),
            ResultSpace.getMinFreeBytes(config.log().reservedDiskBytes()),
            LOG::warn);
    transport.setTicketRedeemer(router::redeemTicket);
    WorkerKeyGate keyGate = new WorkerKeyGate(System::nanoTime, residents::isRunning);
    mainLoop.repeat(WorkerKeyGate.CHECK_INTERVAL_MILLIS, keyGate::checkConnections);
    transport.bind(
        (connection, keyId) ->
            keyGate.acceptWorker(
                connection,
                keyId,
                new JarServer(
                    log,
                    mirrors,
                    connection,
                    () -> router.acceptWorker(connection, keyId.identity()))),
        connection ->
            keyGate.acceptLauncher(
                connection,
                new JarServer(log, mirrors, connection, () -> router.acceptLauncher(connection))));
    addResource(residents).start();
    addResource(() -> awaitShutdownStep(log::awaitFinishedUnits, mainLoop));
    addResource(() -> service.stopServing(DRAIN_TIMEOUT));
    addResource(() -> awaitShutdownStep(log::shutDown, mainLoop));
    LOG.info("Node {} listens on {}", nodeId, config.listeners().advertised());
    // This takes as long as an election, so the two overlap.
    JvmMetrics.builder().register(registry);

    service.setUnreadyReason(Optional.of("the SQL files are not applied yet"));
    waitUntil(() -> log.isServing() || log.getRemoval().isDone());
    if (log.getRemoval().isDone()) {
      return;
    }
    new Migration(access, catalogs, service.getResults(), config.dataDirectory()).run();
    // Earlier, all clients would reconnect in a loop. See journal/restart-time.md.
    kafka.startListening();
    StartupSettings settings = new StartupSettings(config, access);
    settings.reportCapacity();
    settings.logDifferences();
    scripts.createCatalog(access, catalogs);
    catalogs.logOutdatedFunctions();
    scripts.logDifferences(access, catalogs);
    service.setUnreadyReason(Optional.of("the resident executor is starting"));
    waitUntil(
        () ->
            access.isRemoved()
                || access.read(_ -> router.getStatus().readyResidentCount() > 0).join());
    service.setUnreadyReason(Optional.of("the merge is warming up"));
    BooleanSupplier isWarmedUp = access.read(_ -> dataflow.createWarmUpCondition()).join();
    waitUntil(() -> access.read(_ -> isWarmedUp.getAsBoolean()).join());
    service.setUnreadyReason(Optional.empty());
    log.getRemoval().join();
  }

  /** Answers the input that was accepted, and then closes every connection. */
  @Override
  public synchronized void close() {
    for (AutoCloseable resource = resources.poll(); resource != null; resource = resources.poll()) {
      try {
        resource.close();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } catch (Exception e) {
        LOG.warn("A step of the shutdown failed", e);
      }
    }
  }

  /** Has its own thread, because /proc/stat is slow to read on a large host. */
  private static void startCpuMeter(Router router, Scheduler mainLoop) {
    CpuMeter meter = new CpuMeter();
    startThread("cpu-meter")
        .repeat(
            NodeHeadroom.SAMPLE_MILLIS,
            () -> {
              double busyShare = meter.measureBusyShare();
              mainLoop.execute(() -> router.recordCpuLoad(meter.getCpus(), busyShare));
            });
  }

  private void followFeatureLevel(ReplicatedLog log, ReleaseGate gate) {
    log.addListener(
        new LogListener() {
          @Override
          public void onFeatureLevel(int level) {
            gate.raiseFeatureLevel(level);
            Thread.ofVirtual().name("feature-level").start(() -> levelFile.raiseLevel(level));
          }
        });
  }

  /** The disk is read while the main thread loads the classes of the other parts. */
  private static Future<?> startLoadingChunks(ReplicatedLog log) {
    FutureTask<?> loading =
        new FutureTask<>(
            () -> {
              log.loadChunks();
              return log;
            });
    Thread.ofPlatform().daemon().name("chunk-loader").start(loading);
    return loading;
  }

  private static void awaitLoading(Future<?> loading) throws IOException, InterruptedException {
    try {
      loading.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw new IllegalStateException("cannot load the stored chunks", e.getCause());
    }
  }

  /** After the timeout, the others recover from the exit as from a crash. */
  private static void awaitShutdownStep(
      Supplier<CompletableFuture<Void>> step, Scheduler mainLoop) {
    CompletableFuture.completedFuture(step)
        .thenComposeAsync(Supplier::get, mainLoop)
        .completeOnTimeout(null, HAND_OVER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  private NettyTransport createTransport() throws IOException {
    ListenerConfig listeners = config.listeners();
    Address address = listeners.advertised().internal();
    return new NettyTransport(
        new TransportSettings(
            config.log().nodeId(),
            listeners.getBindAddress(address.port()),
            address,
            config.log().release(),
            config.process().secret(),
            config.process().internalCaFile() == null ? null : listeners.tls()),
        registry,
        FatalErrors::halt);
  }

  private LogEnvironment createLogEnvironment(NettyTransport transport) throws IOException {
    return new LogEnvironment(
        Clock.SYSTEM,
        transport.getPeerNetwork(),
        new Random(new SecureRandom().nextLong()),
        transport.getMainLoop(),
        transport.startLoop("consensus"),
        transport.startLoop("stall-meter"),
        transport.startLoop("input-writer"),
        transport.startLoop("result-writer"),
        startThread("chunk-reader"),
        startThread("snapshot-writer"),
        new FileDisk(directory.resolve(RAFT_DIRECTORY)),
        new FileDisk(directory.resolve(CHUNK_DIRECTORY)),
        registry);
  }

  private KafkaServer startEndpoints(LogNodeService service) throws IOException {
    ListenerConfig listeners = config.listeners();
    TlsSettings files = listeners.tls();
    SslContext tls =
        files == null
            ? null
            : SslContextBuilder.forServer(
                    files.certificateFile().toFile(), files.keyFile().toFile())
                .build();
    EventLoopGroup kafkaLoops =
        EventLoops.createGroup(
            "kafka",
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_KAFKA_LOOP));
    addResource(
        () -> kafkaLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await(2, TimeUnit.SECONDS));
    HttpSettings http =
        HttpSettings.withDefaults(new InetSocketAddress(listeners.bindHost(), listeners.httpPort()))
            .withAllowedOrigins(listeners.allowedOrigins());
    http = listeners.maxHttpConnections().map(http::withMaxConnections).orElse(http);
    addResource(HttpEndpoint.start(http.withTls(tls), service, config.security(), registry));
    KafkaServer kafka =
        addResource(
            new KafkaServer(
                service,
                config.security(),
                kafkaLoops,
                listeners.getBindAddress(listeners.kafkaPort()),
                tls,
                registry,
                ConnectionLimits.DEFAULT,
                new ProducerThrottle(config.smallRequestsPerSecond(), System.nanoTime())));
    if (tls == null && !config.security().isCleartextAllowed()) {
      LOG.warn(
          "Without TLS or security.allow-cleartext, only Kafka clients with SCRAM can authenticate");
    }
    return kafka;
  }

  private static Scheduler startThread(String name) {
    return ExecutorScheduler.startThread(name, FatalErrors::halt);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
