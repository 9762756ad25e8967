package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * Marks the output of an inner view.
 *
 * @param readerId the view that reads its rows, which never changes
 * @param endMillis when a replacement of that view stops reading them, or the highest long
 */
public record InnerRole(int readerId, long endMillis) {
  static InnerRole readFrom(WireReader reader) {
    return new InnerRole(reader.readVarInt(), reader.readVarLong());
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(readerId).writeVarLong(endMillis);
  }
}
