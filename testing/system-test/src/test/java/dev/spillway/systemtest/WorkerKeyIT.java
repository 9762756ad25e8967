package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.testkit.LoadRun;
import dev.spillway.transport.Address;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.transport.WorkerKeyId;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.transport.security.Credential;
import dev.spillway.transport.security.TicketExchange;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage;
import java.io.EOFException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerKeyIT {
  @Test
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
      assertThat(
              isAdmitted(
                  Address.parse(settings.getProperty("cluster.seeds")),
                  secret.createWorkerCredential(new WorkerKeyId(0, new WorkerIdentity(7, false))),
                  ExecutorRole.OWNED))
          .isFalse();
    }
  }

  /** The test takes the role of the worker that the command starts. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyIsRefusedAfterItsWorkerHasEnded(boolean isDetached, @TempDir Path directory)
      throws Exception {
    Path launchFile = directory.resolve("launch");
    Path script =
        Files.writeString(
            directory.resolve("start-worker"),
            """
            echo "$SPILLWAY_WORKER_NODES $SPILLWAY_WORKER_TICKET $$" >'%1$s.new'
            mv '%1$s.new' '%1$s'
            %2$s
            """
                .formatted(launchFile, isDetached ? "exit 0" : "exec sleep 600"));
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .withNodes(1)
                .withFraud()
                .withSetting("node.cores", 0.02)
                .withSetting("router.max-workers", 1)
                .withSetting("launcher.command", "sh " + script)
                .start();
        LoadRun _ = WorkerPlatformIT.startBurst(cluster)) {
      // A launch is cancelled after 30 s, and another replaces it.
      Launch launch =
          await("an admitted worker")
              .atMost(TestCluster.TIMEOUT)
              .ignoreExceptionsInstanceOf(IOException.class)
              .until(() -> redeemTicket(launchFile), Launch::wasAdmitted);

      if (isDetached) {
        serveUntilHeartbeat(launch);
      } else {
        ProcessHandle.of(launch.processId()).ifPresent(ProcessHandle::destroyForcibly);
      }

      await("the next launch")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !Files.readString(launchFile).strip().endsWith(" " + launch.processId()));
      assertThat(isAdmitted(launch.node(), launch.key(), ExecutorRole.BORROWED)).isFalse();
    }
  }

  /** Connects to the owner for a second. A detached worker ends with that connection. */
  private static void serveUntilHeartbeat(Launch launch) throws IOException {
    try (var connection = BlockingConnection.connect(launch.node(), launch.key(), null)) {
      connection.send(
          new WorkerMessage.Hello(launch.key().getWorkerId(), ExecutorRole.OWNED).encode());
      RouterMessage message;
      do {
        message = RouterMessage.decode(connection.receive());
      } while (!(message instanceof RouterMessage.Heartbeat));
    }
  }

  private record Launch(Address node, Credential key, long processId, boolean wasAdmitted) {}

  private static Launch redeemTicket(Path launchFile) throws IOException {
    String[] fields = Files.readString(launchFile).strip().split(" ", -1);
    Address node = Address.parse(fields[0]);
    Credential ticket = Credential.decode(fields[1]);
    TicketExchange exchange = new TicketExchange(ticket);
    try (var connection =
        BlockingConnection.connect(node, ticket, exchange.createRequest(), null)) {
      ByteBuffer response = connection.receive();
      if (response == null) {
        throw new EOFException("the ticket was refused");
      }
      Credential key = exchange.readResponse(response);
      return new Launch(
          node, key, Long.parseLong(fields[2]), isAdmitted(node, key, ExecutorRole.BORROWED));
    }
  }

  private static boolean isAdmitted(Address node, Credential key, ExecutorRole role)
      throws IOException {
    try (BlockingConnection connection = BlockingConnection.connect(node, key, null)) {
      connection.setReceiveTimeout((int) TestCluster.TIMEOUT.toMillis());
      connection.send(new WorkerMessage.Hello(key.getWorkerId(), role).encode());
      return connection.receive() != null;
    }
  }
}
