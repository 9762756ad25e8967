package dev.spillway.log.replication;

import dev.spillway.log.state.command.ChunkDescriptor;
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
  private static final int MAX_REQUESTED_CHUNK_COUNT = 4_096;

  private final ChunkProtocol protocol;
  private final Map<Long, Set<Integer>> confirmedNodeIdsByChunk = new HashMap<>();
  private final Map<Integer, List<ChunkDescriptor>> requestsByNodeId = new TreeMap<>();

  public CopyConfirmations(ChunkProtocol protocol) {
    this.protocol = protocol;
  }

  /**
   * Returns whether {@code copyCount} replicas have confirmed {@code chunk}. Otherwise the next
   * {@link #sendRequests} asks its other replicas.
   */
  boolean checkConfirmed(ChunkDescriptor chunk, int copyCount) {
    Set<Integer> confirmedIds =
        confirmedNodeIdsByChunk.computeIfAbsent(chunk.chunkId(), _ -> new HashSet<>());
    confirmedIds.retainAll(chunk.replicas());
    if (confirmedIds.size() >= copyCount) {
      return true;
    }
    for (int nodeId : chunk.replicas()) {
      if (!confirmedIds.contains(nodeId)) {
        List<ChunkDescriptor> request =
            requestsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>());
        if (request.size() < MAX_REQUESTED_CHUNK_COUNT) {
          request.add(chunk);
        }
      }
    }
    return false;
  }

  void sendRequests() {
    requestsByNodeId.forEach(protocol::requestConfirmation);
    requestsByNodeId.clear();
  }

  void removeChunk(long chunkId) {
    confirmedNodeIdsByChunk.remove(chunkId);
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
