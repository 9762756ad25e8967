package dev.spillway.log.consensus;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Proposal;
import dev.spillway.log.state.ProposalId;
import dev.spillway.log.state.SequencerEntry;
import java.io.IOException;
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
  private final ClusterFile file;
  private Optional<RaftImage> source = Optional.empty();

  ForcedRecovery(LogConfig config, ClusterFile file) {
    this.config = config;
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
      if (intactPrefix.isEmpty()) {
        throw new IOException(
            "cannot force recovery: node " + config.nodeId() + " has no readable Raft log");
      }
      LOGGER.warn(
          "node {} forces a recovery in {} ms, unless it finds its cluster able to continue",
          config.nodeId(),
          DELAY_MILLIS);
      source = intactPrefix;
    }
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
    if (stored.filter(image -> image.getVoters().equals(List.of(image.getId()))).isPresent()) {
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
