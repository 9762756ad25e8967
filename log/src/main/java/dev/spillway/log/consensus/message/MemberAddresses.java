package dev.spillway.log.consensus.message;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.transport.Address;
import java.util.Map;
import java.util.TreeMap;

/**
 * The nodes that were not leaving at a membership epoch. It replaces the seeds, which go out of
 * date as nodes join and leave, when a restarted node looks for the others.
 *
 * @param epoch 0 if this is only the configured seeds
 */
public record MemberAddresses(int epoch, Map<Integer, Address> addresses) {
  public static MemberAddresses of(Membership membership) {
    Map<Integer, Address> addresses = new TreeMap<>();
    for (Member member : membership.getMembers()) {
      if (!member.isDraining()) {
        addresses.put(member.nodeId(), member.addresses().internal());
      }
    }
    return new MemberAddresses(membership.getEpoch(), addresses);
  }

  public boolean isOnly(int nodeId) {
    return addresses.size() == 1 && addresses.containsKey(nodeId);
  }

  public boolean hasOtherThan(int nodeId) {
    return addresses.keySet().stream().anyMatch(memberId -> memberId != nodeId);
  }

  public static MemberAddresses readFrom(WireReader reader) {
    return new MemberAddresses(reader.readVarInt(), readAddresses(reader));
  }

  public void writeTo(WireWriter writer) {
    writeAddresses(addresses, writer.writeVarInt(epoch));
  }

  static Map<Integer, Address> readAddresses(WireReader reader) {
    Map<Integer, Address> addresses = new TreeMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      addresses.put(reader.readVarInt(), Address.readFrom(reader));
    }
    return addresses;
  }

  static void writeAddresses(Map<Integer, Address> addresses, WireWriter writer) {
    writer.writeVarInt(addresses.size());
    addresses.forEach((nodeId, address) -> address.writeTo(writer.writeVarInt(nodeId)));
  }
}
