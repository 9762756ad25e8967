package dev.spillway.log.consensus;

import dev.spillway.log.consensus.message.ConsensusMessage.LogReply;
import dev.spillway.log.consensus.message.LogSummary;
import dev.spillway.log.consensus.store.VoterId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Tells an operator which voters must return before a cluster without a leader can resume. It
 * decides nothing: it applies the rule of {@link LogComparison} to the replies of the last second.
 */
final class MissingVoters {
  private static final long MAX_REPLY_AGE_MILLIS = 1_000;

  private record TimedReply(LogReply reply, long receivedMillis) {}

  private final Map<Integer, TimedReply> replies = new HashMap<>();

  void record(int nodeId, LogReply reply, long nowMillis) {
    replies.put(nodeId, new TimedReply(reply, nowMillis));
  }

  /** Returns nothing if the voters that answer are enough, or if no node that answers has a log. */
  Optional<String> describe(long nowMillis) {
    replies.values().removeIf(timed -> nowMillis - timed.receivedMillis > MAX_REPLY_AGE_MILLIS);
    return replies.values().stream()
        .flatMap(timed -> timed.reply.log().stream())
        .max(Comparator.comparing(LogSummary::position))
        .flatMap(this::describe);
  }

  private Optional<String> describe(LogSummary best) {
    List<VoterId> voters = best.voters();
    List<Integer> silentIds = new ArrayList<>();
    List<Integer> lostIds = new ArrayList<>();
    int runningCount = 0;
    for (VoterId voter :
        voters.stream().sorted(Comparator.comparingInt(VoterId::nodeId)).toList()) {
      TimedReply timed = replies.get(voter.nodeId());
      if (timed == null) {
        silentIds.add(voter.nodeId());
      } else if (!timed.reply.log().map(LogSummary::id).equals(Optional.of(voter))) {
        lostIds.add(voter.nodeId());
      } else if (timed.reply.isRunning()) {
        runningCount++;
      }
    }
    int neededCount =
        silentIds.size() - LogComparison.getMaxSilentCount(voters.size(), lostIds.size());
    if (2 * runningCount > voters.size()) {
      return Optional.empty();
    }
    if (neededCount <= 0) {
      List<LogReply> received = replies.values().stream().map(TimedReply::reply).toList();
      return silentIds.isEmpty() || LogComparison.isEndConfirmed(best, received)
          ? Optional.empty()
          : Optional.of(
              "the logs of the voters that answer end at different times, so nodes %s may have commits that they all lack; start those, or force a recovery if they are lost"
                  .formatted(silentIds));
    }
    if (neededCount > silentIds.size()) {
      return Optional.of(
          "nodes %s of the %d voters have lost their logs; start them with their disks, or force a recovery"
              .formatted(lostIds, voters.size()));
    }
    return Optional.of(
        "%d of the %d voters answer; start %s of nodes %s, or force a recovery if they are lost"
            .formatted(
                voters.size() - silentIds.size(),
                voters.size(),
                neededCount == silentIds.size() ? "all" : "at least " + neededCount,
                silentIds));
  }
}
