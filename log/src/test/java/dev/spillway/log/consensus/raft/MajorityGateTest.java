package dev.spillway.log.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.consensus.message.RaftMessageCodec;
import dev.spillway.log.consensus.store.VoterId;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 leads. */
class MajorityGateTest {
  private final MajorityGate gate = new MajorityGate();

  @Test
  void withholdsAnIndexUntilFourOfSixVotersHaveIt() {
    assertThat(acknowledge(1, 1, 12, 6)).isEmpty();
    assertThat(acknowledge(2, 1, 12, 6)).isEmpty();
    assertThat(acknowledge(3, 1, 11, 6)).containsExactly(3);
    assertThat(acknowledge(3, 1, 12, 6)).containsExactly(1, 2, 3);
  }

  @Test
  void passesLearnersButDoesNotCountThem() {
    assertThat(acknowledge(4, 1, 12, 4)).containsExactly(4);
    assertThat(acknowledge(1, 1, 12, 4)).isEmpty();
  }

  @Test
  void forgetsAcknowledgementsOfAnEarlierTerm() {
    assertThat(acknowledge(1, 1, 12, 4)).isEmpty();
    assertThat(acknowledge(2, 2, 12, 4)).isEmpty();
  }

  @Test
  void releasesEverythingOnceTheCountIsOdd() {
    assertThat(acknowledge(1, 1, 12, 4)).isEmpty();
    assertThat(acknowledge(2, 1, 11, 5)).containsExactly(1, 2);
  }

  /** Returns the nodes whose responses are released. */
  private List<Integer> acknowledge(int nodeId, int term, long index, int voterCount) {
    AppendEntriesSuccessResponse response =
        new DefaultRaftModelFactory()
            .createAppendEntriesSuccessResponseBuilder()
            .setGroupId(RaftMessageCodec.GROUP_ID)
            .setSender(new VoterId(nodeId, 0))
            .setTerm(term)
            .setLastLogIndex(index)
            .build();
    List<VoterId> voters =
        IntStream.range(0, voterCount).mapToObj(id -> new VoterId(id, 0)).toList();
    return gate.admit(response, voters).stream()
        .map(released -> ((VoterId) released.getSender()).nodeId())
        .toList();
  }
}
