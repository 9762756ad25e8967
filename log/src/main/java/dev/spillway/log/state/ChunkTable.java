package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The committed chunks that are still needed, oldest first. */
public final class ChunkTable {
  /** The number of nodes that should hold each chunk. */
  public static final int REPLICA_COUNT = 3;

  /** An unavailable chunk counts as lost only after this long, since a read error may pass. */
  private static final long LOSS_TIMEOUT_MILLIS = 30_000;

  /**
   * An input chunk has one reference for each table that it holds batches of. A chunk that only the
   * {@link BackupHolds} keep has none.
   */
  private record Entry(ChunkDescriptor descriptor, int referenceCount) {}

  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private final Map<Long, Long> unavailableMillisByChunkId = new LinkedHashMap<>();
  private final BackupHolds holds = new BackupHolds();

  public BackupHolds getHolds() {
    return holds;
  }

  /** Returns the chunks that the state needs: all but those that are kept only for a backup. */
  public List<ChunkDescriptor> listReferenced() {
    return entries.values().stream()
        .filter(entry -> entry.referenceCount() > 0)
        .map(Entry::descriptor)
        .toList();
  }

  public Optional<ChunkDescriptor> find(long chunkId) {
    return Optional.ofNullable(entries.get(chunkId)).map(Entry::descriptor);
  }

  /** Returns 0 for a chunk that is deleted. */
  public int getLength(long chunkId) {
    return find(chunkId).map(ChunkDescriptor::length).orElse(0);
  }

  public boolean contains(long chunkId) {
    return entries.containsKey(chunkId);
  }

  public Stream<ChunkDescriptor> stream() {
    return entries.values().stream().map(Entry::descriptor);
  }

  public boolean hasUnavailableChunks() {
    return !unavailableMillisByChunkId.isEmpty();
  }

  /** Returns whether a search found no copy, and no replica has returned since. */
  public boolean isUnavailable(long chunkId) {
    return unavailableMillisByChunkId.containsKey(chunkId);
  }

  /** Revokes the marks of the chunks that a returning node may hold. */
  void revokeMarks(int nodeId) {
    unavailableMillisByChunkId
        .keySet()
        .removeIf(chunkId -> find(chunkId).orElseThrow().replicas().contains(nodeId));
  }

  void markUnavailable(List<Long> chunkIds, long nowMillis) {
    chunkIds.stream()
        .filter(this::contains)
        .forEach(chunkId -> unavailableMillisByChunkId.put(chunkId, nowMillis));
  }

  /** Returns whether no live node has the chunk, and each replica that is down is being drained. */
  boolean isLost(long chunkId, Membership membership, LongUnaryOperator computeAge) {
    ChunkDescriptor chunk = find(chunkId).orElseThrow();
    List<Member> replicas = listReplicas(chunk, membership);
    if (replicas.stream().anyMatch(member -> !member.isResponsive() && !member.isDraining())) {
      return false;
    }
    Long markMillis = unavailableMillisByChunkId.get(chunkId);
    long ageMillis = markMillis == null ? 0 : computeAge.applyAsLong(markMillis);
    return replicas.stream().noneMatch(Member::isLive)
        || (isUnavailable(chunkId)
            && (ageMillis > LOSS_TIMEOUT_MILLIS || replicas.stream().anyMatch(Member::isDraining)));
  }

  private static List<Member> listReplicas(ChunkDescriptor chunk, Membership membership) {
    return chunk.replicas().stream()
        .flatMap(nodeId -> membership.findByNodeId(nodeId).stream())
        .toList();
  }

  /** The rule of entry version 4 for {@link #isLost}: two replicas are drained and down. */
  boolean mayBeLost(long chunkId, Membership membership) {
    List<Integer> replicas = find(chunkId).orElseThrow().replicas();
    long lostCount =
        replicas.stream()
            .flatMap(nodeId -> membership.findByNodeId(nodeId).stream())
            .filter(member -> member.isDraining() && !member.isLive())
            .count();
    return lostCount >= Math.min(2, replicas.size());
  }

