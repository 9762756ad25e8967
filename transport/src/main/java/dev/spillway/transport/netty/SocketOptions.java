package dev.spillway.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannelConfig;

/** The socket options of internal connections. */
final class SocketOptions {
  private static final int MAX_READ_BYTES = 256 << 10;

  /**
   * A disk writer must read all that has arrived during its last sync before it starts the next.
   */
  private static final int MAX_READS_PER_TURN = 16;

  private static final ReadBufferAllocator READ_BUFFERS =
      new ReadBufferAllocator(MAX_READ_BYTES, MAX_READS_PER_TURN);
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(256 << 10, 512 << 10);
  private static final int KEEPALIVE_IDLE_SECONDS = 5;
  private static final int KEEPALIVE_PROBE_COUNT = 5;

  /**
   * TCP doubles its retransmission delay during a partition, so a connection can stay silent for a
   * minute after it heals. A connection with data unacknowledged for this long is replaced instead.
   */
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 1_200;

  private SocketOptions() {}

  static void configure(Channel channel) {
    ChannelConfig config = channel.config();
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    config.setWriteBufferWaterMark(WATER_MARK);
    config.setRecvByteBufAllocator(READ_BUFFERS);
    if (config instanceof EpollSocketChannelConfig epoll) {
      epoll
          .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
          .setTcpKeepIntvl(1)
          .setTcpKeepCnt(KEEPALIVE_PROBE_COUNT);
    }
  }

  /** For connections between nodes, whose messages may be lost. Needs Linux. */
  static void enableUnacknowledgedTimeout(Channel channel) {
    if (channel.config() instanceof EpollSocketChannelConfig epoll && channel.isOpen()) {
      epoll.setTcpUserTimeout(UNACKNOWLEDGED_TIMEOUT_MILLIS);
    }
  }
}
