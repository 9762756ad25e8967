package dev.spillway.log.consensus;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Address;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * Remembers which cluster a disk belongs to, and its nodes. Each change is appended, so a torn
 * write leaves the previous record.
 */
final class ClusterFile {
  private static final String NAME = "cluster";

  private final Disk disk;
  private long clusterId;
  private Roster roster;
  private long endPosition;

  ClusterFile(Disk disk, Map<Integer, Address> seeds) {
    this.disk = disk;
    roster = new Roster(0, seeds);
  }

  void load() throws IOException {
    if (!disk.listFiles().contains(NAME)) {
      return;
    }
    try (DiskFile file = disk.open(NAME)) {
      for (DiskRecord record : DiskRecord.readAll(file)) {
        clusterId = record.getKey();
        roster = Roster.readFrom(new WireReader(record.getContent()));
        endPosition += record.getSize();
      }
    }
  }

  /** Returns 0 if the disk has never belonged to a cluster. */
  long getClusterId() {
    return clusterId;
  }

  Roster getRoster() {
    return roster;
  }

  /** Writes a record unless the file already says the same. */
  void update(long currentClusterId, Roster current) throws IOException {
    boolean isChanged =
        current.epoch() > roster.epoch() && !current.addresses().equals(roster.addresses());
    if (currentClusterId == clusterId && !isChanged) {
      return;
    }
    WireWriter content = new WireWriter();
    current.writeTo(content);
    DiskRecord record = DiskRecord.create(currentClusterId, List.of(content.toBuffer()));
    try (DiskFile file = disk.open(NAME)) {
      file.write(endPosition, record.bytes());
      file.sync();
    }
    endPosition += record.getSize();
    clusterId = currentClusterId;
    roster = current;
  }
}
