package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Address;

/** Where other nodes and workers, Kafka clients and HTTP clients reach a node. */
public record NodeAddresses(Address internal, Address kafka, Address http) {
  public static NodeAddresses readFrom(WireReader reader) {
    return new NodeAddresses(
        Address.readFrom(reader), Address.readFrom(reader), Address.readFrom(reader));
  }

  public void writeTo(WireWriter writer) {
    internal.writeTo(writer);
    kafka.writeTo(writer);
    http.writeTo(writer);
  }
}
