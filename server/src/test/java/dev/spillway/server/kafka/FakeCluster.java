package dev.spillway.server.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.Leadership;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.InitRefusal;
import dev.spillway.log.state.LostInput.DamagedWindow;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.SourcePosition;
import dev.spillway.log.state.membership.KeyGroupOwners;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.server.api.BackupService;
import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.ClusterStatus;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.RetentionService;
import dev.spillway.server.api.Revision;
import dev.spillway.server.api.UpgradeService;
import dev.spillway.server.api.WindowTiming;
import dev.spillway.server.kafka.group.GroupCoordinator;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.produce.ProducerThrottle;
import dev.spillway.server.kafka.wire.ConnectionLimits;
import dev.spillway.sql.SqlFile;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.transport.Address;
import dev.spillway.transport.netty.EventLoops;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Real Kafka endpoints on loopback, over one in-memory state that the test controls. */
final class FakeCluster implements AutoCloseable {
  static final String TABLE = "events";
  static final String AT_LEAST_ONCE_TABLE = "logs";
  static final String VIEW = "totals";
  static final int PARTITION_COUNT = 2;
  static final long ARRIVAL_MILLIS = 1_700_000_000_123L;
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The metrics of the node that started last. */
  PrometheusRegistry registry;

  private static final String VIEW_SQL =
      """
      CREATE VIEW totals AS SELECT window_start, k, COUNT(*) AS n
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, k;
      """;

  private static final Catalog CATALOG =
      new SqlPlanner(FakeCluster.class.getClassLoader())
          .apply(
              Catalog.EMPTY,
              """
              CREATE TABLE events (k STRING, t AS PROCTIME());
              CREATE TABLE logs (k STRING) WITH ('delivery' = 'at-least-once');
              """
                  + VIEW_SQL);

  record Append(int nodeId, ProducerBatch batch) {}

  final FakeStreams streams = new FakeStreams();
  final List<Append> appends = new CopyOnWriteArrayList<>();
  final Map<String, String> values = new ConcurrentHashMap<>();
  final Set<Integer> isolatedNodeIds = ConcurrentHashMap.newKeySet();
  volatile Function<ProducerBatch, CompletableFuture<AppendResult>> sequencer =
      batch -> completedFuture(commitAt(batch.key().sequence()));
  volatile long pausedNanos;
  volatile Runnable onReadBarrier = () -> {};
  volatile String lastReadPrefix = "";
  volatile Map<Long, SourcePosition> sourcePositions = Map.of();
  volatile long clusterTimeMillis = ARRIVAL_MILLIS;
  volatile long maxExpiryTimeMillis = Long.MAX_VALUE;

  /** Completes the reads and writes of the key-value store. */
  volatile Executor valueSequencer = Runnable::run;

  private volatile long clusterId = 42;
  private final EventLoopGroup eventLoops = EventLoops.createGroup("kafka-test", 1);
  private final Map<Integer, KafkaServer> servers = new ConcurrentHashMap<>();
  private final Map<Integer, Member> members = new HashMap<>();
  private final AtomicLong nextProducerId = new AtomicLong();
  private final List<Runnable> clusterListeners = new CopyOnWriteArrayList<>();
  private volatile Catalog currentCatalog = CATALOG;
  private volatile Leadership leadership = new Leadership(0, 0);
  private volatile Membership membership = Membership.EMPTY;

