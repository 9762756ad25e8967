package dev.spillway.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class LossCounterTest {
  private final LossCounter counter = new LossCounter();

  @Test
  void retransmissionThatTheReceiverReportsAsADuplicateIsNoLoss() {
    assertThat(counter.recordCounters(2, 1)).isZero();
    assertThat(counter.recordCounters(5, 2)).isZero();
    assertThat(counter.recordCounters(5, 5)).isZero();
  }

  @Test
  void otherRetransmissionsCountOnce() {
    assertThat(counter.recordCounters(3, 1)).isZero();
    assertThat(counter.recordCounters(3, 1)).isEqualTo(2);
    assertThat(counter.recordCounters(3, 1)).isZero();
  }

  @Test
  void newConnectionHasNoLosses() throws IOException {
    assumeTrue(Epoll.isAvailable());
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var socket = new EpollSocketChannel();
      loops.register(socket).syncUninterruptibly();
      socket.connect(server.getLocalSocketAddress()).syncUninterruptibly();

      assertThat(counter.readNewLossCount(socket)).isZero();
      assertThat(counter.readNewLossCount(socket)).isZero();
    } finally {
      var _ = loops.shutdownGracefully();
    }
  }
}
