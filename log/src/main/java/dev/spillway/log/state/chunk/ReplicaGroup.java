package dev.spillway.log.state.chunk;

import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import java.util.Arrays;
import java.util.List;

/**
 * What the chunks with the same replicas have in common. There are few such groups however many
 * chunks are retained, so questions about placement are answered group by group.
 *
 * @param nodeIds the replicas, in ascending order
 * @param isInput whether the chunks hold input, which is deleted within seconds
 */
public record ReplicaGroup(List<Integer> nodeIds, boolean isInput) {
  static ReplicaGroup of(ChunkDescriptor chunk) {
    Integer[] nodeIds = chunk.replicas().toArray(Integer[]::new);
    Arrays.sort(nodeIds);
    return new ReplicaGroup(
        List.of(nodeIds), ProposalId.hasKind(chunk.chunkId(), ProposalKind.INPUT));
  }
}
