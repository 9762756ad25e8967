package dev.spillway.server.http.protocol;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.Executor;

/**
 * Creates the TLS handlers of a listener.
 *
 * @param handshakeExecutor computes the keys and signatures of handshakes. On the event loops,
 *     those of a failover's subscribers would stop ingest for seconds
 */
public record TlsAcceptor(SslContext context, Executor handshakeExecutor) {
  MeteredSslHandler createHandler(Channel channel) {
    Executor executor =
        task ->
            handshakeExecutor.execute(
                () -> {
                  if (channel.isActive()) {
                    task.run();
                  }
                });
    MeteredSslHandler handler = new MeteredSslHandler(context.newEngine(channel.alloc()), executor);
    // A shorter timeout than the connection's own would close those that only wait in the queue.
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }
}
