package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.transport.Address;
import dev.spillway.transport.Disk;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the {@link ClusterFile} outside the data directory. It tells a node whose directory is
 * empty or outdated that its cluster has other members. Consensus loop only.
 */
final class HostRecord {
  /** How messages name the directory of the record. */
  static final String DIRECTORY_NAME = "<node.data-dir>" + LogConfig.HOST_DIRECTORY_SUFFIX;

  private static final Logger LOGGER = LoggerFactory.getLogger(HostRecord.class);

  private final LogConfig config;
  private final ClusterFile original;
  private final ClusterFile copy;
  private boolean hasReportedFailure;

  HostRecord(LogConfig config, Disk hostDisk, ClusterFile original) {
    this.config = config;
    this.original = original;
    copy = new ClusterFile(hostDisk, Map.of());
  }

  void load() {
    try {
      copy.load();
    } catch (IOException e) {
      reportFailure(e);
    }
  }

  /**
   * Updates the record. Only a node that could start without the other members creates one: its
   * cluster has consisted of it alone, or it is the founder and the seeds do not cover the members.
   */
  void recordMembers(boolean isFounder) {
    Set<Integer> memberIds = original.getMemberAddresses().addresses().keySet();
    if (copy.hasJoined()
        || (memberIds.size() > 1 && original.hasHadSoleMember())
        || (isFounder && !config.seeds().keySet().containsAll(memberIds))) {
      try {
        copy.copyFrom(original);
      } catch (IOException e) {
        reportFailure(e);
      }
    }
  }

  /** Returns the other members if the data directory is empty or older than the record. */
  Map<Integer, Address> getAwaitedMembers() {
    boolean isOutdated =
        !original.hasJoined()
            || (original.getIdentity().clusterId() == copy.getIdentity().clusterId()
                && original.getMemberAddresses().epoch() < copy.getMemberAddresses().epoch());
    boolean hasSameAddress =
        copy.getLocation()
            .filter(old -> old.address().equals(config.addresses().internal()))
            .isPresent();
    Map<Integer, Address> members = new TreeMap<>();
    if (isOutdated && hasSameAddress) {
      members.putAll(copy.getMemberAddresses().addresses());
      members.remove(config.nodeId());
    }
    return members;
  }

  /** Returns whether the record shows that the data directory has the latest members. */
  boolean isDirectoryCurrent() {
    return copy.getIdentity().equals(original.getIdentity())
        && copy.getMemberAddresses().equals(original.getMemberAddresses());
  }

  private void reportFailure(IOException cause) {
    if (!hasReportedFailure) {
      hasReportedFailure = true;
      LOGGER.warn(
          "cannot keep the members in {}, so with an empty or old node.data-dir this node could start a second cluster; create that directory for the node's user: {}",
          DIRECTORY_NAME,
          cause.toString());
    }
  }
}
