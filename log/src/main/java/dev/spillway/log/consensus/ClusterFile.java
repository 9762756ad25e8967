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
 * Remembers which cluster a disk belongs to, its nodes, and the last Raft id that was dismissed
 * from it. Each change is appended, so a torn write leaves the previous record.
 */
final class ClusterFile {
  private static final String NAME = "cluster";

  private final Disk disk;
  private long clusterId;
  private MemberAddresses members;
  private long dismissedGeneration = -1;
  private long endPosition;

  ClusterFile(Disk disk, Map<Integer, Address> seeds) {
    this.disk = disk;
    members = new MemberAddresses(0, seeds);
  }

  void load() throws IOException {
    if (!disk.listFiles().contains(NAME)) {
      return;
    }
    try (DiskFile file = disk.open(NAME)) {
      for (DiskRecord record : DiskRecord.readAll(file)) {
        clusterId = record.getKey();
        WireReader content = new WireReader(record.getContent());
        members = MemberAddresses.readFrom(content);
        dismissedGeneration = content.readSignedVarLong();
        endPosition += record.getSize();
      }
    }
  }

  /** Returns 0 if the disk has never belonged to a cluster. */
  long getClusterId() {
    return clusterId;
  }

  MemberAddresses getMemberAddresses() {
    return members;
  }

  /** Writes a record unless the file already says the same. */
  void update(long currentClusterId, MemberAddresses current) throws IOException {
    boolean isChanged =
        current.epoch() > members.epoch() && !current.addresses().equals(members.addresses());
    if (currentClusterId != clusterId || isChanged) {
      append(currentClusterId, current, dismissedGeneration);
    }
  }

  /** Returns the highest generation that is known to have left the Raft group, or -1. */
  long getDismissedGeneration() {
    return dismissedGeneration;
  }

  void recordDismissal(VoterId id) throws IOException {
    append(clusterId, members, Math.max(dismissedGeneration, id.generation()));
  }

  private void append(long currentClusterId, MemberAddresses current, long generation)
      throws IOException {
    WireWriter content = new WireWriter();
    current.writeTo(content);
    content.writeSignedVarLong(generation);
    DiskRecord record = DiskRecord.create(currentClusterId, List.of(content.toBuffer()));
    try (DiskFile file = disk.open(NAME)) {
      file.write(endPosition, record.bytes());
      file.sync();
    }
    endPosition += record.getSize();
    clusterId = currentClusterId;
    members = current;
    dismissedGeneration = generation;
  }
}
