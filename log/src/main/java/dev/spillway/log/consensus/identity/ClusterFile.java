package dev.spillway.log.consensus.identity;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.consensus.message.MemberAddresses;
import dev.spillway.log.consensus.store.VoterId;
import dev.spillway.log.migration.EarlierClusterRecord;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Address;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Remembers which cluster a disk belongs to, its nodes, and the last Raft id that was removed from
 * it. Each change is appended to two files, so a torn write or damage leaves a record.
 */
public final class ClusterFile {
  private static final List<String> NAMES = List.of("cluster", "cluster-copy");

  /** The fields of one record. The one with the highest sequence holds. */
  private static final class Content {
    int version = Format.CLUSTER_FILE.getVersion();
    long sequence;
    ClusterIdentity identity = ClusterIdentity.NONE;
    MemberAddresses members = new MemberAddresses(0, Map.of());
    long removedGeneration = -1;
    boolean isRecoveryOptionUsed;
    List<Address> formerSeeds = List.of();

    /** {@code previousSeeds} are those of the previous record. */
    static Content decode(DiskRecord record, List<Address> previousSeeds) {
      Content content = new Content();
      WireReader reader = new WireReader(record.getContent());
      content.members = MemberAddresses.readFrom(reader);
      content.removedGeneration = reader.readSignedVarLong();
      content.version = reader.remaining() == 0 ? 1 : Format.CLUSTER_FILE.readVersion(reader);
      if (content.version == Format.CLUSTER_FILE.getVersion()) {
        content.sequence = reader.readVarLong();
        content.identity = ClusterIdentity.readFrom(reader);
        content.isRecoveryOptionUsed = reader.readBoolean();
        content.formerSeeds = reader.readList(Address::readFrom);
        return content;
      }
      EarlierClusterRecord earlier =
          content.version == 1
              ? EarlierClusterRecord.forVersion1(record.getKey())
              : EarlierClusterRecord.readFrom(reader, content.version);
      content.sequence = earlier.sequence();
      content.identity = new ClusterIdentity(earlier.clusterId(), earlier.predecessorIds());
      content.isRecoveryOptionUsed = earlier.isRecoveryOptionUsed();
      // Without stored seeds, each address that has been a member's counts as one.
      Stream<Address> known =
          Stream.concat(previousSeeds.stream(), content.members.addresses().values().stream());
      content.formerSeeds = earlier.seeds().orElseGet(() -> known.distinct().toList());
      return content;
    }

    DiskRecord encode() {
      WireWriter writer = new WireWriter();
      members.writeTo(writer);
      writer.writeSignedVarLong(removedGeneration).writeByte(Format.CLUSTER_FILE.getVersion());
      identity.writeTo(writer.writeVarLong(sequence));
      writer.writeBoolean(isRecoveryOptionUsed).writeList(formerSeeds, Address::writeTo);
      return DiskRecord.create(identity.clusterId(), List.of(writer.toBuffer()));
    }
  }

  private final Disk disk;
  private final Map<Integer, Address> seeds;
  private final Map<String, Long> endPositionsByName = new HashMap<>();
  private Content content = new Content();

  public ClusterFile(Disk disk, Map<Integer, Address> seeds) {
    this.disk = disk;
    this.seeds = seeds;
  }

  public void load() throws IOException {
    for (String name : disk.listFiles()) {
      if (NAMES.contains(name)) {
        loadFile(name);
      }
    }
  }

  private void loadFile(String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      for (DiskRecord record : DiskRecord.readAll(file)) {
        Content loaded = Content.decode(record, content.formerSeeds);
        if (loaded.sequence >= content.sequence) {
          content = loaded;
        }
        endPositionsByName.merge(name, (long) record.getSize(), Long::sum);
      }
    }
  }

  public ClusterIdentity getIdentity() {
    return content.identity;
  }

  /** Returns whether the disk has been part of a cluster that was fully created. */
  public boolean hasJoined() {
    return content.members.epoch() > 0;
  }

  public MemberAddresses getMemberAddresses() {
    return hasJoined() ? content.members : new MemberAddresses(0, seeds);
  }

  /** Returns whether {@code address} was a seed at any call of {@link #recordFormerSeeds}. */
  boolean isFormerSeed(Address address) {
    return content.formerSeeds.contains(address);
  }

  /** Returns whether the members, or the seeds if there are none, include another node. */
  public boolean hasOtherMember(int nodeId) {
    return getMemberAddresses().hasOtherThan(nodeId);
  }

  /** Returns whether the latest record was written in an earlier format. */
  public boolean hasEarlierFormat() {
    return content.version < Format.CLUSTER_FILE.getVersion();
  }

  /** Returns whether the node has had a leader since {@code --force-recovery} was added. */
  boolean isRecoveryOptionUsed() {
    return content.isRecoveryOptionUsed;
  }

  /** Returns the highest generation that is known to have left the Raft group, or -1. */
  public long getRemovedGeneration() {
    return content.removedGeneration;
  }

  public void recordIdentity(ClusterIdentity identity) throws IOException {
    recordCluster(identity, content.members);
  }

  void recordCluster(ClusterIdentity identity, MemberAddresses members) throws IOException {
    update(
        next -> {
          next.identity = identity;
          next.members = members;
        });
  }

  public void recordMembers(MemberAddresses current) throws IOException {
    if (current.epoch() > content.members.epoch()
        && !current.addresses().equals(content.members.addresses())) {
      update(next -> next.members = current);
    }
  }

  /** Notes that the current seeds no longer indicate other members. See {@link GrowthGuard}. */
  void recordFormerSeeds() throws IOException {
    update(
        next ->
            next.formerSeeds =
                Stream.concat(next.formerSeeds.stream(), seeds.values().stream())
                    .distinct()
                    .toList());
  }

  void recordRecoveryOption(boolean isUsed) throws IOException {
    update(next -> next.isRecoveryOptionUsed = isUsed);
  }

  public void recordRemoval(VoterId id) throws IOException {
    update(next -> next.removedGeneration = Math.max(next.removedGeneration, id.generation()));
  }

  /** Writes a record unless the files already say the same. */
  private void update(Consumer<Content> change) throws IOException {
    Content next = Content.decode(content.encode(), content.formerSeeds);
    change.accept(next);
    if (!next.encode().equals(content.encode())) {
      appendRecord(next);
    }
  }

  private void appendRecord(Content next) throws IOException {
    // A failed attempt may have reached one file, so its number is not used again.
    next.sequence = ++content.sequence;
    DiskRecord record = next.encode();
    for (String name : NAMES) {
      long position = endPositionsByName.getOrDefault(name, 0L);
      try (DiskFile file = disk.open(name)) {
        file.write(position, record.bytes());
        file.sync();
      }
      endPositionsByName.put(name, position + record.getSize());
    }
    content = next;
  }
}
