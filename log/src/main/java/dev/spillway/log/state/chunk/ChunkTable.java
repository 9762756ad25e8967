package dev.spillway.log.state.chunk;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.collection.CursorMap;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The committed chunks that are still needed, oldest first.
 *
 * <p>The invariant is that a chunk stays while any slice, result, segment or jar refers to it, or a
 * backup holds it. Each holder releases its reference once, and the last release deletes the entry.
 * Only then may the replicas delete their copies.
 *
 * <p>A listed chunk is <em>unavailable</em> from a search that found no copy until a replica
 * returns. {@link #isLost} says when that is permanent.
 *
 * <p>For example, an input chunk has batches of two tables, and so two references. It is deleted
 * when the second of their two slices is released.
 */
public final class ChunkTable {

  /** An unavailable chunk counts as lost only after this long, since a read error may pass. */
  private static final long LOSS_TIMEOUT_MILLIS = 30_000;

  /**
   * An input chunk has one reference for each table that it holds batches of. A chunk that only the
   * {@link BackupHolds} keep has none.
   */
  private record Entry(ChunkDescriptor descriptor, int referenceCount) {}

  /** Receives the changes of a table while an entry is being applied. */
  public interface Listener {
    Listener NONE = new Listener() {};

    /** Called for a new chunk, for new replicas, and when a chunk is marked as unavailable. */
    default void onChanged(ChunkDescriptor chunk) {}

    default void onDeleted(ChunkDescriptor chunk) {}
  }

  /** A position in the table, which stays valid while the table changes. */
  public interface Scan {
    /** See {@link CursorMap.Cursor#advance}. */
    boolean advance(int maxCount, Consumer<ChunkDescriptor> visitor);
  }

  private final CursorMap<Long, Entry> entries = new CursorMap<>();
  private final Map<ReplicaGroup, Integer> groupSizes = new LinkedHashMap<>();
  private final Map<Long, Long> unavailableMillisByChunkId = new LinkedHashMap<>();
  private final BackupHolds holds = new BackupHolds();
  private final Deque<Long> queuedReleaseIds = new ArrayDeque<>();
  private Listener listener = Listener.NONE;

  /** Only its differences matter, so no snapshot holds it. */
  private long releaseCount;

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public Scan openScan() {
    CursorMap<Long, Entry>.Cursor cursor = entries.openCursor();
    return (maxCount, visitor) ->
        cursor.advance(maxCount, (_, entry) -> visitor.accept(entry.descriptor()));
  }

  /** Returns the number of chunks in each group that has any. */
  public Map<ReplicaGroup, Integer> getGroupSizes() {
    return Collections.unmodifiableMap(groupSizes);
  }

  public BackupHolds getHolds() {
    return holds;
  }

  /** Returns the chunks that the state needs: all but those that are kept only for a backup. */
  public List<ChunkDescriptor> listReferenced() {
    return entries
        .streamValues()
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
    return entries.get(chunkId) != null;
  }

  public Stream<ChunkDescriptor> stream() {
    return entries.streamValues().map(Entry::descriptor);
  }

  public boolean hasUnavailableChunks() {
    return !unavailableMillisByChunkId.isEmpty();
  }

  /** Returns whether a search found no copy, and no replica has returned since. */
  public boolean isUnavailable(long chunkId) {
    return unavailableMillisByChunkId.containsKey(chunkId);
  }

  /** Returns whether a chunk is marked as unavailable, or has no responsive replica. */
  public boolean isUnreadable(long chunkId, Membership membership) {
    return isUnavailable(chunkId)
        || find(chunkId).orElseThrow().replicas().stream().noneMatch(membership::isResponsive);
  }

  /** Returns whether {@link #isUnreadable} holds for any chunk. */
  public boolean hasUnreadableChunks(Membership membership) {
    return hasUnavailableChunks()
        || (membership.getResponsiveMembers().size() < membership.getMembers().size()
            && groupSizes.keySet().stream()
                .anyMatch(group -> group.nodeIds().stream().noneMatch(membership::isResponsive)));
  }

  public Set<Long> getUnavailableChunkIds() {
    return Collections.unmodifiableSet(unavailableMillisByChunkId.keySet());
  }

  public boolean hasReplicaOn(int nodeId) {
    return groupSizes.keySet().stream().anyMatch(group -> group.nodeIds().contains(nodeId));
  }

  /** Revokes the marks of the chunks that a returning node may hold. */
  public void revokeMarks(int nodeId) {
    unavailableMillisByChunkId
        .keySet()
        .removeIf(chunkId -> find(chunkId).orElseThrow().replicas().contains(nodeId));
  }

  public void markUnavailable(List<Long> chunkIds, long nowMillis) {
    for (long chunkId : chunkIds) {
      find(chunkId)
          .ifPresent(
              chunk -> {
                unavailableMillisByChunkId.put(chunkId, nowMillis);
                listener.onChanged(chunk);
              });
    }
  }

  /** Returns whether no live node has the chunk, and each replica that is down is being drained. */
  public boolean isLost(long chunkId, Membership membership, LongUnaryOperator computeAge) {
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
  public boolean mayBeLost(long chunkId, Membership membership) {
    List<Integer> replicas = find(chunkId).orElseThrow().replicas();
    long lostCount =
        replicas.stream()
            .flatMap(nodeId -> membership.findByNodeId(nodeId).stream())
            .filter(member -> member.isDraining() && !member.isLive())
            .count();
    return lostCount >= Math.min(2, replicas.size());
  }

  public void add(ChunkDescriptor descriptor, int referenceCount) {
    holds.recordAddition(descriptor.chunkId());
    put(descriptor, referenceCount);
  }

  /** Adds a reference to a chunk that has one. */
  public void retain(long chunkId) {
    Entry entry = Objects.requireNonNull(entries.get(chunkId));
    put(entry.descriptor(), entry.referenceCount() + 1);
  }

  private void put(ChunkDescriptor descriptor, int referenceCount) {
    Entry previous = entries.put(descriptor.chunkId(), new Entry(descriptor, referenceCount));
    if (previous != null && previous.descriptor().equals(descriptor)) {
      return;
    }
    if (previous != null) {
      leaveGroup(previous.descriptor());
    }
    groupSizes.merge(ReplicaGroup.of(descriptor), 1, Integer::sum);
    listener.onChanged(descriptor);
  }

  private void leaveGroup(ChunkDescriptor chunk) {
    groupSizes.computeIfPresent(ReplicaGroup.of(chunk), (_, size) -> size > 1 ? size - 1 : null);
  }

  /** Has {@link #releaseQueued} release these chunks, which may be too many for one entry. */
  public void queueReleases(Stream<Long> chunkIds) {
    chunkIds.forEach(queuedReleaseIds::add);
  }

  public void releaseQueued(int maxCount) {
    for (int count = 0; count < maxCount && !queuedReleaseIds.isEmpty(); count++) {
      release(queuedReleaseIds.removeFirst());
    }
  }

  public long getReleaseCount() {
    return releaseCount;
  }

  /** Releases the chunk of each of {@code results} that has one. */
  public void releaseResults(List<Command.CommitResult> results) {
    results.forEach(result -> result.chunk().ifPresent(chunk -> release(chunk.chunkId())));
  }

  public void release(long chunkId) {
    releaseCount++;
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
  public void expireHolds(long nowMillis) {
    holds.removeExpiredHolds(nowMillis).forEach(this::delete);
  }

  private void delete(long chunkId) {
    Entry entry = entries.remove(chunkId);
    unavailableMillisByChunkId.remove(chunkId);
    if (entry != null) {
      leaveGroup(entry.descriptor());
      listener.onDeleted(entry.descriptor());
    }
  }

  /** Adds a replica, and drops the surplus: inactive replicas, and then those that share a zone. */
  public boolean addReplica(long chunkId, int nodeId, Membership membership) {
    Entry entry = entries.get(chunkId);
    if (entry == null || membership.findByNodeId(nodeId).isEmpty()) {
      return false;
    }
    unavailableMillisByChunkId.remove(chunkId);
    ChunkDescriptor old = entry.descriptor();
    Map<Integer, Integer> rankByNodeId = new LinkedHashMap<>();
    for (Member member : membership.getMembers()) {
      if (member.nodeId() == nodeId) {
        rankByNodeId.put(nodeId, 0);
      } else if (old.replicas().contains(member.nodeId())) {
        rankByNodeId.put(
            member.nodeId(), 1 + (member.isDraining() ? 2 : 0) + (member.isLive() ? 0 : 1));
      }
    }
    List<Integer> replicas =
        membership
            .getPlacement()
            .selectReplicas(
                List.copyOf(rankByNodeId.keySet()),
                rankByNodeId::get,
                membership.getReplicaCount());
    setReplicas(entry, replicas);
    return true;
  }

  /** Ends all holds, and spreads the remaining chunks evenly over {@code nodeIds}. */
  public void assignReplicas(List<Integer> nodeIds) {
    expireHolds(Long.MAX_VALUE);
    unavailableMillisByChunkId.clear();
    int index = 0;
    for (Entry entry : entries.streamValues().toList()) {
      setReplicas(
          entry,
          IntStream.range(index, index + Math.min(ChunkDescriptor.REPLICA_COUNT, nodeIds.size()))
              .mapToObj(position -> nodeIds.get(position % nodeIds.size()))
              .toList());
      index++;
    }
  }

  /**
   * Unlists a draining node that has no copy of an unavailable chunk. The only replica is replaced
   * by a permanent member, which goes on searching for the chunk.
   */
  public void abandonReplica(long chunkId, int nodeId, Membership membership) {
    Entry entry = entries.get(chunkId);
    List<Member> successors = membership.getPermanentMembers();
    if (entry == null || !isUnavailable(chunkId) || successors.isEmpty()) {
      return;
    }
    if (entry.descriptor().replicas().equals(List.of(nodeId))) {
      setReplicas(entry, List.of(successors.getFirst().nodeId()));
    } else {
      removeReplica(chunkId, nodeId);
    }
  }

  public void removeReplica(long chunkId, int nodeId) {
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

  public void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      put(ChunkDescriptor.readFrom(reader), reader.readVarInt());
    }
    for (int count = reader.getVersion() > 4 ? reader.readCount() : 0; count > 0; count--) {
      unavailableMillisByChunkId.put(reader.readVarLong(), reader.readVarLong());
    }
    if (reader.getVersion() > 8) {
      holds.restore(reader);
      queuedReleaseIds.addAll(reader.readList(WireReader::readVarLong));
    }
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(entries.size());
    entries
        .streamValues()
        .forEach(
            entry -> {
              entry.descriptor().writeTo(writer);
              writer.writeVarInt(entry.referenceCount());
            });
    writer.writeList(
        unavailableMillisByChunkId.entrySet(),
        (mark, target) -> target.writeVarLong(mark.getKey()).writeVarLong(mark.getValue()));
    holds.writeTo(writer);
    writer.writeList(queuedReleaseIds, (chunkId, target) -> target.writeVarLong(chunkId));
  }
}
