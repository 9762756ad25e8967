package dev.spillway.worker.protocol;

import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;

/** Converts between a message and the parts in which it is sent. */
public final class MessageParts {
  private MessageParts() {}

  /** Returns the message as its receiver gets it. */
  public static ByteBuffer concatenate(ByteBuffer... parts) {
    WireWriter writer = new WireWriter();
    for (ByteBuffer part : parts) {
      writer.writeRaw(part);
    }
    return writer.toBuffer();
  }

  static ByteBuffer[] of(WireWriter writer) {
    return new ByteBuffer[] {writer.toBuffer()};
  }
}
