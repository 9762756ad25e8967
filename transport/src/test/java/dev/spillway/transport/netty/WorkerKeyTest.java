package dev.spillway.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.transport.Address;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.transport.security.Credential;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerKeyTest {
  private static final ClusterSecret SECRET = ClusterSecret.of(ClusterSecret.generateText());

  @Test
  void answerToATicketIsUselessWithoutTheTicket() throws IOException {
    Address address;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }
    TransportSettings settings = new TransportSettings(0, address, address, SECRET, null);
    try (var transport =
        new NettyTransport(settings, new PrometheusRegistry(), Throwable::printStackTrace)) {
      transport.setTicketRedeemer(_ -> true);
      transport.bind((_, _) -> new IdleListener(), _ -> new IdleListener());
      Credential ticket = SECRET.createTicket(7);
      Credential transmitted;
      try (BlockingConnection connection = BlockingConnection.connect(address, ticket, null)) {
        transmitted = Credential.decode(UTF_8.decode(connection.receive()).toString());
      }
      assertThatThrownBy(() -> BlockingConnection.connect(address, transmitted, null).close())
          .isInstanceOf(IOException.class);
      BlockingConnection.connect(address, transmitted.maskKey(ticket), null).close();
    }
  }

  private static final class IdleListener implements ConnectionListener {
    @Override
    public void onMessage(ByteBuffer message) {}

    @Override
    public void onClose() {}
  }
}
