package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrainedStartIT {
  @Test
  void nodeThatIsDrainedWhileItStartsExits(@TempDir Path directory) throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      cluster.setSetting("node.resume-alone", false);
      cluster.startNode(0);
      CommandProcess.run(directory, "init", "--url=" + cluster.getHttpUri(0));
      cluster.awaitReady(0);
      // The second node waits for the first to apply this file, which the first does not have.
      cluster.setSetting(
          "sql.files", Files.writeString(directory.resolve("new.sql"), "CREATE TABLE t (a INT)"));
      cluster.startNode(1);
      cluster.awaitStatus(status -> status.path("nodes").size() == 2);

      cluster.sendWithRetries(
          cluster.createRequest(0, "/v1/nodes/1/drain").POST(BodyPublishers.noBody()));

      assertThat(cluster.awaitExitCode(cluster.getNode(1))).isZero();
    }
  }
}
