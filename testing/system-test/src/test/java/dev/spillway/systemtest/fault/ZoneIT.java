package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The permanent loss of a zone that is large enough to hold all copies of a chunk. */
class ZoneIT {
  /** The zone of each node. */
  private static final List<String> ZONES = List.of("a", "a", "a", "b", "b", "c", "c");

  @TempDir Path directory;

  @Test
  void threeConsecutiveNodesOfOneZoneAreLost() throws Exception {
    try (FaultRun run = new FaultRun(directory, ZONES.size())) {
      run.getCluster().setZones(ZONES);
      run.start();
      JsonNode status = run.getCluster().getJson(3, "/v1/status");
      assertThat(status.path("nodes").findValuesAsText("zone")).isEqualTo(ZONES);
      assertThat(status.at("/placement/single_zone_chunk_count").asInt(-1)).isZero();

      run.killNodes(List.of(0, 1, 2));

      run.awaitResults("SIGKILL of zone a");
      status =
          run.awaitStatus(
              3,
              "the repair",
              current ->
                  current.at("/placement/warnings").toString().contains("zone a is down")
                      && current.at("/placement/under_replicated_chunk_count").asInt(-1) == 0);
      assertThat(status.path("unavailable_data").isNull()).isTrue();
      run.assertExact();
    }
  }
}
