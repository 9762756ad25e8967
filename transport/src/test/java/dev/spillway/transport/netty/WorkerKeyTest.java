package dev.spillway.transport.netty;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.Release;
import dev.spillway.codec.WireReader;
import dev.spillway.transport.Address;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.transport.WorkerKeyId;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.transport.security.Credential;
import dev.spillway.transport.security.TicketExchange;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerKeyTest {
  private static final ClusterSecret SECRET = ClusterSecret.of(ClusterSecret.generateText());

  private static final WorkerKeyId KEY_ID = new WorkerKeyId(3, new WorkerIdentity(7, false));

  @Test
  void answerOfAnotherVersionIsRefused() throws IOException {
    Credential ticket = SECRET.createTicket(KEY_ID);
    TicketExchange worker = new TicketExchange(ticket);
    ByteBuffer response =
        new TicketExchange(ticket)
            .createResponse(
                new WireReader(worker.createRequest()), SECRET.createWorkerCredential(KEY_ID));

    assertThatThrownBy(() -> worker.readResponse(response.put(0, (byte) 2)))
        .hasMessageContaining("version");
  }

  @Test
  void answerToATicketIsUselessToAnotherHolderOfTheTicket() throws IOException {
    Address address = NettyTransportTest.findFreeAddress();
    TransportSettings settings =
        new TransportSettings(0, address, address, Release.CURRENT, SECRET, null);
    try (var transport =
        new NettyTransport(settings, new PrometheusRegistry(), Throwable::printStackTrace)) {
      transport.setTicketRedeemer(_ -> true);
      transport.bind((_, _) -> new IdleListener(), _ -> new IdleListener());
      Credential ticket = SECRET.createTicket(KEY_ID);
      TicketExchange worker = new TicketExchange(ticket);
      ByteBuffer response;
      try (BlockingConnection connection =
          BlockingConnection.connect(address, ticket, worker.createRequest(), null)) {
        response = connection.receive();
      }
      Credential transmitted = new TicketExchange(ticket).readResponse(response.duplicate());
      assertThatThrownBy(() -> BlockingConnection.connect(address, transmitted, null).close())
          .isInstanceOf(IOException.class);
      BlockingConnection.connect(address, worker.readResponse(response), null).close();
    }
  }

  static final class IdleListener implements ConnectionListener {
    @Override
    public void onMessage(ByteBuffer message) {}

    @Override
    public void onClose() {}
  }
}
