package dev.spillway.log.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.consensus.ConsensusMessage.LogReply;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Two of three voters have lower logs that end later in time than that of a fourth node. */
class AbandonedLogsTest {
  private static final List<VoterId> EARLY_VOTERS = List.of(createId(0), createId(1), createId(2));
  private static final List<VoterId> ALL_VOTERS =
      List.of(createId(0), createId(1), createId(2), createId(3));
  private static final LogSummary ADDED_LOG = createLog(3, 5, 1_000, ALL_VOTERS, List.of());

  @Test
  void logOfANodeThatTheyDoNotKnowIsAbandoned() {
    assertThat(mayBeAbandoned(EARLY_VOTERS, List.of())).isTrue();
  }

  @Test
  void deposedLeaderThatKnowsTheNodeIsNoRestoredCopy() {
    assertThat(mayBeAbandoned(ALL_VOTERS, List.of())).isFalse();
    assertThat(mayBeAbandoned(EARLY_VOTERS, List.of(createId(3)))).isFalse();
  }

  /** The arguments are the configuration in the log of node 1. */
  private static boolean mayBeAbandoned(List<VoterId> voters, List<VoterId> learners) {
    return AbandonedLogs.mayBeAbandoned(
        ADDED_LOG,
        Map.of(
            0, createReply(createLog(0, 2, 2_000, EARLY_VOTERS, List.of())),
            1, createReply(createLog(1, 4, 3_000, voters, learners)),
            2, createReply(createLog(2, 4, 1_000, voters, learners)),
            3, createReply(ADDED_LOG)));
  }

  private static VoterId createId(int nodeId) {
    return VoterId.create(nodeId, 2, nodeId);
  }

  private static LogSummary createLog(
      int nodeId, int term, long lastEntryMillis, List<VoterId> voters, List<VoterId> learners) {
    return new LogSummary(
        createId(nodeId), term, new LogPosition(term, 40), lastEntryMillis, voters, learners);
  }

  private static LogReply createReply(LogSummary log) {
    return new LogReply(
        0,
        false,
        true,
        false,
        Optional.of(log),
        Optional.empty(),
        -1,
        new MemberAddresses(1, Map.of()),
        Map.of(),
        Map.of());
  }
}
