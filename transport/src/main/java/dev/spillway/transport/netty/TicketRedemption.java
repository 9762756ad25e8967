package dev.spillway.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.transport.security.Credential;
import java.nio.ByteBuffer;
import java.util.function.LongPredicate;

/** Answers a ticket with its worker's credential, if {@code redeemer} accepts the worker id. */
record TicketRedemption(ClusterSecret secret, Credential ticket, LongPredicate redeemer) {
  ConnectionListener acceptConnection(Connection connection, WorkerIdentity identity) {
    if (redeemer.test(identity.workerId())) {
      connection.send(
          UTF_8.encode(secret.createWorkerCredential(identity).maskKey(ticket).encode()));
    } else {
      connection.close();
    }
    return new ConnectionListener() {
      @Override
      public void onMessage(ByteBuffer message) {
        connection.close();
      }

      @Override
      public void onClose() {}
    };
  }
}
