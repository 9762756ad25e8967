package dev.spillway.worker.protocol;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.Collections;
import java.util.List;

/**
 * The CPUs on which a process may run.
 *
 * @param hostId differs between hosts
 * @param cpus the kernel's CPU numbers
 */
public record CpuSet(String hostId, List<Integer> cpus) {
  /** Overlaps no other set. */
  public static final CpuSet UNKNOWN = new CpuSet("", List.of());

  public boolean overlaps(CpuSet other) {
    return hostId.equals(other.hostId) && !Collections.disjoint(cpus, other.cpus);
  }

  static CpuSet readFrom(WireReader reader) {
    return new CpuSet(reader.readString(), reader.readList(WireReader::readVarInt));
  }

  void writeTo(WireWriter writer) {
    writer.writeString(hostId).writeList(cpus, (cpu, out) -> out.writeVarInt(cpu));
  }
}
