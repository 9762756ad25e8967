package dev.spillway.server.http.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.server.api.RetentionService.Lag;
import dev.spillway.server.api.RetentionService.Subscription;
import dev.spillway.server.http.protocol.Response;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LagTableTest {
  @Test
  void responseIsStreamedIfARefreshMakesItLong() {
    LagTable lags = new LagTable();

    Response response =
        lags.createResponse(
            "text/plain",
            output -> {
              lags.replaceAll(
                  Map.of(new Subscription("g".repeat(1 << 20), "sales"), new Lag(9, 9, 0)));
              lags.writeEntries(output, "", (subscription, _) -> subscription.groupId());
            });

    assertThat(response).extracting("bodyWriter").isNotNull();
  }
}
