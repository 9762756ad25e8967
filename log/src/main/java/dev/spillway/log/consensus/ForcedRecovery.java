package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Proposal;
import dev.spillway.log.state.ProposalId;
import dev.spillway.log.state.SequencerEntry;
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
 * Decides whether {@code --force-recovery} takes effect. It does so once each time that it is added
 * to a node's options, and only if the cluster cannot continue without it.
 */
final class ForcedRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForcedRecovery.class);

  /** The time in which the node may still find a leader, or resume with the other voters. */
  private static final long DELAY_MILLIS = 5_000;

  /** Puts a forced recovery above every term that the lost disks can have reached. */
  private static final int TERM_STEP = 100_000;

  private final LogConfig config;
  private final Disk disk;
  private final ClusterFile file;
  private Optional<RaftImage> source = Optional.empty();

  ForcedRecovery(LogConfig config, Disk disk, ClusterFile file) {
    this.config = config;
    this.disk = disk;
    this.file = file;
  }

  /** {@code stored} is empty if the log is damaged, and {@code intactPrefix} ends at the damage. */
  void start(Optional<RaftImage> stored, Optional<RaftImage> intactPrefix) throws IOException {
    if (!config.isRecoveryForced()) {
      clearOption(stored);
    } else if (isLeftOver(stored)) {
      LOGGER.warn(
          "ignoring --force-recovery, which an earlier start has used; to force another recovery, start this node once without it");
    } else {
      source = intactPrefix.isPresent() ? intactPrefix : loadNewestSnapshot();
      if (source.isEmpty()) {
        throw new IOException(
            "cannot force recovery: node "
                + config.nodeId()
                + " has no readable Raft log or snapshot; use another voter, a backup or an empty node.data-dir");
      }
      LOGGER.warn(
          "node {} forces a recovery in {} ms, unless it finds its cluster able to continue",
          config.nodeId(),
          DELAY_MILLIS);
    }
  }

  /** A snapshot file holds a committed state, even if the checkpoint that names it is damaged. */
  private Optional<RaftImage> loadNewestSnapshot() throws IOException {
    VoterId id = new VoterId(config.nodeId(), RaftFileStore.findGeneration(disk).orElse(0L));
    long recoveryCount =
        file.getIdentity().ancestors().stream()
            .filter(ClusterIdentity.Ancestor::isRolledBack)
            .count();
    int minTerm = Math.max(id.getTerm(), Math.toIntExact(1 + recoveryCount * TERM_STEP));
    Optional<RaftImage> newest = Optional.empty();
    for (String name : disk.listFiles()) {
      Optional<ByteBuffer> base =
          name.startsWith(SnapshotFiles.FILE_PREFIX)
              ? SnapshotFiles.read(disk, name)
              : Optional.empty();
      if (base.isPresent()) {
        Snapshot snapshot = new Snapshot(base.get(), List.of());
        SequencerState state = snapshot.decode();
        if (state.getClusterId() == file.getIdentity().clusterId()
            && state.getEntryCount() > newest.map(RaftImage::getSnapshotIndex).orElse(0L)) {
          newest =
              Optional.of(
                  RaftImage.createFromSnapshot(id, minTerm, state.getEntryCount(), snapshot));
        }
      }
    }
    return newest;
  }

  private void clearOption(Optional<RaftImage> stored) {
    try {
      if (isUsedByEarlierRelease(stored)) {
        file.upgradeFormat();
      }
      file.recordRecoveryOption(false);
    } catch (IOException e) {
      LOGGER.warn("cannot write the cluster file: {}", e.toString());
    }
  }

  private boolean isLeftOver(Optional<RaftImage> stored) {
    // A sole voter has every commit, and may need the option while lost nodes are still members.
    if (stored.filter(RaftImage::isSoleVoter).isPresent()) {
      return false;
    }
    return file.isRecoveryOptionUsed() || isUsedByEarlierRelease(stored);
  }

  /** Releases before 0.3.0 left no other trace of the option than the term. */
  private boolean isUsedByEarlierRelease(Optional<RaftImage> stored) {
    return !file.hasCurrentFormat()
        && stored.filter(image -> image.getTerm() > TERM_STEP).isPresent();
  }

  /** Returns the end of the log from which this node would force a recovery. */
  Optional<LogPosition> getPosition() {
    return source.map(RaftImage::getLastPosition);
  }

  boolean isDue(ClusterIdentity identity, Collection<Contact> contacts, long listeningMillis) {
    return source.isPresent()
        && listeningMillis >= DELAY_MILLIS
        && contacts.stream()
            .filter(contact -> contact.getIdentity().equals(identity))
            .noneMatch(contact -> contact.announcement().hasLeader() || hasPrecedence(contact));
  }

  /** Of several nodes that have the option, only the one with the best log uses it. */
  private boolean hasPrecedence(Contact contact) {
    int order =
        contact
            .announcement()
            .forcedPosition()
            .map(other -> other.compareTo(getPosition().orElseThrow()))
            .orElse(-1);
    return order > 0 || (order == 0 && contact.nodeId() < config.nodeId());
  }

  /** Returns the stored log, changed so that its voter continues alone. */
  RaftImage rewriteLog() {
    RaftImage image = source.orElseThrow();
    image.makeSoleVoter(image.getTerm() + TERM_STEP);
    Proposal skip = Proposal.create(ProposalId.LEADER, new Command.SkipLostIds());
    image.appendOperation(new SequencerEntry(image.getLastEntryMillis(), List.of(skip)).encode());
    return image;
  }

  /** Called once the node takes part in a cluster. */
  void cancel() {
    source = Optional.empty();
  }
}
