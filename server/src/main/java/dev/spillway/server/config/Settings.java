package dev.spillway.server.config;

import static dev.spillway.server.config.ValueParsers.createDecimalParser;
import static dev.spillway.server.config.ValueParsers.createIntegerParser;
import static dev.spillway.server.config.ValueParsers.createListParser;
import static dev.spillway.server.config.ValueParsers.createLongParser;

import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.transport.Address;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Every configuration key except those of users. docs/configuration.md describes them. */
public final class Settings {
  private static final Map<String, Setting<?>> BY_KEY = new LinkedHashMap<>();
  private static final long DAY_MILLIS = 86_400_000;

  public static final Setting<List<Address>> CLUSTER_SEEDS =
      define("cluster.seeds", createListParser(ValueParsers::parseAddress));
  public static final Setting<Boolean> AUTO_INIT = defineSwitch("cluster.auto-init");
  public static final Setting<Boolean> RESUME_ALONE = defineSwitch("node.resume-alone");
  public static final Setting<Path> CLUSTER_SECRET_FILE = defineFile("cluster.secret-file");
  public static final Setting<Integer> KEY_GROUPS =
      define("cluster.key-groups", createIntegerParser(1, 1024));
  public static final Setting<Integer> PARTITIONS =
      define("cluster.partitions", createIntegerParser(1, 4096));
  public static final Setting<Long> RETENTION_MILLIS =
      define(
          "cluster.retention-ms",
          createLongParser(
              ClusterSettings.MIN_RETENTION_MILLIS, ClusterSettings.MAX_RETENTION_MILLIS));
  public static final Setting<Long> RETENTION_BYTES =
      define(
          "cluster.retention-bytes",
          text ->
              text.equalsIgnoreCase("auto")
                  ? ClusterSettings.RETENTION_BYTES_FROM_DISKS
                  : ValueParsers.parseSize(text));

  public static final Setting<Integer> NODE_ID = define("node.id", createIntegerParser(0, 9_999));
  public static final Setting<Path> DATA_DIRECTORY =
      define("node.data-dir", ValueParsers::parsePath);
  public static final Setting<Address> NODE_ADDRESS =
      define("node.address", ValueParsers::parseAddress);
  public static final Setting<InetAddress> BIND_HOST =
      define("node.bind-host", ValueParsers::parseLocalHost);
  public static final Setting<String> NODE_ZONE = define("node.zone", ValueParsers::parseZone);
  public static final Setting<Double> NODE_CORES =
      define("node.cores", createDecimalParser(0.01, 1024));

  public static final Setting<Integer> KAFKA_PORT = definePort("kafka.port");
  public static final Setting<Address> KAFKA_ADVERTISED_ADDRESS =
      define("kafka.advertised-address", ValueParsers::parseAddress);
  public static final Setting<Integer> SMALL_REQUESTS_PER_CORE =
      define("kafka.small-requests-per-core", createIntegerParser(1, 1_000_000));
  public static final Setting<Integer> HTTP_PORT = definePort("http.port");
  public static final Setting<Address> HTTP_ADVERTISED_ADDRESS =
      define("http.advertised-address", ValueParsers::parseAddress);
  public static final Setting<Integer> HTTP_MAX_CONNECTIONS =
      define("http.max-connections", createIntegerParser(1, 10_000_000));
  public static final Setting<List<String>> ALLOWED_ORIGINS =
      define("http.allowed-origins", createListParser(ValueParsers::parseOrigin));

  public static final Setting<List<Path>> SQL_FILES = defineFiles("sql.files");
  public static final Setting<List<Path>> UDF_JARS = defineFiles("sql.udf-jars");

  public static final Setting<Long> CHUNK_INTERVAL_MILLIS =
      define("log.chunk-interval-ms", createLongParser(1, 1_000));
  public static final Setting<Long> ENTRY_INTERVAL_MILLIS =
      define("log.entry-interval-ms", createLongParser(1, 1_000));
  public static final Setting<Long> ELECTION_TIMEOUT_MILLIS =
      define("log.election-timeout-ms", createLongParser(50, 60_000));
  public static final Setting<Long> NODE_TIMEOUT_MILLIS =
      define("log.node-timeout-ms", createLongParser(50, 60_000));
  public static final Setting<Long> RESERVED_DISK_BYTES = defineSize("log.reserved-disk-bytes");
  public static final Setting<Long> MAX_EAGER_COPY_BYTES = defineSize("log.max-eager-copy-bytes");

