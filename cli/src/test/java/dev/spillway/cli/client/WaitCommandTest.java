package dev.spillway.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WaitCommandTest {
  @ParameterizedTest
  @CsvSource({
    "true, live, 5, false,",
    "false, live, 5, false, node 1 is not serving",
    "true, down, 5, false, node 1 is down",
    "true, live, 4, false, node 1 does not have all its work",
    "true, live, 5, true, view totals is loading its state"
  })
  void namesWhatTheClusterLacks(
      boolean isServing, String state, int rampStep, boolean isLoading, String expectedReason)
      throws IOException {
    String status =
        """
      {"node": 1, "serving": %b, "sequencer_leader": 0,
       "nodes": [{"id": 0, "state": "live", "ramp_step": 0}, {"id": 1, "state": "%s", "ramp_step": %d}],
       "views": [{"name": "totals", "loading_state": %b}]}
      """
            .formatted(isServing, state, rampStep, isLoading);

    assertThat(WaitCommand.findWaitReason(new ObjectMapper().readTree(status)))
        .isEqualTo(Optional.ofNullable(expectedReason));
  }
}
