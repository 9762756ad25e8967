package dev.spillway.log.consensus;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Address;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Remembers which cluster a disk belongs to, its nodes, and the last Raft id that was dismissed
 * from it. Each change is appended to two files, so a torn write or damage leaves a record.
 */
final class ClusterFile {
  private static final List<String> NAMES = List.of("cluster", "cluster-copy");

  /** Follows the fields of version 1, which had no number. Version 3 has added the seeds. */
  private static final int FORMAT_VERSION = 3;

  /** How the node was configured when it last took part in its cluster. */
  record Location(Address address, long seedsHash) {}

  /** The fields of one record. The one with the highest sequence holds. */
  private static final class Content {
    long sequence;
    ClusterIdentity identity = ClusterIdentity.NONE;
    MemberAddresses members = new MemberAddresses(0, Map.of());
    long dismissedGeneration = -1;
    Optional<Location> location = Optional.empty();
    boolean isRecoveryOptionUsed;
    List<Address> seeds = List.of();

    static Content decode(DiskRecord record) {
      Content content = new Content();
      WireReader reader = new WireReader(record.getContent());
      content.members = MemberAddresses.readFrom(reader);
      content.dismissedGeneration = reader.readSignedVarLong();
      if (reader.remaining() == 0) {
        content.identity = ClusterIdentity.forNewCluster(record.getKey());
        return content;
      }
      int version = reader.readVersion("cluster file", 2, FORMAT_VERSION);
      content.sequence = reader.readVarLong();
      content.identity = ClusterIdentity.readFrom(reader);
      content.location =
          reader.readOptional(source -> new Location(Address.readFrom(source), source.readLong()));
      content.isRecoveryOptionUsed = reader.readBoolean();
      if (version >= 3) {
        content.seeds = reader.readList(Address::readFrom);
      }
      return content;
    }

    DiskRecord encode() {
      WireWriter writer = new WireWriter();
      members.writeTo(writer);
      writer.writeSignedVarLong(dismissedGeneration).writeByte(FORMAT_VERSION);
      identity.writeTo(writer.writeVarLong(sequence));
      writer.writeOptional(
          location,
          (value, target) -> {
            value.address.writeTo(target);
            target.writeLong(value.seedsHash);
          });
      writer.writeBoolean(isRecoveryOptionUsed).writeList(seeds, Address::writeTo);
      return DiskRecord.create(identity.clusterId(), List.of(writer.toBuffer()));
    }
  }

  private final Disk disk;
  private final Map<Integer, Address> seeds;
  private final Map<String, Long> endPositionsByName = new HashMap<>();
  private final Set<Address> loadedMemberAddresses = new HashSet<>();
  private boolean hasHadSoleMember;
  private boolean hasLoadedBytes;
  private Content content = new Content();

  ClusterFile(Disk disk, Map<Integer, Address> seeds) {
    this.disk = disk;
    this.seeds = seeds;
  }

  void load() throws IOException {
    for (String name : disk.listFiles()) {
      if (NAMES.contains(name)) {
        loadFile(name);
      }
    }
  }

  private void loadFile(String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      hasLoadedBytes |= file.getSize() > 0;
      for (DiskRecord record : DiskRecord.readAll(file)) {
        Content loaded = Content.decode(record);
        if (loaded.members.epoch() > 0) {
          loadedMemberAddresses.addAll(loaded.members.addresses().values());
          hasHadSoleMember |= loaded.members.addresses().size() == 1;
        }
        if (loaded.sequence >= content.sequence) {
          content = loaded;
        }
        endPositionsByName.merge(name, (long) record.getSize(), Long::sum);
      }
    }
  }

  /** Returns whether {@link #load} has found bytes, but no intact record. */
  boolean isDamaged() {
    return hasLoadedBytes && endPositionsByName.isEmpty();
  }

  ClusterIdentity getIdentity() {
    return content.identity;
  }

  /** Returns whether the disk has been part of a cluster that was fully created. */
  boolean hasJoined() {
    return content.members.epoch() > 0;
  }

  MemberAddresses getMemberAddresses() {
    return hasJoined() ? content.members : new MemberAddresses(0, seeds);
  }

  /** Returns whether any record that {@link #load} read lists a member at {@code address}. */
  boolean hasHadMember(Address address) {
    return loadedMemberAddresses.contains(address);
  }

  /** Returns whether {@code address} is known to have been a seed when the node last took part. */
  boolean wasSeed(Address address) {
    return content.seeds.contains(address);
  }

  /** Returns whether any record lists exactly one member. */
  boolean hasHadSoleMember() {
    return hasHadSoleMember;
  }

  /** Returns whether the file has a record of version 2 or later. */
  boolean hasCurrentFormat() {
    return content.sequence > 0;
  }

  /** Repeats the latest record in {@link #FORMAT_VERSION}. */
  void upgradeFormat() throws IOException {
    appendRecord(Content.decode(content.encode()));
  }

  /** Returns nothing for a disk that is empty or was last used by a release before 0.3.0. */
  Optional<Location> getLocation() {
    return content.location;
  }

  /** Returns whether the node has had a leader since {@code --force-recovery} was added. */
  boolean isRecoveryOptionUsed() {
    return content.isRecoveryOptionUsed;
  }

  /** Returns the highest generation that is known to have left the Raft group, or -1. */
  long getDismissedGeneration() {
    return content.dismissedGeneration;
  }

  void recordIdentity(ClusterIdentity identity, Location location) throws IOException {
    update(
        next -> {
          next.identity = identity;
          next.location = Optional.of(location);
          next.seeds = List.copyOf(seeds.values());
        });
  }

  void recordCluster(ClusterIdentity identity, MemberAddresses members) throws IOException {
    update(
        next -> {
          next.identity = identity;
          next.members = members;
        });
  }

  void recordMembers(MemberAddresses current) throws IOException {
    if (current.epoch() > content.members.epoch()
        && !current.addresses().equals(content.members.addresses())) {
      update(next -> next.members = current);
    }
  }

  /** With {@code isForced}, writes a record even if the files already say the same. */
  void copyFrom(ClusterFile source, boolean isForced) throws IOException {
    long sequence = content.sequence;
    update(
        next -> {
          next.identity = source.content.identity;
          next.members = source.content.members;
          next.location = source.content.location;
        });
    if (isForced && content.sequence == sequence) {
      upgradeFormat();
    }
  }

  void recordRecoveryOption(boolean isUsed) throws IOException {
    update(next -> next.isRecoveryOptionUsed = isUsed);
  }

  void recordDismissal(VoterId id) throws IOException {
    update(next -> next.dismissedGeneration = Math.max(next.dismissedGeneration, id.generation()));
  }

  /** Replaces members whose epoch the cluster has not passed, because a restore rolled it back. */
  void rollBackMembers(MemberAddresses latest) throws IOException {
    if (latest.epoch() > 0 && latest.epoch() <= content.members.epoch()) {
      update(next -> next.members = latest);
    }
  }

  void clearDismissal() throws IOException {
    update(next -> next.dismissedGeneration = -1);
  }

  /** Writes a record unless the files already say the same. */
  private void update(Consumer<Content> change) throws IOException {
    Content next = Content.decode(content.encode());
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
    hasHadSoleMember |= next.members.addresses().size() == 1;
  }
}
