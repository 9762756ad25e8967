package dev.spillway.log.replication;

import dev.spillway.log.state.ChunkDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Asks the replicas of chunks whether they have synced their copies. A listed replica may not have
 * fetched its copy yet, so a node that has given up its own cannot rely on the list alone.
 *
 * <p>For example, nodes 0 and 1 have synced a chunk, and node 2 is its third replica. Node 0 gets a
 * new disk that is full, and leaves the list. It is ready only when nodes 1 and 2 have confirmed.
 */
public final class CopyConfirmations {
  private static final int MAX_REQUESTED_CHUNK_COUNT = 16_384;

  private final ChunkProtocol protocol;
  private Map<Long, Set<Integer>> confirmedNodeIdsByChunk = Map.of();

  public CopyConfirmations(ChunkProtocol protocol) {
    this.protocol = protocol;
  }

  /**
   * Returns the ids of those {@code chunks} that fewer than {@code copyCount} replicas have
   * confirmed, and asks their other replicas. Confirmations of all other chunks are forgotten.
   */
  Set<Long> findUnconfirmed(List<ChunkDescriptor> chunks, int copyCount) {
    Map<Long, Set<Integer>> pending = new HashMap<>();
    Map<Integer, List<ChunkDescriptor>> requestsByNodeId = new TreeMap<>();
    for (ChunkDescriptor chunk : chunks) {
      Set<Integer> confirmedIds =
          confirmedNodeIdsByChunk.getOrDefault(chunk.chunkId(), new HashSet<>());
      confirmedIds.retainAll(chunk.replicas());
      if (confirmedIds.size() >= copyCount) {
        continue;
      }
      pending.put(chunk.chunkId(), confirmedIds);
      for (int nodeId : chunk.replicas()) {
        List<ChunkDescriptor> request =
            requestsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>());
        if (!confirmedIds.contains(nodeId) && request.size() < MAX_REQUESTED_CHUNK_COUNT) {
          request.add(chunk);
        }
      }
    }
    confirmedNodeIdsByChunk = pending;
    requestsByNodeId.values().removeIf(List::isEmpty);
    requestsByNodeId.forEach(protocol::requestConfirmation);
    return pending.keySet();
  }

  public void onConfirmed(int nodeId, List<Long> chunkIds) {
    for (long chunkId : chunkIds) {
      Set<Integer> confirmedIds = confirmedNodeIdsByChunk.get(chunkId);
      if (confirmedIds != null) {
        confirmedIds.add(nodeId);
      }
    }
  }
}
