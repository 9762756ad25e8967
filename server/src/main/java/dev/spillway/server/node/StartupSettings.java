package dev.spillway.server.node;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.server.config.NodeConfig;
import dev.spillway.server.config.Setting;
import dev.spillway.server.config.Settings;
import dev.spillway.server.log.LogAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports a starting node's capacity to the cluster, and warns of {@code cluster.*} settings that
 * differ from the cluster's. Those apply only when the cluster is created.
 */
public final class StartupSettings {
  /** The number of nodes whose data directories share this node's disk. */
  public static final String DISK_NODE_COUNT_PROPERTY = "spillway.disk-node-count";

  /**
   * Results take a fifth of each reported size, so this many nodes can each report a whole disk.
   */
  private static final int MAX_NODES_PER_DISK = 3;

  private static final Logger LOG = LoggerFactory.getLogger(StartupSettings.class);

  private final NodeConfig config;
  private final LogAccess access;

  StartupSettings(NodeConfig config, LogAccess access) {
    this.config = config;
    this.access = access;
  }

  /** Blocks until the sizes have committed, or the node has been drained. */
  void reportCapacity() throws IOException, InterruptedException {
    int nodeId = config.log().nodeId();
    int sharingCount =
        Math.max(MAX_NODES_PER_DISK, Integer.getInteger(DISK_NODE_COUNT_PROPERTY, 1));
    long diskBytes =
        Files.getFileStore(config.dataDirectory()).getTotalSpace()
            * MAX_NODES_PER_DISK
            / sharingCount;
    access.retryWhileUnavailable(
        () -> access.submit(new Command.SetHeapSize(nodeId, Runtime.getRuntime().maxMemory())));
    access.retryWhileUnavailable(() -> access.submit(new Command.SetDiskSize(nodeId, diskBytes)));
  }

  void logDifferences() {
    compareFixed(Settings.KEY_GROUPS, ClusterSettings::keyGroupCount);
    compareFixed(Settings.PARTITIONS, ClusterSettings::partitionCount);
    String remedy = "POST /v1/retention changes it";
    compare(Settings.RETENTION_MILLIS, ClusterSettings::retentionMillis, remedy);
    compare(Settings.RETENTION_BYTES, ClusterSettings::retentionBytes, remedy);
  }

  /** The default of such a setting follows the seeds, which may change after the creation. */
  private void compareFixed(Setting<?> setting, ToLongFunction<ClusterSettings> getter) {
    if (config.explicitKeys().contains(setting.key())) {
      compare(setting, getter, "it cannot change");
    }
  }

  private void compare(Setting<?> setting, ToLongFunction<ClusterSettings> getter, String remedy) {
    long value = getter.applyAsLong(config.log().settings());
    long clusterValue = getter.applyAsLong(access.read(SequencerState::getSettings).join());
    if (value != clusterValue) {
      LOG.warn(
          "{} is {}, but the cluster keeps {}: the setting applies when a cluster is created, and {}",
          setting.key(),
          formatValue(value),
          formatValue(clusterValue),
          remedy);
    }
  }

  private static String formatValue(long value) {
    return value == ClusterSettings.RETENTION_BYTES_FROM_DISKS ? "auto" : Long.toString(value);
  }
}
