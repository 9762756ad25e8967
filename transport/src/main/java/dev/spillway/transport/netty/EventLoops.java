package dev.spillway.transport.netty;

import dev.spillway.transport.Address;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;

/** Selects Netty's transport: epoll on Linux, NIO elsewhere. */
public final class EventLoops {
  private EventLoops() {}

  /** Returns a group of daemon threads whose names start with {@code name}. */
  public static EventLoopGroup createGroup(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  public static Class<? extends SocketChannel> getChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  /**
   * Limits what the kernel accepts for a peer that does not read. On Linux that leaves the bytes in
   * flight unlimited, so a distant peer is not slowed.
   */
  public static void limitUnsentBytes(ServerBootstrap bootstrap, int maxBytes) {
    if (Epoll.isAvailable()) {
      bootstrap.childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) maxBytes);
    } else {
      bootstrap.childOption(ChannelOption.SO_SNDBUF, maxBytes);
    }
  }

  /** Blocks until {@code bootstrap} listens, or throws an error that names {@code address}. */
  public static Channel bind(ServerBootstrap bootstrap, Address address) throws IOException {
    ChannelFuture bound =
        bootstrap
            .channel(getServerChannelClass())
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    return bound.channel();
  }
}
