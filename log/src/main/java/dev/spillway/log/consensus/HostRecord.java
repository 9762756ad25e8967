package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.transport.Address;
import dev.spillway.transport.Disk;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of the {@link ClusterFile} outside the data directory. It tells a node whose directory is
 * empty or outdated that its cluster has other members. Consensus loop only.
 */
final class HostRecord {
  private static final String DIRECTORY_NAME = "<node.data-dir>" + LogConfig.HOST_DIRECTORY_SUFFIX;
  private static final Logger LOGGER = LoggerFactory.getLogger(HostRecord.class);

  private final LogConfig config;
  private final Disk hostDisk;
  private final ClusterFile original;
  private ClusterFile copy;
  private Optional<String> readFailure = Optional.empty();
  private Optional<String> writeFailure = Optional.empty();

  HostRecord(LogConfig config, Disk hostDisk, ClusterFile original) {
    this.config = config;
    this.hostDisk = hostDisk;
    this.original = original;
    copy = new ClusterFile(hostDisk, Map.of());
  }

  void load() {
    try {
      readCopy();
    } catch (IOException e) {
      readFailure = Optional.of(e.toString());
    }
  }

  private void readCopy() throws IOException {
    copy = new ClusterFile(hostDisk, Map.of());
    copy.load();
    readFailure = copy.isDamaged() ? Optional.of("its files are damaged") : Optional.empty();
  }

  /**
   * Updates the record. Only a node that could start without the other members creates one: its
   * cluster has consisted of it alone, or it is the founder and the seeds do not cover the members.
   */
  void recordMembers(boolean isFounder) {
    Set<Integer> memberIds = original.getMemberAddresses().addresses().keySet();
    if (copy.hasJoined()
        || hasFailure()
        || (memberIds.size() > 1 && original.hasHadSoleMember())
        || (isFounder && !config.seeds().keySet().containsAll(memberIds))) {
      writeRecord(hasFailure());
    }
  }

  /** Writes the record even if it is current, and returns whether that has succeeded. */
  boolean verifyWrite() {
    writeRecord(true);
    return writeFailure.isEmpty();
  }

  private void writeRecord(boolean isForced) {
    try {
      if (readFailure.isPresent()) {
        // The new record must follow those that the files have.
        readCopy();
      }
      copy.copyFrom(original, isForced);
      readFailure = Optional.empty();
      writeFailure = Optional.empty();
    } catch (IOException e) {
      boolean isFirstFailure = writeFailure.isEmpty();
      writeFailure =
          Optional.of(
              "cannot keep the record of the members in %s; create that directory for the node's user: %s"
                  .formatted(DIRECTORY_NAME, e));
      if (isFirstFailure) {
        LOGGER.error("{}", writeFailure.get());
      }
    }
  }

  boolean hasFailure() {
    return readFailure.isPresent() || writeFailure.isPresent();
  }

  /** Returns why the only seed would create a second cluster if it lost its data directory. */
  Optional<String> findMissingRecordReason(boolean isFounder) {
    return writeFailure.filter(
        _ ->
            isFounder
                && config.seeds().size() == 1
                && original.getMemberAddresses().addresses().size() > 1
                && copy.getMemberAddresses().addresses().size() <= 1);
  }

  /** Returns why the nodes with {@code repliedIds} may be only a part of the cluster. */
  Optional<String> findObstacle(Set<Integer> repliedIds) {
    if (readFailure.isPresent()) {
      return Optional.of(
          "cannot read the record of the members in %s (%s), so this node's cluster may have other nodes; start them, repair that directory and restart, or delete it and restart to abandon their data"
              .formatted(DIRECTORY_NAME, readFailure.get()));
    }
    Map<Integer, Address> members = new TreeMap<>(copy.getMemberAddresses().addresses());
    members.remove(config.nodeId());
    if (!isDirectoryOutdated() || repliedIds.containsAll(members.keySet())) {
      return Optional.empty();
    }
    return Optional.of(
        "node.data-dir is empty or outdated, and this node's cluster also has the nodes %s; start them and add them to cluster.seeds, or delete the directory %s and restart to abandon their data"
            .formatted(members, DIRECTORY_NAME));
  }

  /** Epochs are comparable only within one branch. */
  private boolean isDirectoryOutdated() {
    ClusterIdentity identity = original.getIdentity();
    return !original.hasJoined()
        || (identity.equals(copy.getIdentity())
            ? original.getMemberAddresses().epoch() < copy.getMemberAddresses().epoch()
            : identity.findAncestor(copy.getIdentity()).isEmpty());
  }

  /** Returns whether the record shows that the data directory has the latest members. */
  boolean isDirectoryCurrent() {
    return copy.getIdentity().equals(original.getIdentity())
        && copy.getMemberAddresses().equals(original.getMemberAddresses());
  }
}
