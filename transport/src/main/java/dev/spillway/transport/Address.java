package dev.spillway.transport;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/** A TCP endpoint. */
public record Address(String host, int port) {
  /** Parses {@code host:port}. */
  public static Address parse(String text) {
    int separator = text.lastIndexOf(':');
    String port = text.substring(separator + 1).strip();
    if (separator < 1 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > 65_535) {
      throw new IllegalArgumentException("address '" + text + "' is not of the form host:port");
    }
    return new Address(text.substring(0, separator).strip(), Integer.parseInt(port));
  }

  public static Address readFrom(WireReader reader) {
    return new Address(reader.readString(), reader.readVarInt());
  }

  public void writeTo(WireWriter writer) {
    writer.writeString(host).writeVarInt(port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
