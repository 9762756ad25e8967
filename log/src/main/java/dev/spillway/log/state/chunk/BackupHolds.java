package dev.spillway.log.state.chunk;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps chunks in the {@link ChunkTable} while backups copy them.
 *
 * <p>Invariant: while a hold exists, no chunk is deleted that the state referenced at any time
 * between the hold's start and its first renewal. A backup takes its snapshot in that interval.
 *
 * <p>A hold is <em>open</em> from its start, and keeps every chunk. Its first renewal
 * <em>seals</em> it: chunks that are added later are deleted as usual, so the hold never keeps more
 * than one state's data. It ends when it is released, or when its lease expires.
 *
 * <p>For example, a hold starts while chunk A exists, B is added, the snapshot is taken, the hold
 * is renewed, and C is added. Once their windows have expired, C is deleted, and A and B are kept.
 */
public final class BackupHolds {
  /** The time for which a sealed hold outlives its last renewal. */
  public static final long LEASE_MILLIS = 60_000;

  public static final int MAX_HOLD_COUNT = 8;

  /** An open hold keeps all new input, so its lease covers only the encoding of a snapshot. */
  static final long OPEN_LEASE_MILLIS = 15_000;

  private static final class Hold {
    /** The referenced chunks that were added after the hold was sealed. */
    final Set<Long> laterChunkIds = new LinkedHashSet<>();

    /** The chunks that the hold keeps, and that nothing in the state references. */
    final Set<Long> keptChunkIds = new LinkedHashSet<>();

    boolean isSealed;
    long expiryMillis;
  }

  private final Map<Long, Hold> holdsByBackupId = new LinkedHashMap<>();

  BackupHolds() {}

  /** Returns the time at which a hold ends unless it is renewed, or nothing if it has ended. */
  public Optional<Long> findExpiryMillis(long backupId) {
    return Optional.ofNullable(holdsByBackupId.get(backupId)).map(hold -> hold.expiryMillis);
  }

  public boolean startHold(long backupId, long nowMillis) {
    Hold hold = new Hold();
    hold.expiryMillis = nowMillis + OPEN_LEASE_MILLIS;
    return holdsByBackupId.size() < MAX_HOLD_COUNT
        && holdsByBackupId.putIfAbsent(backupId, hold) == null;
  }

  public boolean renewHold(long backupId, long nowMillis) {
    Hold hold = holdsByBackupId.get(backupId);
    if (hold != null) {
      hold.isSealed = true;
      hold.expiryMillis = nowMillis + LEASE_MILLIS;
    }
    return hold != null;
  }

  /** Lets the lease of a hold end at once. */
  public void releaseHold(long backupId) {
    Optional.ofNullable(holdsByBackupId.get(backupId)).ifPresent(hold -> hold.expiryMillis = 0);
  }

  /** Removes the holds whose lease has ended, and returns the chunks that only they kept. */
  List<Long> removeExpiredHolds(long nowMillis) {
    List<Long> chunkIds = new ArrayList<>();
    for (var holds = holdsByBackupId.values().iterator(); holds.hasNext(); ) {
      Hold hold = holds.next();
      if (hold.expiryMillis <= nowMillis) {
        holds.remove();
        chunkIds.addAll(hold.keptChunkIds);
      }
    }
    holdsByBackupId.values().forEach(hold -> chunkIds.removeIf(hold.keptChunkIds::contains));
    return chunkIds;
  }

  void recordAddition(long chunkId) {
    for (Hold hold : holdsByBackupId.values()) {
      if (hold.isSealed) {
        hold.laterChunkIds.add(chunkId);
      }
    }
  }

  /** Records that a chunk has lost its last reference, and returns whether a hold keeps it. */
  boolean recordRelease(long chunkId) {
    boolean isKept = false;
    for (Hold hold : holdsByBackupId.values()) {
      if (!hold.laterChunkIds.remove(chunkId)) {
        hold.keptChunkIds.add(chunkId);
        isKept = true;
      }
    }
    return isKept;
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      Hold hold = new Hold();
      holdsByBackupId.put(reader.readLong(), hold);
      hold.isSealed = reader.readBoolean();
      hold.expiryMillis = reader.readVarLong();
      hold.laterChunkIds.addAll(reader.readList(WireReader::readVarLong));
      hold.keptChunkIds.addAll(reader.readList(WireReader::readVarLong));
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(holdsByBackupId.size());
    holdsByBackupId.forEach(
        (backupId, hold) ->
            writer
                .writeLong(backupId)
                .writeBoolean(hold.isSealed)
                .writeVarLong(hold.expiryMillis)
                .writeList(hold.laterChunkIds, (id, target) -> target.writeVarLong(id))
                .writeList(hold.keptChunkIds, (id, target) -> target.writeVarLong(id)));
  }
}
