package dev.spillway.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import org.junit.jupiter.api.Test;

class SqlMessagesTest {
  @Test
  void changeNamesARestartOfRunningState() throws Exception {
    String response =
        """
        {"effective_time": "T1", "changes": [
          {"action": "replaced", "type": "view", "name": "kept"},
          {"action": "replaced", "type": "view", "name": "restarted", "state_start_time": "T0"}]}""";

    assertThat(SqlMessages.describeChanges(new ObjectMapper().readTree(response)))
        .containsExactly(
            "replaced view kept, effective by T1",
            "replaced view restarted, effective by T1; its running state begins again at T0");
  }
}
