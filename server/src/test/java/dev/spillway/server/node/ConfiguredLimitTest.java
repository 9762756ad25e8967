package dev.spillway.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ConfiguredLimitTest {
  private static final long DEFAULT = 100;

  private final Map<String, String> stored = new HashMap<>();
  private long limit = DEFAULT;

  @Test
  void defaultReturnsOnceNoNodeHasTheSetting() {
    startNode(0, Optional.of(5L));
    startNode(1, Optional.of(5L));

    assertThat(startNode(2, Optional.empty())).isEqualTo(5);
    assertThat(startNode(0, Optional.empty())).isEqualTo(5);
    assertThat(startNode(1, Optional.empty())).isEqualTo(DEFAULT);
  }

  @Test
  void restartOfANodeThatWasNotEditedChangesNothing() {
    startNode(0, Optional.of(5L));
    startNode(1, Optional.of(5L));

    assertThat(startNode(0, Optional.of(700L))).isEqualTo(700);
    assertThat(startNode(1, Optional.of(5L))).isEqualTo(700);
    assertThat(startNode(2, Optional.of(5L))).isEqualTo(700);
  }

  @Test
  void onlyANewValueOverridesAChangeThroughHttp() {
    startNode(0, Optional.of(5L));
    limit = 900;

    assertThat(startNode(0, Optional.of(5L))).isEqualTo(900);
    assertThat(startNode(0, Optional.empty())).isEqualTo(900);
    assertThat(startNode(0, Optional.of(6L))).isEqualTo(6);
  }

  @Test
  void settingThatWasRemovedBeforeTheUpgradeStopsDeleting() {
    stored.put("configured/limit", "5");
    limit = 5;
    startNode(0, Optional.empty());

    assertThat(startNode(1, Optional.empty())).isEqualTo(5);
    assertThat(startNode(2, Optional.empty())).isEqualTo(DEFAULT);
  }

  private long startNode(int nodeId, Optional<Long> value) {
    ConfiguredLimit.Change change =
        new ConfiguredLimit("limit", nodeId, value, DEFAULT)
            .planChange(limit, stored, List.of(0, 1, 2));
    stored.putAll(change.values());
    limit = change.limit().orElse(limit);
    return limit;
  }
}
