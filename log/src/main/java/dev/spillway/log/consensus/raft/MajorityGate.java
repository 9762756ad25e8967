package dev.spillway.log.consensus.raft;

import dev.spillway.log.consensus.store.VoterId;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes a leader of an even number of voters commit on a majority, by withholding acknowledgements
 * until one exists. MicroRaft would commit on half of them. That half need not overlap a majority
 * of the next configuration, so a former leader with an uncommitted membership change could be
 * elected without the commits.
 */
final class MajorityGate {
  private final Map<VoterId, Long> matchIndexes = new HashMap<>();
  private final Map<VoterId, AppendEntriesSuccessResponse> withheld = new LinkedHashMap<>();
  private int term;

  /**
   * Returns the responses that MicroRaft may see now.
   *
   * @param response an acknowledgement in the leader's current term
   * @param voters the leader's newest configuration, the leader included
   */
  List<AppendEntriesSuccessResponse> admit(
      AppendEntriesSuccessResponse response, List<VoterId> voters) {
    if (response.getTerm() != term) {
      term = response.getTerm();
      matchIndexes.clear();
      withheld.clear();
    }
    VoterId sender = (VoterId) response.getSender();
    matchIndexes.merge(sender, response.getLastLogIndex(), Math::max);
    matchIndexes.keySet().retainAll(voters);
    withheld.put(sender, response);

    long majorityIndex = voters.size() % 2 == 0 ? getMajorityIndex(voters.size()) : Long.MAX_VALUE;
    List<AppendEntriesSuccessResponse> released = new ArrayList<>();
    withheld.forEach(
        (id, candidate) -> {
          if (candidate.getLastLogIndex() <= majorityIndex || !voters.contains(id)) {
            released.add(candidate);
          }
        });
    released.forEach(candidate -> withheld.remove((VoterId) candidate.getSender()));
    return released;
  }

  /**
   * The leader syncs an entry before it handles any answer to it, so it is part of the majority.
   */
  private long getMajorityIndex(int voterCount) {
    return matchIndexes.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(voterCount / 2 - 1)
        .findFirst()
        .orElse(-1L);
  }
}
