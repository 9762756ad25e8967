package dev.spillway.log.consensus;

import dev.spillway.codec.WireReader;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.consensus.message.ConsensusMessage.LogQuery;
import dev.spillway.log.consensus.message.ConsensusMessage.LogReply;
import dev.spillway.log.consensus.message.LogSummary;
import dev.spillway.log.consensus.message.MemberAddresses;
import dev.spillway.log.consensus.store.LogPosition;
import dev.spillway.log.consensus.store.RaftImage;
import dev.spillway.log.consensus.store.VoterId;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Decides when a restarted voter may resume its id while no leader exists.
 *
 * <p>Any one disk may be old, empty or damaged without anyone being able to tell. So the node asks
 * enough voters that every commit is on an intact disk among them, twice. The first round finds the
 * highest term. The second raises the running voters above it, so that no earlier leader can commit
 * anything more, and finds the best log. The node resumes with that log as its floor.
 *
 * <p>Two of five disks may be old, and they can have committed together with a silent voter. So all
 * five must answer, unless three logs end together. See journal/old-disks.md.
 */
final class LogComparison {
  /** What the node may do. */
  sealed interface Outcome {}

  /** All seeds have empty disks, and this node is to create the cluster. */
  record Create() implements Outcome {}

  /**
   * Run as {@code id}, in {@code term} with no vote left, and support no log below {@code floor}.
   *
   * @param copy the best log, if it must replace the node's own
   * @param silentIds the nodes of the voters that have not answered
   */
  record Resume(
      VoterId id, int term, LogPosition floor, Optional<RaftImage> copy, List<Integer> silentIds)
      implements Outcome {}

  /**
   * Judges replies that no disk confirms: those of empty seeds, or of a node that knows no other.
   */
  interface CompletenessCheck {
    boolean isWholeCluster(Set<Integer> repliedIds, boolean isCreation);
  }

  private static final long ROUND_TIMEOUT_MILLIS = 3_000;

  /** The logs of voters that stop together differ by less: about 130 ms of entries under load. */
  private static final long MAX_LAG_ENTRY_COUNT = 16;

  /** Any three of four answering nodes include an intact disk, and no commit needs fewer. */
  private static final int MIN_CURRENT_LOG_COUNT = 3;

  private final LogConfig config;
  private final RandomGenerator random;
  private final CompletenessCheck completeness;
  private final Map<Integer, LogReply> replies = new TreeMap<>();

  private long nonce;
  private long roundEndMillis = Long.MIN_VALUE;

  /** 0 in the first round. */
  private int minTerm;

  private int copySourceId = -1;

  LogComparison(LogConfig config, RandomGenerator random, CompletenessCheck completeness) {
    this.completeness = completeness;
    this.config = config;
    this.random = random;
  }

  /** Returns the query to send, or to send again, to every node. */
  LogQuery getQuery(long nowMillis) {
    if (nowMillis >= roundEndMillis) {
      startRound(0);
      roundEndMillis = nowMillis + ROUND_TIMEOUT_MILLIS;
    }
    return new LogQuery(nonce, minTerm, copySourceId);
  }

  void reset() {
    startRound(0);
  }

  Optional<Outcome> accept(int senderId, LogReply reply) {
    if (reply.nonce() != nonce) {
      return Optional.empty();
    }
    if (reply.hasLeader()) {
      reset();
      return Optional.empty();
    }
    if (!reply.isRunning() || reply.log().orElseThrow().term() >= minTerm) {
      replies.put(senderId, reply);
    }
    List<LogSummary> logs =
        replies.values().stream().flatMap(other -> other.log().stream()).toList();
    if (logs.isEmpty()) {
      return isFounder() ? Optional.of(new Create()) : Optional.empty();
    }
    LogSummary best = Collections.max(logs, Comparator.comparing(LogSummary::position));
    Optional<VoterId> ownId =
        best.voters().stream().filter(id -> id.nodeId() == config.nodeId()).findFirst();
    if (ownId.isEmpty() || !replies.containsKey(config.nodeId()) || !isSufficient(best)) {
      return Optional.empty();
    }
    int highestTerm = logs.stream().mapToInt(LogSummary::term).max().orElseThrow();
    if (minTerm == 0) {
      startRound(highestTerm + 1);
      return Optional.empty();
    }
    return resume(ownId.get(), Math.max(minTerm, highestTerm), best);
  }

