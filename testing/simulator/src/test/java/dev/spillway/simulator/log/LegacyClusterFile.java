package dev.spillway.simulator.log;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.transport.Address;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.util.List;

/** Gives a simulated disk the cluster file of version 1, which releases before 0.3.0 wrote. */
final class LegacyClusterFile {
  private LegacyClusterFile() {}

  /** The node {@code nodeId} must be stopped. */
  static void downgradeFile(LogCluster cluster, int nodeId) throws IOException {
    SimulatedProcess editor = new SimulatedProcess("editor", cluster.time, cluster.random.split());
    Disk disk = cluster.disks.get(nodeId).mount(editor, "raft");
    List<DiskRecord> records;
    try (DiskFile file = disk.open("cluster")) {
      records = DiskRecord.readAll(file).stream().map(LegacyClusterFile::downgradeRecord).toList();
    }
    disk.delete("cluster");
    disk.delete("cluster-copy");
    try (DiskFile file = disk.open("cluster")) {
      for (DiskRecord record : records) {
        file.write(file.getSize(), record.bytes());
      }
      file.sync();
    }
  }

  /** Keeps the membership epoch, the member addresses and the removed generation. */
  private static DiskRecord downgradeRecord(DiskRecord record) {
    WireReader reader = new WireReader(record.getContent());
    WireWriter writer = new WireWriter().writeVarInt(reader.readVarInt());
    int memberCount = reader.readCount();
    writer.writeVarInt(memberCount);
    for (int index = 0; index < memberCount; index++) {
      writer.writeVarInt(reader.readVarInt());
      Address.readFrom(reader).writeTo(writer);
    }
    writer.writeSignedVarLong(reader.readSignedVarLong());
    return DiskRecord.create(record.getKey(), List.of(writer.toBuffer()));
  }
}
