package dev.spillway.transport.netty;

import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Counts the lost segments of one TCP connection: its retransmissions, less those that the receiver
 * has reported as duplicates. A receiver that only lacks CPU time causes many of the latter. See
 * journal/proportional-shares.md.
 */
final class LossCounter {
  // From linux/tcp.h. Netty's EpollTcpInfo ends before tcpi_dsack_dups.
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int TOTAL_RETRANS_OFFSET = 100;
  private static final int DSACK_DUPS_OFFSET = 216;

  private static final ChannelOption<ByteBuffer> TCP_INFO_OPTION =
      new RawUnixChannelOption(
          "TCP_INFO", IPPROTO_TCP, TCP_INFO, DSACK_DUPS_OFFSET + Integer.BYTES);

  private int previousRetransmissionCount;
  private int lossCount;

  /** Returns the losses since the previous call. */
  int readNewLossCount(EpollSocketChannel socket) {
    ByteBuffer info = socket.config().getOption(TCP_INFO_OPTION).order(ByteOrder.nativeOrder());
    return recordCounters(info.getInt(TOTAL_RETRANS_OFFSET), info.getInt(DSACK_DUPS_OFFSET));
  }

  /** A retransmission counts one call later, because its report can still be in flight. */
  int recordCounters(int retransmissionCount, int duplicateCount) {
    int newLossCount = Math.max(0, previousRetransmissionCount - duplicateCount - lossCount);
    lossCount += newLossCount;
    previousRetransmissionCount = retransmissionCount;
    return newLossCount;
  }
}
