package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Address;

/**
 * Where a node runs, and where other nodes and workers, Kafka clients and HTTP clients reach it.
 *
 * @param zone the node's failure domain, or {@link #NO_ZONE}
 */
public record NodeAddresses(Address internal, Address kafka, Address http, String zone) {
  public static final String NO_ZONE = "";

  public NodeAddresses(Address internal, Address kafka, Address http) {
    this(internal, kafka, http, NO_ZONE);
  }

  public static NodeAddresses readFrom(WireReader reader) {
    return new NodeAddresses(
        Address.readFrom(reader),
        Address.readFrom(reader),
        Address.readFrom(reader),
        reader.getVersion() > 8 ? reader.readString() : NO_ZONE);
  }

  public void writeTo(WireWriter writer) {
    internal.writeTo(writer);
    kafka.writeTo(writer);
    http.writeTo(writer);
    writer.writeString(zone);
  }
}
