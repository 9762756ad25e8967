package dev.spillway.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.Release;
import dev.spillway.transport.Address;
import dev.spillway.transport.Role;
import dev.spillway.transport.security.ClusterSecret;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.EventLoopGroup;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectorTest {
  @Test
  void reportsAnAttemptWhoseSocketCannotBeCreated() {
    EventLoopGroup group = EventLoops.createGroup("test", 1);
    CompletableFuture<Boolean> isReportedOnLoop = new CompletableFuture<>();
    Connector connector =
        new Connector(
            ClusterSecret.LOOPBACK_DEFAULT.getCredential(Role.NODE),
            new ReleaseGate(Release.CURRENT),
            null,
            () -> {
              throw new ChannelException("Too many open files");
            });
    try {
      connector.connect(
          group.next(),
          new Address("127.0.0.1", 0),
          new byte[0],
          new Session() {
            @Override
            public void onAuthenticated(Channel channel) {}

            @Override
            public void onMessage(Channel channel, ByteBuffer message) {}

            @Override
            public void onClosed(Channel channel) {
              isReportedOnLoop.complete(group.next().inEventLoop());
            }
          });

      assertThat(isReportedOnLoop).succeedsWithin(Duration.ofSeconds(20)).isEqualTo(true);
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
