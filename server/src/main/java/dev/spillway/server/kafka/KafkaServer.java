package dev.spillway.server.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.StallDetector;
import dev.spillway.server.kafka.fetch.FetchHandler;
import dev.spillway.server.kafka.fetch.ListOffsetsHandler;
import dev.spillway.server.kafka.group.ConsumerHeartbeatHandler;
import dev.spillway.server.kafka.group.GroupAdminHandler;
import dev.spillway.server.kafka.group.GroupCoordinator;
import dev.spillway.server.kafka.group.MembershipHandler;
import dev.spillway.server.kafka.group.OffsetHandler;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.metadata.MetadataHandler;
import dev.spillway.server.kafka.metadata.OutageHold;
import dev.spillway.server.kafka.metadata.TopicAdminHandler;
import dev.spillway.server.kafka.produce.ProduceHandler;
import dev.spillway.server.kafka.produce.ProducerThrottle;
import dev.spillway.server.kafka.produce.SourcePositionHandler;
import dev.spillway.server.kafka.produce.SourceTimeHandler;
import dev.spillway.server.kafka.sasl.SaslHandler;
import dev.spillway.server.kafka.wire.ApiDispatcher;
import dev.spillway.server.kafka.wire.ConcurrencyLimiter;
import dev.spillway.server.kafka.wire.ConnectionInitializer;
import dev.spillway.server.kafka.wire.ConnectionLimits;
import dev.spillway.transport.Address;
import dev.spillway.transport.netty.EventLoops;
import dev.spillway.transport.netty.ReadBufferAllocator;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** The Kafka protocol endpoint of a node: tables are topics to produce to, views to consume. */
public final class KafkaServer implements AutoCloseable {
  /** Large enough that one system call reads a typical request. */
  private static final int READ_BUFFER_BYTES = 64 * 1024;

  /** The rest of a response waits in the node, where {@link ConnectionLimits} bounds it. */
  private static final int MAX_UNSENT_SOCKET_BYTES = 32 * 1024;

  private final GroupCoordinator coordinator;
  private final ConnectionInitializer connections;
  private final ServerBootstrap bootstrap;
  private final Address address;
  private @Nullable Channel listener;