  void add(ChunkDescriptor descriptor, int referenceCount) {
    holds.recordAddition(descriptor.chunkId());
    put(descriptor, referenceCount);
  }

  private void put(ChunkDescriptor descriptor, int referenceCount) {
    entries.put(descriptor.chunkId(), new Entry(descriptor, referenceCount));
  }

  void release(long chunkId) {
    Entry entry = entries.get(chunkId);
    if (entry == null || entry.referenceCount() == 0) {
      return;
    }
    if (entry.referenceCount() > 1 || holds.recordRelease(chunkId)) {
      put(entry.descriptor(), entry.referenceCount() - 1);
    } else {
      delete(chunkId);
    }
  }

  /** Deletes the chunks that were kept only for backups whose lease has ended. */
  void expireHolds(long nowMillis) {
    holds.removeExpiredHolds(nowMillis).forEach(this::delete);
  }

  private void delete(long chunkId) {
    entries.remove(chunkId);
    unavailableMillisByChunkId.remove(chunkId);
  }

  /** Adds a replica. Inactive ones are dropped as far as the active ones replace them. */
  boolean addReplica(long chunkId, int nodeId, Membership membership) {
    Entry entry = entries.get(chunkId);
    if (entry == null || membership.findByNodeId(nodeId).isEmpty()) {
      return false;
    }
    unavailableMillisByChunkId.remove(chunkId);
    ChunkDescriptor old = entry.descriptor();
    Comparator<Member> preference =
        Comparator.comparing((Member member) -> member.nodeId() != nodeId)
            .thenComparing(Member::isDraining)
            .thenComparing(member -> !member.isLive());
    List<Integer> replicas =
        membership.getMembers().stream()
            .filter(member -> member.nodeId() == nodeId || old.replicas().contains(member.nodeId()))
            .sorted(preference)
            .limit(Math.min(REPLICA_COUNT, membership.getPermanentCount()))
            .map(Member::nodeId)
            .toList();
    setReplicas(entry, replicas);
    return true;
  }

  /** Ends all holds, and spreads the remaining chunks evenly over {@code nodeIds}. */
  void assignReplicas(List<Integer> nodeIds) {
    expireHolds(Long.MAX_VALUE);
    unavailableMillisByChunkId.clear();
    int index = 0;
    for (Entry entry : List.copyOf(entries.values())) {
      setReplicas(
          entry,
          IntStream.range(index, index + Math.min(REPLICA_COUNT, nodeIds.size()))
              .mapToObj(position -> nodeIds.get(position % nodeIds.size()))
              .toList());
      index++;
    }
  }

  void removeReplica(long chunkId, int nodeId) {
    Entry entry = entries.get(chunkId);
    if (entry != null && entry.descriptor().replicas().size() > 1) {
      setReplicas(
          entry, entry.descriptor().replicas().stream().filter(id -> id != nodeId).toList());
    }
  }

  private void setReplicas(Entry entry, List<Integer> replicas) {
    ChunkDescriptor old = entry.descriptor();
    put(
        new ChunkDescriptor(
            old.chunkId(), old.length(), old.checksum(), replicas, old.lastIncarnation()),
        entry.referenceCount());
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      put(ChunkDescriptor.readFrom(reader), reader.readVarInt());
    }
    for (int count = reader.getVersion() > 4 ? reader.readCount() : 0; count > 0; count--) {
      unavailableMillisByChunkId.put(reader.readVarLong(), reader.readVarLong());
    }
    if (reader.getVersion() > 8) {
      holds.restore(reader);
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(entries.size());
    for (Entry entry : entries.values()) {
      entry.descriptor().writeTo(writer);
      writer.writeVarInt(entry.referenceCount());
    }
    writer.writeList(
        unavailableMillisByChunkId.entrySet(),
        (mark, target) -> target.writeVarLong(mark.getKey()).writeVarLong(mark.getValue()));
    holds.writeTo(writer);
  }
}
