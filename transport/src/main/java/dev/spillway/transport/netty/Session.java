package dev.spillway.transport.netty;

import dev.spillway.transport.Frames;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;

/** What a connection is used for once it is authenticated. Runs on the channel's event loop. */
interface Session {
  void onAuthenticated(Channel channel);

  void onMessage(Channel channel, ByteBuffer message);

  default int getMaxMessageBytes() {
    return Frames.MAX_CONNECTION_BYTES;
  }

  /** The channel can take more bytes after it was full. */
  default void onWritable() {}

  /** Called once, also if the connection was never established or authenticated. */
  void onClosed(Channel channel);
}
