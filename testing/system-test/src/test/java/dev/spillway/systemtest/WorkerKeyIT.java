package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.transport.Address;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.WorkerMessage;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class WorkerKeyIT {
  @Test
  @ExpectedToFail(
      value = "X4: a worker's key is valid until the secret changes",
      withExceptions = AssertionError.class)
  void keyOfAWorkerThatNoLauncherRunsReceivesNothing(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .withNodes(1)
            .withCurio()
            .withOptions("--max-workers", "0")
            .start()) {
      Properties settings = new Properties();
      settings.load(
          new StringReader(Files.readString(cluster.getDirectory().resolve("cluster.properties"))));
      ClusterSecret secret =
          ClusterSecret.of(Files.readString(cluster.getDirectory().resolve("cluster-secret")));
      try (BlockingConnection connection =
          BlockingConnection.connect(
              Address.parse(settings.getProperty("cluster.seeds")),
              secret.createWorkerCredential(new WorkerIdentity(7, false)),
              null)) {
        connection.setReceiveTimeout((int) TestCluster.TIMEOUT.toMillis());
        connection.send(new WorkerMessage.Hello(7, ExecutorRole.OWNED).encode());
        assertThat(connection.receive()).as("the node's first message").isNull();
      }
    }
  }
}
