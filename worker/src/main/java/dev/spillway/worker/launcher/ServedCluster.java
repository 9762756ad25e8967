package dev.spillway.worker.launcher;

import static dev.spillway.worker.protocol.LauncherRequest.Configure.UNKNOWN_CLUSTER_ID;

import dev.spillway.transport.Address;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The one cluster for which a launcher starts workers. Its seeds can reach another with the same
 * secret, such as a trial restore on the address of a drained node. Table ids and worker ids mean
 * something else there, so the two must share neither mirrors nor workers.
 */
final class ServedCluster {
  private volatile long id;

  private ServedCluster(long id) {
    this.id = id;
  }

  /**
   * Returns the cluster that answers at most of the {@code seeds}, else {@code current} while any
   * of its nodes answers, else any other that does.
   */
  static @Nullable ServedCluster select(
      @Nullable ServedCluster current, Collection<NodeLink> links, List<Address> seeds) {
    List<NodeLink> configuredLinks = links.stream().filter(NodeLink::isConfigured).toList();
    Map<Long, Long> seedCountsById =
        configuredLinks.stream()
            .collect(
                Collectors.groupingBy(
                    link ->
                        current != null && current.contains(link)
                            ? current.id
                            : link.getConfiguration().clusterId(),
                    Collectors.summingLong(link -> seeds.contains(link.getNode()) ? 1 : 0)));
    boolean isCurrentConnected = current != null && seedCountsById.containsKey(current.id);
    return seedCountsById.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .filter(largest -> !isCurrentConnected || 2 * largest.getValue() > seeds.size())
        .filter(largest -> current == null || current.id != largest.getKey())
        .map(largest -> new ServedCluster(largest.getKey()))
        .orElse(current);
  }

  /** Takes the id that a served node sends once its cluster has left feature level 1. */
  void learnId(NodeLink link) {
    if (id == UNKNOWN_CLUSTER_ID && link.isServed()) {
      id = link.getConfiguration().clusterId();
    }
  }

  /** The nodes of a cluster do not all learn of its new feature level at once. */
  boolean contains(NodeLink link) {
    long linkId = link.getConfiguration().clusterId();
    return link.isConfigured()
        && (linkId == id || (linkId == UNKNOWN_CLUSTER_ID && link.isServed()));
  }

  /** Thread-safe. */
  boolean mayHaveId(long clusterId) {
    return id == UNKNOWN_CLUSTER_ID || id == clusterId;
  }
}