  /**
   * Checks that {@code address} is available. The caller owns {@code eventLoops}, and must close
   * this first.
   */
  public KafkaServer(
      NodeService node,
      ClientSecurity security,
      EventLoopGroup eventLoops,
      Address address,
      @Nullable SslContext tls,
      PrometheusRegistry registry,
      ConnectionLimits limits,
      ProducerThrottle throttle)
      throws IOException {
    var cache = new MetadataCache(node);
    coordinator = new GroupCoordinator(node, cache, eventLoops.next());
    var outageHold = new OutageHold(node, cache);
    var dispatcher = new ApiDispatcher(node::getCluster, outageHold::awaitService);
    dispatcher.addRoute(
        ApiKeys.METADATA, 12, new ConcurrencyLimiter(new MetadataHandler(cache, outageHold)));
    addDataRoutes(dispatcher, node, cache, throttle, limits, registry);
    addGroupRoutes(dispatcher, node, coordinator, cache);
    var sasl = new SaslHandler(security, tls != null);
    dispatcher.addImmediateRoute(ApiKeys.SASL_HANDSHAKE, 1, sasl::selectMechanism);
    dispatcher.addImmediateRoute(ApiKeys.SASL_AUTHENTICATE, 2, sasl::authenticate);
    connections = new ConnectionInitializer(eventLoops, limits, security, tls, dispatcher);
    coordinator.setReturnListener(connections::retireAdminConnections);
    GaugeWithCallback.builder()
        .name("spillway_kafka_connections")
        .help("Open Kafka client connections")
        .callback(gauge -> gauge.call(connections.getConnectionCount()))
        .register(registry);
    this.address = address;
    bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            // With a heap of 512 MiB, the default allocator does not pool the read buffers.
            .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR, new ReadBufferAllocator(READ_BUFFER_BYTES, 1))
            .childHandler(connections);
    EventLoops.limitUnsentBytes(bootstrap, MAX_UNSENT_SOCKET_BYTES);
    // This only checks the port, and must not accept a client of a node that has no state yet.
    EventLoops.bind(bootstrap.clone().option(ChannelOption.AUTO_READ, false), address)
        .close()
        .awaitUninterruptibly();
  }

  /** Until this call, clients' connections are refused, which makes them back off. */
  public void startListening() throws IOException {
    startListening(System::nanoTime);
  }

  synchronized void startListening(LongSupplier nanoClock) throws IOException {
    StallDetector.watchListener(bootstrap, nanoClock);
    listener = EventLoops.bind(bootstrap, address);
  }

  GroupCoordinator getCoordinator() {
    return coordinator;
  }

  public synchronized int getPort() {
    return ((InetSocketAddress) Objects.requireNonNull(listener).localAddress()).getPort();
  }

  @Override
  public synchronized void close() {
    if (listener != null) {
      listener.close().awaitUninterruptibly();
    }
    coordinator.close();
    connections.closeConnections();
  }

  /** Produce and Fetch stop below version 13, which replaces topic names with ids. */
  private static void addDataRoutes(
      ApiDispatcher dispatcher,
      NodeService node,
      MetadataCache cache,
      ProducerThrottle throttle,
      ConnectionLimits limits,
      PrometheusRegistry registry) {
    var produce = new ProduceHandler(node, cache, throttle, registry);
    var topics = new TopicAdminHandler(cache);
    dispatcher.addRoute(ApiKeys.PRODUCE, 11, produce::produce);
    dispatcher.addImmediateRoute(ApiKeys.INIT_PRODUCER_ID, 5, produce::initProducerId);
    dispatcher.addRoute(
        ApiKeys.FETCH, 12, new FetchHandler(node, cache, limits.maxResponseBytes()));
    dispatcher.addRoute(
        ApiKeys.LIST_OFFSETS, 6, new ConcurrencyLimiter(new ListOffsetsHandler(node, cache)));
    dispatcher.addImmediateRoute(ApiKeys.CREATE_TOPICS, 7, topics::createTopics);
    dispatcher.addRoute(
        ApiKeys.DESCRIBE_CONFIGS,
        4,
        new ConcurrencyLimiter(request -> completedFuture(topics.describeConfigs(request))));
  }

  /** FindCoordinator and OffsetFetch stop below the versions that batch several groups. */
  private static void addGroupRoutes(
      ApiDispatcher dispatcher,
      NodeService node,
      GroupCoordinator coordinator,
      MetadataCache cache) {
    var membership = new MembershipHandler(coordinator, cache);
    var offsets = new OffsetHandler(coordinator, cache);
    var admin = new GroupAdminHandler(coordinator);
    dispatcher.addImmediateRoute(ApiKeys.FIND_COORDINATOR, 3, membership::findCoordinator);
    dispatcher.addRoute(ApiKeys.JOIN_GROUP, 9, membership::joinGroup);
    dispatcher.addRoute(ApiKeys.SYNC_GROUP, 5, membership::syncGroup);
    dispatcher.addRoute(ApiKeys.HEARTBEAT, 4, membership::renewSession);
    dispatcher.addRoute(ApiKeys.LEAVE_GROUP, 5, membership::leaveGroup);
    dispatcher.addRoute(
        ApiKeys.CONSUMER_GROUP_HEARTBEAT, 1, new ConsumerHeartbeatHandler(coordinator, cache));
    dispatcher.addRoute(
        ApiKeys.OFFSET_COMMIT, 9, new SourceTimeHandler(node, offsets::commitOffsets));
    dispatcher.addRoute(
        ApiKeys.OFFSET_FETCH,
        7,
        new ConcurrencyLimiter(new SourcePositionHandler(node, offsets::fetchOffsets)));
    dispatcher.addRoute(ApiKeys.LIST_GROUPS, 5, new ConcurrencyLimiter(admin::listGroups));
    dispatcher.addRoute(ApiKeys.DESCRIBE_GROUPS, 5, new ConcurrencyLimiter(admin::describeGroups));
    dispatcher.addRoute(ApiKeys.DELETE_GROUPS, 2, admin::deleteGroups);
  }
}
