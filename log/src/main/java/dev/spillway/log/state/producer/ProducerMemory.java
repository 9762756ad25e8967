package dev.spillway.log.state.producer;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.ProducerKey;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Bounds the producer state of all tables by the smallest heap among the nodes. State is never
 * forgotten for lack of memory before its promised time: new producers are refused instead.
 */
public final class ProducerMemory {
  /** A voter holds the state three times, and encodes it for snapshots. */
  private static final int HEAP_DIVISOR = 10;

  /** Accounts share this further part of the limit equally, so that none excludes the others. */
  private static final int GUARANTEE_DIVISOR = 8;

  private static final long RETRY_AFTER_MILLIS = 10_000;

  private record Account(ProducerKey.Kind kind, int tableId) {}

  private final Map<Integer, Long> heapBytesByNodeId = new TreeMap<>();
  private final Map<Account, Long> byteCountByAccount = new HashMap<>();
  private long byteCount;

  public void setHeapBytes(int nodeId, long heapBytes) {
    heapBytesByNodeId.put(nodeId, heapBytes);
  }

  public void removeNode(int nodeId) {
    heapBytesByNodeId.remove(nodeId);
  }

  void addBytes(ProducerKey.Kind kind, int tableId, long addedBytes) {
    if (addedBytes != 0) {
      Account account = new Account(kind, tableId);
      byteCount += addedBytes;
      byteCountByAccount.merge(account, addedBytes, Long::sum);
      byteCountByAccount.remove(account, 0L);
    }
  }

  /**
   * Returns the outcome of a batch that needs more memory, if that is exhausted. Known producers
   * may exceed the limit by a quarter, so that they continue while new ones are refused.
   */
  Optional<AppendResult> findRefusal(ProducerKey.Kind kind, int tableId, boolean isNewProducer) {
    if (heapBytesByNodeId.isEmpty()) {
      return Optional.empty();
    }
    long limitBytes = getLimitBytes();
    long guaranteedBytes = limitBytes / GUARANTEE_DIVISOR / Math.max(1, byteCountByAccount.size());
    if (byteCount < (isNewProducer ? limitBytes : limitBytes + limitBytes / 4)
        || byteCountByAccount.getOrDefault(new Account(kind, tableId), 0L) < guaranteedBytes) {
      return Optional.empty();
    }
    String cause =
        "the states of producers and idempotency keys fill their %d MiB, a tenth of the smallest heap; more need larger heaps"
            .formatted(limitBytes >> 20);
    return Optional.of(AppendResult.refuseFor(RETRY_AFTER_MILLIS, cause));
  }

  boolean isHalfFull() {
    return !heapBytesByNodeId.isEmpty() && byteCount > getLimitBytes() / 2;
  }

  private long getLimitBytes() {
    return Collections.min(heapBytesByNodeId.values()) / HEAP_DIVISOR;
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      heapBytesByNodeId.put(reader.readVarInt(), reader.readVarLong());
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeList(
        heapBytesByNodeId.entrySet(),
        (entry, target) -> target.writeVarInt(entry.getKey()).writeVarLong(entry.getValue()));
  }
}
