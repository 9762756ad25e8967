package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.systemtest.LocalCluster;
import dev.spillway.testkit.http.HttpLoad;
import dev.spillway.testkit.http.HttpLoadResults;
import dev.spillway.testkit.http.HttpLoadSpec;
import dev.spillway.testkit.http.HttpLoadSpec.SubscriberKind;
import dev.spillway.testkit.http.HttpLoadSpec.Subscribers;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpLoadIT {
  @TempDir Path directory;

  @Test
  void manyClientsGetEveryAcknowledgementAndWindow() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withCurio().start()) {
      List<Subscribers> subscribers =
          Stream.of(SubscriberKind.values()).map(kind -> new Subscribers(kind, 25)).toList();
      HttpLoadResults results =
          HttpLoad.run(new HttpLoadSpec(cluster.getHttpUris(), 5, 0, 4, 300, 500, 5, subscribers));
      assertThat(results.getFailures()).isEmpty();
      assertThat(results.getAcknowledgedRequestCount()).isEqualTo(2_000);
      assertThat(cluster.getStatus().path("event_count").asLong()).isEqualTo(10_000);
    }
  }
}
