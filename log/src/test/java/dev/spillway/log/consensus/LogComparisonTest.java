package dev.spillway.log.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.consensus.message.ConsensusMessage.LogQuery;
import dev.spillway.log.consensus.message.ConsensusMessage.LogReply;
import dev.spillway.log.consensus.message.LogSummary;
import dev.spillway.log.consensus.message.MemberAddresses;
import dev.spillway.log.consensus.store.LogPosition;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.transport.Address;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 of five voters compares logs. Node 4 is silent, and node 3 differs from test to test. */
class LogComparisonTest {
  private static final Address ADDRESS = new Address("node", 1);
  private static final List<VoterId> VOTERS =
      IntStream.range(0, 5).mapToObj(nodeId -> VoterId.create(nodeId, 1, nodeId)).toList();
  private static final Map<Integer, Address> SEEDS =
      VOTERS.stream().collect(Collectors.toMap(VoterId::nodeId, _ -> ADDRESS));
  private static final LogPosition POSITION = new LogPosition(2, 24);

  private final LogComparison comparison =
      new LogComparison(
          LogConfig.withDefaults(0, new NodeAddresses(ADDRESS, ADDRESS, ADDRESS), SEEDS),
          new SplittableRandom(1),
          (_, _) -> true);

  @Test
  void resumesWhenOneDiskIsEmpty() {
    assertThat(compareTwice(Optional.empty(), -1))
        .contains(
            new LogComparison.Resume(VOTERS.getFirst(), 3, POSITION, Optional.empty(), List.of(4)));
  }

  @Test
  void waitsWhenAVoterOfTheBestLogHasBeenRemoved() {
    assertThat(compareTwice(Optional.empty(), VOTERS.get(3).generation())).isEmpty();
  }

  @Test
  void asksForACopyOfTheBestLogIfItsHolderCannotBeElected() {
    VoterId learner = VoterId.create(3, 0, 1);
    LogSummary best = new LogSummary(learner, 2, new LogPosition(2, 25), VOTERS, List.of());

    assertThat(compareTwice(Optional.of(best), -1)).isEmpty();
    assertThat(comparison.getQuery(0).copySourceId()).isEqualTo(3);
  }

  private Optional<LogComparison.Outcome> compareTwice(
      Optional<LogSummary> lastLog, long lastRetiredGeneration) {
    Optional<LogComparison.Outcome> outcome = Optional.empty();
    for (int round = 0; round < 2; round++) {
      LogQuery query = comparison.getQuery(0);
      for (VoterId voter : VOTERS.subList(0, 3)) {
        LogSummary log = new LogSummary(voter, 2, POSITION, VOTERS, List.of());
        comparison.accept(voter.nodeId(), createReply(query, Optional.of(log), -1));
      }
      outcome = comparison.accept(3, createReply(query, lastLog, lastRetiredGeneration));
    }
    return outcome;
  }

  private static LogReply createReply(
      LogQuery query, Optional<LogSummary> log, long retiredGeneration) {
    return new LogReply(
        query.nonce(),
        false,
        true,
        false,
        log,
        Optional.empty(),
        retiredGeneration,
        new MemberAddresses(1, SEEDS),
        SEEDS,
        SEEDS);
  }
}
