package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.command.Command;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyValueStoreTest {
  private final SequencerFixture fixture = new SequencerFixture();

  @Test
  void rejectsAWriteOfAnEarlierMembership() {
    int oldEpoch = fixture.state.getMembership().getEpoch();
    fixture.changeNode();
    int epoch = fixture.state.getMembership().getEpoch();
    fixture.applyAsLeader(new Command.PutValuesInEpoch(epoch, Map.of("offset", "1000")));
    fixture.applyAsLeader(new Command.PutValuesInEpoch(oldEpoch, Map.of("offset", "100")));
    assertThat(fixture.state.getValues().getByPrefix("")).isEqualTo(Map.of("offset", "1000"));
  }
}
