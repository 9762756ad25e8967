package dev.spillway.log.consensus;

import dev.spillway.log.consensus.ConsensusMessage.LogReply;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back the {@link LogComparison} while a restored copy that has not served meets the log of a
 * node that was added after it. Either history would delete data of the other.
 *
 * <p>A node becomes a voter only after a majority of the previous voters has stored its addition.
 * If such a majority lacks that entry, its disks were rolled back. The replies are kept across
 * rounds, because a round can end before the slower nodes have replied. Consensus loop only.
 */
final class RestoreDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreDetector.class);
  private static final long REPLY_TIMEOUT_MILLIS = 3_000;

  /** The time in which the rest of a copy may start. A minority may just have old disks. */
  private static final long MINORITY_TIMEOUT_MILLIS = 10_000;

  private final Map<Integer, LogReply> replies = new TreeMap<>();
  private final Map<Integer, Long> receivedMillisByNodeId = new TreeMap<>();

  /** The voters of the copy whose majority has replied. It stays a copy when some of them stop. */
  private Set<VoterId> restoredVoters = Set.of();

  private Optional<Long> firstDetectionMillis = Optional.empty();
  private volatile Optional<String> conflict = Optional.empty();

  /** Returns what the operator must decide. May be called from any thread. */
  Optional<String> getConflict() {
    return conflict;
  }

  void reset() {
    replies.clear();
    receivedMillisByNodeId.clear();
    restoredVoters = Set.of();
    firstDetectionMillis = Optional.empty();
    conflict = Optional.empty();
  }

  /** Records {@code reply}, and returns whether the comparison may use it. */
  boolean admitReply(int senderId, LogReply reply, long nowMillis) {
    if (reply.hasLeader()) {
      reset();
      return true;
    }
    replies.put(senderId, reply);
    receivedMillisByNodeId.put(senderId, nowMillis);
    receivedMillisByNodeId.values().removeIf(millis -> nowMillis - millis > REPLY_TIMEOUT_MILLIS);
    replies.keySet().retainAll(receivedMillisByNodeId.keySet());

    List<LogSummary> logs =
        replies.values().stream()
            .flatMap(other -> other.log().stream())
            .filter(log -> !AbandonedLogs.mayBeAbandoned(log, replies))
            .sorted(Comparator.comparing(LogSummary::position).reversed())
            .toList();
    List<LogSummary> copies = logs.stream().filter(log -> mayBeCopy(log, logs.getFirst())).toList();
    copies.stream()
        .filter(this::hasMajority)
        .findFirst()
        .ifPresent(copy -> restoredVoters = Set.copyOf(copy.voters()));
    Optional<String> laterHistory =
        copies.stream()
            .filter(copy -> restoredVoters.equals(Set.copyOf(copy.voters())))
            .findFirst()
            .map(copy -> describeConflict(copy, logs.getFirst()));
    setConflict(laterHistory.or(() -> logs.stream().findFirst().flatMap(this::findLaterMembers)));
    if (copies.isEmpty()) {
      firstDetectionMillis = Optional.empty();
      return true;
    }
    long sinceMillis = firstDetectionMillis.orElse(nowMillis);
    firstDetectionMillis = Optional.of(sinceMillis);
    return laterHistory.isEmpty() && nowMillis - sinceMillis > MINORITY_TIMEOUT_MILLIS;
  }

  /**
   * Returns whether {@code log} predates the node that holds {@code best}, and none of its voters
   * knows more. A sole voter starts a new branch when it grows, which {@link IdentityManager}
   * handles.
   */
  private boolean mayBeCopy(LogSummary log, LogSummary best) {
    return log.voters().size() > 1
        && log.voters().contains(log.id())
        && log.position().compareTo(best.position()) < 0
        && !hasEqualVoters(log, best)
        && Stream.concat(log.voters().stream(), log.learners().stream())
            .noneMatch(id -> id.nodeId() == best.id().nodeId())
        && log.voters().stream().allMatch(voter -> isSilentOrBehind(voter, log));
  }

  private boolean isSilentOrBehind(VoterId voter, LogSummary log) {
    LogReply reply = replies.get(voter.nodeId());
    return reply == null
        || (reply.retiredGeneration() < voter.generation()
            && reply
                .log()
                .filter(own -> own.position().compareTo(log.position()) <= 0)
                .isPresent());
  }

  private boolean hasMajority(LogSummary copy) {
    long holderCount =
        replies.values().stream()
            .flatMap(reply -> reply.log().stream())
            .filter(log -> copy.voters().contains(log.id()) && hasEqualVoters(log, copy))
            .count();
    return 2 * holderCount > copy.voters().size();
  }

  private static boolean hasEqualVoters(LogSummary first, LogSummary second) {
    return Set.copyOf(first.voters()).equals(Set.copyOf(second.voters()));
  }

  private static String describeConflict(LogSummary copy, LogSummary best) {
    return "the voters %s seem restored from a copy, and node %d has a later history; to keep the copy, stop the nodes that were added since and empty their node.data-dir; to keep the later history, force a recovery on node %d, which loses the data that only the restored nodes had"
        .formatted(
            copy.voters().stream().map(VoterId::nodeId).sorted().toList(),
            best.id().nodeId(),
            best.id().nodeId());
  }

  /** Explains why {@link LogComparison} waits for nodes that two restored voters do not know. */
  private Optional<String> findLaterMembers(LogSummary best) {
    MemberAddresses known =
        replies.values().stream()
            .filter(reply -> reply.log().equals(Optional.of(best)))
            .findFirst()
            .orElseThrow()
            .members();
    if (best.voters().size() > 2 || !replies.keySet().containsAll(known.addresses().keySet())) {
      return Optional.empty();
    }
    for (Map.Entry<Integer, LogReply> entry : replies.entrySet()) {
      MemberAddresses listed = entry.getValue().members();
      List<Integer> absentIds =
          listed.addresses().keySet().stream()
              .filter(id -> !replies.containsKey(id))
              .sorted()
              .toList();
      if (listed.epoch() > known.epoch()
          && !absentIds.isEmpty()
          && !known.addresses().containsKey(entry.getKey())) {
        return Optional.of(
            "node %d lists the absent members %s; start them, or if the nodes %s were restored from a copy, stop node %d and empty its node.data-dir"
                .formatted(
                    entry.getKey(),
                    absentIds,
                    new TreeMap<>(known.addresses()).keySet(),
                    entry.getKey()));
      }
    }
    return Optional.empty();
  }

  private void setConflict(Optional<String> current) {
    if (current.isPresent() && !current.equals(conflict)) {
      LOGGER.warn("{}", current.get());
    }
    conflict = current;
  }
}
