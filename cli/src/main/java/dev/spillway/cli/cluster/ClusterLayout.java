package dev.spillway.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.spillway.server.config.Configuration;
import dev.spillway.server.config.Setting;
import dev.spillway.server.config.Settings;
import dev.spillway.server.node.StartupSettings;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The directories, ports, CPUs and memory of a local cluster's processes.
 *
 * @param seedCount the nodes with which the cluster was created
 * @param nodeCount the nodes that always run; those with higher ids belong to the provisioner
 * @param zoneCount the zones that the nodes are assigned to in turn, or 0
 */
record ClusterLayout(
    Path root,
    int seedCount,
    int nodeCount,
    int maxNodeCount,
    int zoneCount,
    PortPlan ports,
    CpuList nodeCpus,
    CpuList workerCpus) {
  static final String HOST = "127.0.0.1";
  static final String NODE_PREFIX = "node-";

  private static final long MIN_HEAP_MEBIBYTES = 768;
  private static final long MAX_HEAP_MEBIBYTES = 4096;

  /**
   * For nodes with less than two cores, whose event loops wait while C2 runs. Less inlining halves
   * its work, and low thresholds without queue feedback put most of it in the first 9 s of load.
   * Merging takes about 30% longer. See journal/node-jvm-options.md.
   */
  private static final String SMALL_NODE_COMPILER_OPTIONS =
      " -XX:MaxInlineLevel=4 -XX:InlineSmallCode=400 -XX:FreqInlineSize=50"
          + " -XX:Tier4InvocationThreshold=500 -XX:Tier3InvokeNotifyFreqLog=7"
          + " -XX:Tier3DelayOn=1000 -XX:Tier3LoadFeedback=1000 -XX:Tier4LoadFeedback=1000";

  private static final List<Setting<?>> MANAGED_SETTINGS =
      List.of(
          Settings.CLUSTER_SEEDS,
          Settings.AUTO_INIT,
          Settings.RESUME_ALONE,
          Settings.NODE_ID,
          Settings.DATA_DIRECTORY,
          Settings.NODE_ADDRESS,
          Settings.NODE_ZONE,
          Settings.BIND_HOST,
          Settings.KAFKA_ADVERTISED_ADDRESS,
          Settings.HTTP_ADVERTISED_ADDRESS);

  static void checkNoManagedSetting(Configuration configuration) {
    MANAGED_SETTINGS.stream()
        .filter(configuration::isSet)
        .forEach(
            setting ->
                configuration.addProblem(
                    setting.key() + " cannot be set: cluster start chooses it"));
  }

  Path getConfigFile() {
    return root.resolve(ClusterFiles.CONFIG_FILE_NAME);
  }

  Path getNodeDirectory(int nodeId) {
    return root.resolve(NODE_PREFIX + nodeId);
  }

  /** Returns the address list of the first {@code count} nodes. */
  static String formatAddresses(int firstPort, int count) {
    return IntStream.range(0, count)
        .mapToObj(nodeId -> HOST + ":" + (firstPort + nodeId))
        .collect(Collectors.joining(","));
  }

  /** Returns the settings in which one node differs from the others. */
  Map<String, String> getNodeSettings(int nodeId) {
    Map<String, String> settings =
        new TreeMap<>(
            Map.of(
                Settings.NODE_ID.key(), Integer.toString(nodeId),
                Settings.DATA_DIRECTORY.key(), getNodeDirectory(nodeId).toString(),
                Settings.NODE_ADDRESS.key(), HOST + ":" + (ports.internalPort() + nodeId),
                Settings.KAFKA_PORT.key(), Integer.toString(ports.kafkaPort() + nodeId),
                Settings.HTTP_PORT.key(), Integer.toString(ports.httpPort() + nodeId)));
    if (zoneCount > 0) {
      settings.put(Settings.NODE_ZONE.key(), "zone-" + nodeId % zoneCount);
    }
    return settings;
  }

  /** Unpinned nodes leave half of the machine to workers and clients. */
  double getCoresPerNode() {
    return Math.max(0.01, nodeCpus.getCount() / (nodeCpus.isPinned() ? 1.0 : 2.0) / nodeCount);
  }

  /**
   * A node on CPUs of its own keeps their caches, and its compiler yields them to its event loops;
   * see journal/node-jvm-options.md. An added node stands for a rented machine, so it may use the
   * workers' CPUs.
   */
  CpuList getCpus(int nodeId) {
    return nodeId < nodeCount ? nodeCpus.getShare(nodeId, nodeCount) : workerCpus;
  }

  /** Gives the nodes 40% of the memory, and options that match their share of the cores. */
  String getNodeJavaOptions() {
    long totalMebibytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long heapMebibytes =
        Math.clamp(totalMebibytes * 2 / 5 / maxNodeCount, MIN_HEAP_MEBIBYTES, MAX_HEAP_MEBIBYTES);
    return "-Xms"
        + MIN_HEAP_MEBIBYTES
        + "m -Xmx"
        + heapMebibytes
        + "m -D"
        + StartupSettings.DISK_NODE_COUNT_PROPERTY
        + "="
        + maxNodeCount
        + " -XX:ActiveProcessorCount="
        + Math.max(2, Math.round(getCoresPerNode()))
        + (getCoresPerNode() < 2 ? SMALL_NODE_COMPILER_OPTIONS : "");
  }
}
