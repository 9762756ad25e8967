package dev.spillway.transport.netty;

import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.WorkerKeyId;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.transport.security.Handshake;
import dev.spillway.transport.security.TicketExchange;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers a ticket with its worker's credential, if {@code redeemer} accepts the worker id. */
record TicketRedemption(ClusterSecret secret, Handshake.Server handshake, LongPredicate redeemer) {
  private static final Logger LOG = LoggerFactory.getLogger(TicketRedemption.class);

  ConnectionListener acceptConnection(Connection connection, WorkerKeyId keyId) {
    if (redeemer.test(keyId.identity().workerId())) {
      sendCredential(connection, keyId);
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

  private void sendCredential(Connection connection, WorkerKeyId keyId) {
    try {
      connection.send(
          new TicketExchange(handshake.getClientCredential())
              .createResponse(handshake.readAttachment(), secret.createWorkerCredential(keyId)));
    } catch (ProtocolException e) {
      LOG.warn("Disconnecting {}: {}", keyId.identity(), e.getMessage());
      connection.close();
    }
  }
}
