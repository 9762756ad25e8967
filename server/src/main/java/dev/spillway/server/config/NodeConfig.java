package dev.spillway.server.config;

import dev.spillway.codec.Release;
import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.dataflow.routing.RouterConfig;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.SoleNodePolicy;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.config.migration.EarlierMemberRecord;
import dev.spillway.transport.Address;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The validated configuration of a node process.
 *
 * @param explicitKeys the keys that do not have their default
 */
public record NodeConfig(
    Path dataDirectory,
    List<Path> sqlFiles,
    ProcessConfig process,
    ListenerConfig listeners,
    ClientSecurity security,
    double smallRequestsPerSecond,
    long maxUdfPoolCount,
    LogConfig log,
    RouterConfig router,
    DataflowConfig dataflow,
    Set<String> explicitKeys) {
  private static final int DEFAULT_SMALL_REQUESTS_PER_CORE = 2000;
  private static final long DEFAULT_MAX_UDF_POOLS = 16;

  /** Throws {@link ConfigurationException} with every problem of {@code configuration}. */
  public static NodeConfig read(Configuration configuration, boolean isRecoveryForced) {
    int nodeId = configuration.get(Settings.NODE_ID, 0);
    if (!configuration.isSet(Settings.DATA_DIRECTORY)) {
      configuration.addProblem(Settings.DATA_DIRECTORY.key() + " is required");
    }
    Path dataDirectory = configuration.get(Settings.DATA_DIRECTORY, Path.of(""));
    ListenerConfig listeners = ListenerConfig.read(configuration, nodeId);
    ProcessConfig process =
        ProcessConfig.read(configuration, listeners.isLoopback(), dataDirectory.resolve("cache"));
    ClientSecurity security =
        new UserTable(
            configuration,
            listeners.isLoopback() || configuration.get(Settings.ALLOW_CLEARTEXT, false));
    if (!listeners.isLoopback() && security.getAnonymousUser().isPresent()) {
      configuration.addProblem(
          "a node that listens on "
              + listeners.bindHost().getHostAddress()
              + " needs a user: set user.NAME.rights, and user.NAME.password or user.NAME.token");
    }
    // Browsers reach a node on loopback through a proxy, whose requests look local.
    if (security.acceptsSignedTokens()
        && security.getAnonymousUser().isPresent()
        && !configuration.get(Settings.ALLOW_ANONYMOUS, false)) {
      configuration.addProblem(
          "a node that accepts signed tokens needs a user, or a request without a token would have"
              + " every right: set user.NAME.rights, and user.NAME.password or user.NAME.token. If"
              + " no proxy forwards requests to it, you can set "
              + Settings.ALLOW_ANONYMOUS.key()
              + " = true instead");
    }
    EarlierMemberRecord memberRecord = new EarlierMemberRecord(dataDirectory);
    boolean isAutoInitEnabled = readAutoInit(configuration, process.seeds(), memberRecord);
    configuration.checkValid();
    return new NodeConfig(
        dataDirectory,
        configuration.get(Settings.SQL_FILES, List.of()),
        process,
        listeners,
        security,
        readCoreCount(configuration)
            * configuration.get(Settings.SMALL_REQUESTS_PER_CORE, DEFAULT_SMALL_REQUESTS_PER_CORE),
        configuration.get(Settings.MAX_UDF_POOLS, DEFAULT_MAX_UDF_POOLS),
        new LogConfig(
            nodeId,
            Release.CURRENT,
            listeners.advertised(),
            indexByNodeId(process.seeds()),
            readClusterSettings(configuration, process.seeds().size()),
            readTiming(configuration),
            configuration.get(Settings.RESERVED_DISK_BYTES, LogConfig.DEFAULT_RESERVED_DISK_BYTES),
            configuration.get(
                Settings.MAX_EAGER_COPY_BYTES, LogConfig.DEFAULT_MAX_EAGER_COPY_BYTES),
            LogConfig.DEFAULT_SEGMENT_BYTES,
            LogConfig.DEFAULT_SNAPSHOT_INTERVAL,
            memberRecord.isDataDirectoryOutdated(nodeId)
                ? SoleNodePolicy.OUTDATED
                : readSoleNodePolicy(configuration),
            isAutoInitEnabled,
            isRecoveryForced),
        readRouter(configuration),
        readDataflow(configuration),
        Set.copyOf(configuration.getEntries().keySet()));
  }

  private static SoleNodePolicy readSoleNodePolicy(Configuration configuration) {
    return configuration
        .find(Settings.RESUME_ALONE)
        .map(isAllowed -> isAllowed ? SoleNodePolicy.RESUME_ALONE : SoleNodePolicy.WAIT_FOR_PEER)
        .orElse(SoleNodePolicy.FOLLOW_SEEDS);
  }

  private static boolean readAutoInit(
      Configuration configuration, List<Address> seeds, EarlierMemberRecord memberRecord) {
    boolean isLoopback = seeds.stream().allMatch(seed -> ProcessConfig.isLoopback(seed.host()));
    // With an empty disk, such a seed would create a second cluster beside the nodes it admitted.
    boolean isGrowingSeed = seeds.size() == 1 && configuration.isSet(Settings.RESUME_ALONE);
    boolean isEnabled =
        configuration.get(
            Settings.AUTO_INIT, isLoopback && !isGrowingSeed && !memberRecord.isPresent());
    if (isEnabled && isGrowingSeed) {
      configuration.addProblem(
          "%s cannot be true for a single seed that sets %s; create the cluster with spillway init"
              .formatted(Settings.AUTO_INIT.key(), Settings.RESUME_ALONE.key()));
    }
    if (isEnabled && !isLoopback) {
      configuration.addProblem(
          Settings.AUTO_INIT.key()
              + " can be true only if all cluster.seeds are on loopback; create the cluster with spillway init");
    }
    return isEnabled;
  }

  public static Map<Integer, Address> indexByNodeId(List<Address> seeds) {
    Map<Integer, Address> addresses = new HashMap<>();
    seeds.forEach(seed -> addresses.put(addresses.size(), seed));
    return addresses;
  }

  private static ClusterSettings readClusterSettings(Configuration configuration, int seedCount) {
    ClusterSettings defaults = ClusterSettings.forNodeCount(seedCount);
    return new ClusterSettings(
        configuration.get(Settings.KEY_GROUPS, defaults.keyGroupCount()),
        configuration.get(Settings.PARTITIONS, defaults.partitionCount()),
        configuration.get(Settings.RETENTION_MILLIS, defaults.retentionMillis()),
        configuration.get(Settings.RETENTION_BYTES, defaults.retentionBytes()));
  }

  private static LogConfig.Timing readTiming(Configuration configuration) {
    LogConfig.Timing defaults = LogConfig.Timing.DEFAULT;
    return new LogConfig.Timing(
        configuration.get(Settings.CHUNK_INTERVAL_MILLIS, defaults.chunkIntervalMillis()),
        configuration.get(Settings.ENTRY_INTERVAL_MILLIS, defaults.entryIntervalMillis()),
        configuration.get(Settings.ELECTION_TIMEOUT_MILLIS, defaults.electionTimeoutMillis()),
        configuration.get(Settings.NODE_TIMEOUT_MILLIS, defaults.nodeTimeoutMillis()));
  }

  private static double readCoreCount(Configuration configuration) {
    return configuration.get(
        Settings.NODE_CORES, (double) Runtime.getRuntime().availableProcessors());
  }

  private static RouterConfig readRouter(Configuration configuration) {
    RouterConfig router = RouterConfig.forNodeCores(readCoreCount(configuration));
    router =
        configuration.find(Settings.ROUTER_MAX_WORKERS).map(router::withMaxWorkers).orElse(router);
    router =
        configuration
            .find(Settings.ROUTER_FORCED_WORKERS)
            .map(router::withForcedWorkers)
            .orElse(router);
    int minWorkers = configuration.get(Settings.ROUTER_MIN_WORKERS, 0);
    if (minWorkers > router.maxWorkers()) {
      configuration.addProblem(
          "%s is %d, above %s, which is %d"
              .formatted(
                  Settings.ROUTER_MIN_WORKERS.key(),
                  minWorkers,
                  Settings.ROUTER_MAX_WORKERS.key(),
                  router.maxWorkers()));
    }
    return router
        .withMinWorkers(minWorkers)
        .withHedging(configuration.get(Settings.ROUTER_HEDGING, true));
  }

  private static DataflowConfig readDataflow(Configuration configuration) {
    DataflowConfig defaults = DataflowConfig.DEFAULT;
    return defaults
        .withMaxDelayMillis(configuration.get(Settings.MAX_DELAY_MILLIS, defaults.maxDelayMillis()))
        .withMaxMemoryBytes(configuration.get(Settings.MAX_MEMORY_BYTES, defaults.maxMemoryBytes()))
        .withMaxStateBytes(configuration.get(Settings.MAX_STATE_BYTES, defaults.maxStateBytes()))
        .withMaxKeysPerWindow(
            configuration.get(Settings.MAX_KEYS_PER_WINDOW, defaults.maxKeysPerWindow()));
  }
}
