package dev.spillway.log.consensus.identity;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.consensus.store.LogPosition;
import dev.spillway.log.consensus.store.RaftFileStore;
import dev.spillway.log.consensus.store.RaftImage;
import dev.spillway.log.consensus.store.Snapshot;
import dev.spillway.log.consensus.store.SnapshotFiles;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Implements {@code --force-recovery}, which the operator gives to every survivor. The survivor
 * with the best log founds a successor of their cluster, and the others join it with their chunks.
 * The option takes effect once each time that it is added, and only if the cluster cannot continue.
 */
final class ForcedRecovery {
  /** The time in which the node may still find a leader, or resume with the other voters. */
  static final long DELAY_MILLIS = 5_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(ForcedRecovery.class);

  /** Puts the new log above all previous ones, whose deletion a power loss may undo. */
  private static final int TERM_STEP = 100_000;

  private final LogConfig config;
  private final Disk disk;
  private final ClusterFile file;
  private boolean isRequested;
  private Optional<RaftImage> source = Optional.empty();

  ForcedRecovery(LogConfig config, Disk disk, ClusterFile file) {
    this.config = config;
    this.disk = disk;
    this.file = file;
  }

  /** {@code stored} is empty if the log is damaged, and {@code intactPrefix} ends at the damage. */
  void start(Optional<RaftImage> stored, Optional<RaftImage> intactPrefix) throws IOException {
    if (!config.isRecoveryForced()) {
      clearOption();
    } else if (isLeftOver(stored)) {
      LOGGER.warn(
          "ignoring --force-recovery, which an earlier start may have used; to force another recovery, start this node once without it");
    } else {
      source = intactPrefix.filter(log -> log.replayEntries().getClusterId() != 0);
      if (source.isEmpty()) {
        source = loadNewestSnapshot();
      }
      if (source.isEmpty() && file.getMemberAddresses().isOnly(config.nodeId())) {
        throw new IOException(
            "cannot force recovery: node %d has no readable Raft log or snapshot; restore a backup"
                .formatted(config.nodeId()));
      }
      isRequested = true;
      LOGGER.warn(
          "node {} takes part in a forced recovery in {} ms, unless it finds its cluster able to continue",
          config.nodeId(),
          DELAY_MILLIS);
    }
  }

  /** A snapshot file holds a committed state, even if the checkpoint that names it is damaged. */
  private Optional<RaftImage> loadNewestSnapshot() throws IOException {
    VoterId id = new VoterId(config.nodeId(), RaftFileStore.findGeneration(disk).orElse(0L));
    List<Long> predecessorIds = file.getIdentity().predecessorIds();
    int minTerm = Math.max(id.getTerm(), 1 + predecessorIds.size() * TERM_STEP);
    Optional<RaftImage> newest = Optional.empty();
    for (String name : disk.listFiles()) {
      Optional<ByteBuffer> base =
          name.startsWith(SnapshotFiles.FILE_PREFIX)
              ? SnapshotFiles.read(disk, name)
              : Optional.empty();
      if (base.isPresent()) {
        Snapshot snapshot = new Snapshot(base.get(), List.of());
        SequencerState state = snapshot.decode();
        if (state.getClusterId() != 0
            && state.getEntryCount() > newest.map(RaftImage::getSnapshotIndex).orElse(0L)) {
          newest =
              Optional.of(
                  RaftImage.createFromSnapshot(id, minTerm, state.getEntryCount(), snapshot));
        }
      }
    }
    return newest;
  }

  private void clearOption() {
    try {
      file.recordRecoveryOption(false);
    } catch (IOException e) {
      LOGGER.warn("cannot write the cluster file: {}", e.toString());
    }
  }

  /** A sole voter has every commit, and may need the option while lost nodes are still members. */
  private boolean isLeftOver(Optional<RaftImage> stored) {
    return file.isRecoveryOptionUsed() && stored.filter(RaftImage::isSoleVoter).isEmpty();
  }

  /** Returns whether the operator has allowed this disk to leave its cluster for a successor. */
  boolean isRequested() {
    return isRequested;
  }

  /** Returns the end of the log from which this node would force a recovery. */
  Optional<LogPosition> getPosition() {
    return source.map(RaftImage::getLastPosition);
  }

  /** Returns whether this node is to found the successor of the cluster with {@code identity}. */
  boolean isDue(ClusterIdentity identity, Collection<Contact> contacts, long listeningMillis) {
    return source.isPresent()
        && listeningMillis >= DELAY_MILLIS
        && contacts.stream()
            .filter(contact -> contact.belongsTo(identity))
            .noneMatch(contact -> contact.hasLeader() || hasPrecedence(contact));
  }

  private boolean hasPrecedence(Contact contact) {
    int order =
        contact
            .announcement()
            .forcedPosition()
            .map(other -> other.compareTo(getPosition().orElseThrow()))
            .orElse(-1);
    return order > 0 || (order == 0 && contact.nodeId() < config.nodeId());
  }

  /**
   * Stores and returns the first log of {@code successor}, in which this node is the only voter.
   */
  RaftImage foundSuccessor(ClusterIdentity successor, long nowMillis) throws IOException {
    RaftImage previous = source.orElseThrow();
    SequencerState state = previous.replayEntries();
    state.continueAsNewCluster(successor.clusterId(), nowMillis);
    RaftFileStore.saveAbandonedCopy(disk, file.getIdentity().clusterId());
    return ClusterFounder.prepareFirstVoter(
        disk, file, successor, config.nodeId(), previous.getTerm() + TERM_STEP, state);
  }

  /** Called once the node takes part in a cluster. */
  void cancel() {
    isRequested = false;
    source = Optional.empty();
  }
}