  public static final Setting<Long> MAX_DELAY_MILLIS =
      define("limits.max-delay-ms", createLongParser(1_000, DAY_MILLIS));
  public static final Setting<Long> MAX_MEMORY_BYTES = defineSize("limits.max-memory-bytes");
  public static final Setting<Long> MAX_STATE_BYTES = defineSize("limits.max-state-bytes");
  public static final Setting<Long> MAX_KEYS_PER_WINDOW =
      define("limits.max-keys-per-window", createLongParser(1, 1_000_000_000));
  public static final Setting<Long> MAX_UDF_POOLS =
      define("limits.max-udf-pools", createLongParser(1, 1_000));

  public static final Setting<Integer> ROUTER_MAX_WORKERS = defineWorkerCount("router.max-workers");
  public static final Setting<Integer> ROUTER_MIN_WORKERS = defineWorkerCount("router.min-workers");
  public static final Setting<Integer> ROUTER_FORCED_WORKERS =
      defineWorkerCount("router.forced-workers");
  public static final Setting<Boolean> ROUTER_HEDGING = defineSwitch("router.hedging");
  public static final Setting<Path> WORKER_CACHE_DIRECTORY =
      define("workers.cache-dir", ValueParsers::parsePath);

  public static final Setting<Integer> LAUNCHER_MAX_WORKERS =
      defineWorkerCount("launcher.max-workers");
  public static final Setting<Long> WORKERS_PER_PROCESS =
      define("launcher.workers-per-process", createLongParser(1, 256));
  public static final Setting<String> LAUNCHER_CPUS =
      define("launcher.worker-cpus", ValueParsers::parseCpuList);
  public static final Setting<String> LAUNCHER_COMMAND = define("launcher.command", text -> text);
  public static final Setting<String> LAUNCHER_PLATFORM = define("launcher.platform", text -> text);
  public static final Setting<Long> START_TIMEOUT_MILLIS =
      define("launcher.start-timeout-ms", createLongParser(1_000, 600_000));
  public static final Setting<Long> MIN_START_DELAY_MILLIS =
      define("launcher.min-start-delay-ms", createLongParser(0, 600_000));
  public static final Setting<Long> MAX_START_DELAY_MILLIS =
      define("launcher.max-start-delay-ms", createLongParser(0, 600_000));
  public static final Setting<Double> LATE_START_SHARE = defineShare("launcher.late-start-share");
  public static final Setting<Double> KILL_SHARE = defineShare("launcher.kill-share");
  public static final Setting<Double> PAUSE_SHARE = defineShare("launcher.pause-share");

  public static final Setting<Long> PROVISIONER_DELAY_MILLIS =
      define("provisioner.start-delay-ms", createLongParser(0, DAY_MILLIS));
  public static final Setting<Long> PROVISIONER_IDLE_MILLIS =
      define("provisioner.idle-ms", createLongParser(0, DAY_MILLIS));

  public static final Setting<Path> TLS_CERTIFICATE_FILE = defineFile("tls.certificate-file");
  public static final Setting<Path> TLS_KEY_FILE = defineFile("tls.key-file");
  public static final Setting<Path> TLS_CA_FILE = defineFile("tls.ca-file");
  public static final Setting<Boolean> TLS_INTERNAL = defineSwitch("tls.internal");
  public static final Setting<Boolean> ALLOW_CLEARTEXT = defineSwitch("security.allow-cleartext");
  public static final Setting<Boolean> ALLOW_ANONYMOUS = defineSwitch("security.allow-anonymous");
  public static final Setting<Path> JWT_SECRET_FILE = defineFile("security.jwt-secret-file");
  public static final Setting<Path> JWT_PUBLIC_KEYS_FILE =
      defineFile("security.jwt-public-keys-file");

  private Settings() {}

  static Set<String> getKeys() {
    return BY_KEY.keySet();
  }

  static @Nullable Setting<?> findByKey(String key) {
    return BY_KEY.get(key);
  }

  private static <T> Setting<T> define(String key, Function<String, T> parser) {
    Setting<T> setting = new Setting<>(key, parser);
    BY_KEY.put(key, setting);
    return setting;
  }

  private static Setting<Path> defineFile(String key) {
    return define(key, ValueParsers::parseReadableFile);
  }

  private static Setting<List<Path>> defineFiles(String key) {
    return define(key, createListParser(ValueParsers::parseReadableFile));
  }

  private static Setting<Long> defineSize(String key) {
    return define(key, ValueParsers::parseSize);
  }

  private static Setting<Integer> definePort(String key) {
    return define(key, createIntegerParser(1, 65_535));
  }

  private static Setting<Integer> defineWorkerCount(String key) {
    return define(key, createIntegerParser(0, 100_000));
  }

  private static Setting<Double> defineShare(String key) {
    return define(key, createDecimalParser(0, 1));
  }

  private static Setting<Boolean> defineSwitch(String key) {
    return define(key, ValueParsers::parseBoolean);
  }
}
