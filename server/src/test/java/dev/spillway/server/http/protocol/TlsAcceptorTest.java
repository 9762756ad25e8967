package dev.spillway.server.http.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TlsAcceptorTest {
  @Test
  void handshakeWaitsForItsExecutorWithoutATimeout() throws Exception {
    X509Bundle certificate =
        new CertificateBuilder()
            .subject("CN=node")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Queue<Runnable> tasks = new ArrayDeque<>();
    var acceptor =
        new TlsAcceptor(
            SslContextBuilder.forServer(certificate.toKeyManagerFactory()).build(), tasks::add);
    EmbeddedChannel server = new EmbeddedChannel();
    server.pipeline().addLast(acceptor.createHandler(server));
    EmbeddedChannel client =
        new EmbeddedChannel(
            SslContextBuilder.forClient().build().newHandler(server.alloc(), "node", 443));

    server.writeInbound(client.<Object>readOutbound());
    server.advanceTimeBy(30, TimeUnit.SECONDS);
    server.runPendingTasks();
    assertThat(server.outboundMessages()).isEmpty();

    tasks.remove().run();
    server.runPendingTasks();
    assertThat(server.isOpen()).isTrue();
    assertThat(server.outboundMessages()).isNotEmpty();
  }
}
