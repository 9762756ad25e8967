package dev.spillway.systemtest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Older librdkafka releases deviate from the SCRAM messages that the Java client sends. */
class KafkaScramIT {
  private static final String PASSWORD = "a-password-for-this-test";

  @TempDir private Path directory;

  @Test
  void librdkafkaAuthenticatesOnlyWithTheRightPassword() throws Exception {
    try (LocalCluster cluster =
        EventTable.defineCluster(directory)
            .withNodes(1)
            .withSetting("user.shop.password", PASSWORD)
            .withSetting("user.shop.rights", "produce")
            .start()) {
      List<String> events = EventTable.createEvents("scram", 10);
      ClientProcess.run(directory, createCommand(cluster, PASSWORD), events);
      try (var producer = ClientProcess.start(directory, createCommand(cluster, "wrong"), events)) {
        var result = producer.awaitResult();
        assertThat(result.exitCode()).isNotZero();
        assertThat(result.errors()).contains("the user name or password is wrong");
      }
    }
  }

  private static List<String> createCommand(LocalCluster cluster, String password) {
    return List.of(
        "kcat",
        "-P",
        "-b" + cluster.getBootstrapServers(),
        "-t" + EventTable.TABLE,
        "-Xenable.idempotence=true",
        "-Xsecurity.protocol=SASL_PLAINTEXT",
        "-Xsasl.mechanism=SCRAM-SHA-512",
        "-Xsasl.username=shop",
        "-Xsasl.password=" + password);
  }
}