  static AppendResult commitAt(long baseOffset) {
    return new AppendResult(AppendResult.Status.COMMITTED, baseOffset, ARRIVAL_MILLIS, "");
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNanos) {
        throw new AssertionError("the condition is still false after " + TIMEOUT);
      }
      Thread.sleep(5);
    }
  }

  /** As before a node has read its log. */
  void clearClusterId() {
    clusterId = 0;
  }

  /** A restore or a forced recovery changes the id. */
  void setClusterId(long clusterId) {
    this.clusterId = clusterId;
  }

  void startNode(int nodeId) throws IOException {
    startNode(nodeId, FakeSecurity.OPEN, null, ConnectionLimits.DEFAULT);
  }

  void startNode(int nodeId, ClientSecurity security, SslContext tls, ConnectionLimits limits)
      throws IOException {
    registry = new PrometheusRegistry();
    var server =
        new KafkaServer(
            new FakeNode(nodeId),
            security,
            eventLoops,
            new Address("127.0.0.1", 0),
            tls,
            registry,
            limits,
            new ProducerThrottle(Double.MAX_VALUE, System.nanoTime()));
    server.startListening(() -> pausedNanos);
    servers.put(nodeId, server);
    setLive(nodeId, true);
  }

  GroupCoordinator createCoordinator(int nodeId) {
    var node = new FakeNode(nodeId);
    return new GroupCoordinator(node, new MetadataCache(node), eventLoops.next());
  }

  /** Returns once the nodes' event loop has run the tasks that it has now. */
  void awaitEventLoop() {
    eventLoops.submit(() -> {}).syncUninterruptibly();
  }

  GroupCoordinator getCoordinator(int nodeId) {
    return servers.get(nodeId).getCoordinator();
  }

  void stopNode(int nodeId) {
    setLive(nodeId, false);
    servers.remove(nodeId).close();
  }

  void setLive(int nodeId, boolean isLive) {
    setMember(nodeId, isLive, Member.WARM_STEP);
  }

  void setRampStep(int nodeId, int rampStep) {
    setMember(nodeId, true, rampStep);
  }

  private void setMember(int nodeId, boolean isLive, int rampStep) {
    var address = new Address("127.0.0.1", getPort(nodeId));
    var addresses = new NodeAddresses(address, address, address);
    members.put(nodeId, new Member(nodeId, nodeId + 1, 0, addresses, isLive, false, 0, rampStep));
    membership = new Membership(membership.getEpoch() + 1, List.copyOf(members.values()));
    clusterListeners.forEach(Runnable::run);
  }

  void dropView() {
    currentCatalog =
        new SqlPlanner(FakeCluster.class.getClassLoader())
            .apply(currentCatalog, "DROP VIEW totals");
    clusterListeners.forEach(Runnable::run);
  }

  /** Drops {@link #VIEW}, and creates it with a new id in a second script. */
  void recreateView() {
    var planner = new SqlPlanner(FakeCluster.class.getClassLoader());
    currentCatalog = planner.apply(planner.apply(currentCatalog, "DROP VIEW totals"), VIEW_SQL);
    clusterListeners.forEach(Runnable::run);
  }

  void electLeader(int nodeId) {
    leadership = new Leadership(nodeId, leadership.term() + 1);
    clusterListeners.forEach(Runnable::run);
  }

  int getPort(int nodeId) {
    return servers.get(nodeId).getPort();
  }

  Map<String, Object> createConfig(Map<String, ?> overrides) {
    Map<String, Object> config = new HashMap<>(overrides);
    config.put(
        "bootstrap.servers",
        servers.values().stream()
            .map(server -> "127.0.0.1:" + server.getPort())
            .collect(Collectors.joining(",")));
    return config;
  }

  KafkaProducer<String, String> createProducer(Map<String, ?> overrides) {
    return new KafkaProducer<>(
        createConfig(overrides), new StringSerializer(), new StringSerializer());
  }

  KafkaConsumer<String, String> createConsumer(Map<String, ?> overrides) {
    return new KafkaConsumer<>(
        createConfig(overrides), new StringDeserializer(), new StringDeserializer());
  }

  @Override
  public void close() {
    servers.values().forEach(KafkaServer::close);
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private final class FakeNode implements NodeService {
    private final int nodeId;

    FakeNode(int nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public ClusterView getCluster() {
      var settings = new ClusterSettings(PARTITION_COUNT, PARTITION_COUNT, 60_000, 1 << 20);
      Catalog catalog = currentCatalog;
      boolean isServing = !isolatedNodeIds.contains(nodeId);
      Map<Integer, Integer> partitionCounts =
          catalog.views().stream()
              .collect(Collectors.toMap(ViewDefinition::id, settings::getResultGroupCount));
      return new ClusterView(
          nodeId,
          clusterId,
          isServing,
          leadership,
          settings,
          membership,
          KeyGroupOwners.EMPTY.rebalance(settings.keyGroupCount(), membership),
          catalog,
          partitionCounts,
          Map.of());
    }

    @Override
    public CompletableFuture<?> awaitLatestCluster() {
      return CompletableFuture.runAsync(() -> {}, valueSequencer);
    }

    @Override
    public void addClusterListener(Runnable listener) {
      clusterListeners.add(listener);
    }

    @Override
    public CompletableFuture<Long> getTableEndOffset(int tableId, int partition) {
      return completedFuture(
          appends.stream().filter(append -> append.batch().partition() == partition).count());
    }

    @Override
    public CompletableFuture<Boolean> reportSourceTimes(
        int tableId, Map<Long, Long> copiedMillisBySource) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Map<Long, SourcePosition>> getSourcePositions(
        int tableId, Set<Long> sourceIds) {
      return completedFuture(sourcePositions);
    }

    @Override
    public void countNonIdempotentBatch(int tableId, String clientId) {}

    @Override
    public OptionalLong allocateProducerId() {
      return OptionalLong.of(nextProducerId.incrementAndGet());
    }

    @Override
    public CompletableFuture<AppendResult> append(ProducerBatch batch) {
      CompletableFuture<AppendResult> outcome = sequencer.apply(batch);
      appends.add(new Append(nodeId, batch));
      return outcome;
    }

    @Override
    public CompletableFuture<Map<RetentionService.Subscription, RetentionService.Lag>>
        loadGroupLags(boolean isLocalOnly, Executor executor) {
      return CompletableFuture.completedFuture(Map.of());
    }

    @Override
    public List<WindowTiming> listWindowTimings(int limit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public BackupService getBackups() {
      throw new UnsupportedOperationException();
    }

    @Override
    public UpgradeService getUpgrades() {
      throw new UnsupportedOperationException();
    }

    @Override
    public RetentionService getRetention() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Optional<String>> readRow(
        int tableId, String key, IntPredicate canDecode) {
      throw new UnsupportedOperationException();
    }

    @Override
    public ResultStreams getResults() {
      return streams;
    }

    @Override
    public long getClusterTimeMillis() {
      return clusterTimeMillis;
    }

    @Override
    public long computeAgeMillis(long sinceMillis) {
      return Math.min(clusterTimeMillis, maxExpiryTimeMillis) - sinceMillis;
    }

    @Override
    public CompletableFuture<Boolean> putValues(int epoch, Map<String, String> entries) {
      return CompletableFuture.supplyAsync(
          () -> {
            if (epoch != membership.getEpoch()) {
              throw new UnavailableException("membership epoch " + epoch + " has ended");
            }
            entries.forEach(
                (key, value) -> values.compute(key, (_, _) -> value.isEmpty() ? null : value));
            return true;
          },
          valueSequencer);
    }

    @Override
    public CompletableFuture<Map<String, String>> getValues(String prefix) {
      onReadBarrier.run();
      lastReadPrefix = prefix;
      Map<String, String> matches = new HashMap<>(values);
      matches.keySet().removeIf(key -> !key.startsWith(prefix));
      return CompletableFuture.supplyAsync(() -> matches, valueSequencer);
    }

    @Override
    public Optional<String> getUnreadyReason() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ClusterStatus> getStatus() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<SqlResult> executeSql(String script, Precondition precondition) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<SqlResult> executeFiles(
        List<SqlFile> files, boolean isChangedOnly, Precondition precondition) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Revision getRevision() {
      return new Revision(1, 7);
    }

    @Override
    public CompletableFuture<String> explain(String viewNameOrSql) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Boolean> readmitNode(int nodeId, Precondition precondition) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Optional<InitRefusal>> requestInit() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<DamagedWindow>> skipWindows(
        int tableId, Precondition precondition) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Boolean> skipRecord(
        ViewDefinition view, int partition, long offset, Precondition precondition) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Boolean> drainNode(int drainedNodeId, Precondition precondition) {
      throw new UnsupportedOperationException();
    }
  }
}
