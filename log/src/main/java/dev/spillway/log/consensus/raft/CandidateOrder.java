package dev.spillway.log.consensus.raft;

import dev.spillway.log.consensus.store.LogPosition;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.transport.Clock;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Prevents split votes. All voters lose their leader at about the same time and ask for pre-votes,
 * but only the one with the best log, and then the lowest node id, acts on the answers. The others
 * yield for a limited time. If delays still split the vote, that one repeats it at once. After
 * that, MicroRaft's randomized retries decide.
 */
final class CandidateOrder {
  private static final Comparator<Candidate> RANK =
      Comparator.comparing(Candidate::position)
          .thenComparing(Candidate::nodeId, Comparator.reverseOrder());

  private record Candidate(int nodeId, LogPosition position) {}

  private record Arrival(PreVoteRequest request, long monotonicMillis) {}

  private final Clock clock;
  private final long yieldMillis;
  private final Map<Integer, Arrival> arrivals = new TreeMap<>();
  private final Map<Integer, VoteResponse> voteResponses = new TreeMap<>();
  private long campaignEndMillis = Long.MIN_VALUE;
  private long voteBackoffEndMillis = Long.MIN_VALUE;

  CandidateOrder(Clock clock, long yieldMillis) {
    this.clock = clock;
    this.yieldMillis = yieldMillis;
  }

  void recordRequest(PreVoteRequest request) {
    arrivals.put(getSenderId(request), new Arrival(request, clock.getMonotonicMillis()));
  }

  /** Notes that this voter has lost its leader. */
  void recordCampaign() {
    campaignEndMillis = clock.getMonotonicMillis() + yieldMillis;
  }

  /** Notes that this voter has voted for another, which needs time to announce its leadership. */
  void recordVote() {
    voteBackoffEndMillis = clock.getMonotonicMillis() + yieldMillis;
  }

  /**
   * Notes an answer to this voter's candidacy. Returns whether all {@code answerCount} expected
   * answers are in and leave no other candidate more votes, so that waiting cannot elect a leader.
   */
  boolean recordVoteResponse(VoteResponse response, long answerCount) {
    voteResponses.values().removeIf(earlier -> earlier.getTerm() != response.getTerm());
    voteResponses.put(((VoterId) response.getSender()).nodeId(), response);
    long refusalCount = voteResponses.values().stream().filter(vote -> !vote.isGranted()).count();
    return clock.getMonotonicMillis() < campaignEndMillis
        && voteResponses.size() == answerCount
        && refusalCount <= 1 + answerCount - refusalCount;
  }

  /** Returns each other candidate's latest request, if it is recent. */
  List<PreVoteRequest> listRequests() {
    long sinceMillis = clock.getMonotonicMillis() - yieldMillis;
    arrivals.values().removeIf(arrival -> arrival.monotonicMillis() < sinceMillis);
    return arrivals.values().stream().map(Arrival::request).toList();
  }

  boolean isYielding(int ownNodeId, LogPosition ownPosition) {
    long nowMillis = clock.getMonotonicMillis();
    Candidate own = new Candidate(ownNodeId, ownPosition);
    return nowMillis < voteBackoffEndMillis
        || (nowMillis < campaignEndMillis
            && listRequests().stream()
                .map(request -> new Candidate(getSenderId(request), LogPosition.of(request)))
                .anyMatch(other -> RANK.compare(other, own) > 0));
  }

  private static int getSenderId(PreVoteRequest request) {
    return ((VoterId) request.getSender()).nodeId();
  }
}