  private Optional<Outcome> resume(VoterId id, int term, LogSummary best) {
    List<Integer> silentIds =
        best.voters().stream()
            .map(VoterId::nodeId)
            .filter(nodeId -> !replies.containsKey(nodeId))
            .toList();
    if (canKeepOwnLog(id, best)) {
      return Optional.of(new Resume(id, term, best.position(), Optional.empty(), silentIds));
    }
    copySourceId = best.id().nodeId();
    return Optional.ofNullable(replies.get(copySourceId))
        .flatMap(LogReply::encodedImage)
        .map(encoded -> RaftImage.readFrom(new WireReader(encoded)).copyAsVoter(id))
        .map(copy -> new Resume(id, term, best.position(), Optional.of(copy), silentIds));
  }

  /**
   * A worse log can wait for the holder of the best one to be elected, unless that node is not a
   * voter. A sole voter would elect itself without a message, so the floor would not hold it back.
   */
  private boolean canKeepOwnLog(VoterId id, LogSummary best) {
    return Optional.ofNullable(replies.get(config.nodeId()))
        .flatMap(LogReply::log)
        .filter(own -> own.id().equals(id))
        .filter(
            own ->
                own.position().equals(best.position())
                    || (own.voters().size() > 1 && best.voters().contains(best.id())))
        .isPresent();
  }

  private void startRound(int minTerm) {
    this.minTerm = minTerm;
    copySourceId = -1;
    nonce = random.nextLong();
    replies.clear();
  }

  private boolean isFounder() {
    return config.hasFounderId()
        && haveAllNodesReplied()
        && replies.values().stream().noneMatch(LogReply::hasJoined)
        && completeness.isWholeCluster(replies.keySet(), true);
  }

  private boolean haveAllNodesReplied() {
    MemberAddresses newest =
        replies.values().stream()
            .map(LogReply::members)
            .max(Comparator.comparingInt(MemberAddresses::epoch))
            .orElseGet(() -> new MemberAddresses(0, config.seeds()));
    return replies.keySet().containsAll(newest.addresses().keySet());
  }

  /**
   * Returns whether every set of voters that can have committed includes an intact, answering one.
   */
  private boolean isSufficient(LogSummary best) {
    List<VoterId> voters = best.voters();
    int silentCount = 0;
    int lostCount = 0;
    for (VoterId voter : voters) {
      LogReply reply = replies.get(voter.nodeId());
      if (reply == null) {
        silentCount++;
      } else if (voter.generation() <= reply.retiredGeneration()) {
        // The removal of this voter has committed, so a better log exists.
        return false;
      } else if (!reply.log().map(LogSummary::id).equals(Optional.of(voter))) {
        lostCount++;
      }
    }
    int voterCount = voters.size();
    if (voterCount < 3) {
      // So small a configuration may be an old disk's memory of the cluster's first moments.
      return haveAllNodesReplied()
          && silentCount == 0
          && lostCount < voterCount
          && (replies.size() > 1 || completeness.isWholeCluster(replies.keySet(), false));
    }
    if (silentCount > 0 && !isEndConfirmed(best, replies.values())) {
      return false;
    }
    if (voterCount == 4 && silentCount == 1 && lostCount == 0 && best.learners().size() == 1) {
      // VoterManager enters and leaves this configuration only through others that commit on three
      // of the same five nodes.
      return replies.containsKey(best.learners().getFirst().nodeId());
    }
    return silentCount <= getMaxSilentCount(voterCount, lostCount);
  }

  /**
   * Returns whether so many logs end with {@code best} that an old disk among them would have to be
   * as old as an intact one is behind.
   */
  static boolean isEndConfirmed(LogSummary best, Collection<LogReply> replies) {
    return replies.stream()
            .flatMap(reply -> reply.log().stream())
            .filter(log -> best.position().index() - log.position().index() <= MAX_LAG_ENTRY_COUNT)
            .count()
        >= MIN_CURRENT_LOG_COUNT;
  }

  /** Returns how many voters may stay silent if {@code lostCount} have lost their logs. */
  static int getMaxSilentCount(int voterCount, int lostCount) {
    if (voterCount < 3) {
      return lostCount < voterCount ? 0 : -1;
    }
    // For an even count this is one below the majority, as a margin for a change in flight.
    int commitQuorum = (voterCount + 1) / 2;
    return commitQuorum - 1 - Math.max(1, lostCount);
  }
}
