package dev.spillway.log.state;

import dev.spillway.engine.plan.FunctionDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The committed chunks that no live node can serve.
 *
 * @param nodeIds the nodes that are down and are listed as their replicas
 * @param contents what those chunks hold, for an operator
 */
public record UnavailableData(int chunkCount, List<Integer> nodeIds, List<String> contents) {
  /** Node {@code localId} is a listed replica of {@code missingChunkIds}, but lacks them. */
  public static Optional<UnavailableData> find(
      SequencerState state, int localId, Set<Long> missingChunkIds) {
    Set<Integer> liveIds = new HashSet<>();
    state.getMembership().getMembers().stream()
        .filter(Member::isResponsive)
        .forEach(member -> liveIds.add(member.nodeId()));
    if (missingChunkIds.isEmpty()
        && !state.getChunks().hasUnavailableChunks()
        && liveIds.size() == state.getMembership().getMembers().size()) {
      return Optional.empty();
    }
    Set<Long> chunkIds = new HashSet<>();
    Set<Integer> nodeIds = new TreeSet<>();
    for (ChunkDescriptor chunk : state.getChunks().stream().toList()) {
      boolean isMissing = missingChunkIds.contains(chunk.chunkId());
      if (state.getChunks().isUnavailable(chunk.chunkId())
          || chunk.replicas().stream()
              .noneMatch(nodeId -> liveIds.contains(nodeId) && !(nodeId == localId && isMissing))) {
        chunkIds.add(chunk.chunkId());
        nodeIds.addAll(chunk.replicas());
      }
    }
    nodeIds.removeAll(liveIds);
    return chunkIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new UnavailableData(
                chunkIds.size(), List.copyOf(nodeIds), describeContents(state, chunkIds)));
  }

  /** Returns one sentence that names the data and the nodes. */
  public String formatMessage() {
    String replicas =
        nodeIds.isEmpty() ? "" : ", and their other replicas " + nodeIds + " are down";
    return "%d chunks have no copy on a live node%s: %s"
        .formatted(chunkCount, replicas, String.join(", ", contents));
  }

  private static List<String> describeContents(SequencerState state, Set<Long> chunkIds) {
    Set<String> contents = new TreeSet<>();
    for (PendingWindow window : state.getWindows().getPendingWindows()) {
      if (window.streamChunkIds().anyMatch(chunkIds::contains)) {
        contents.add(
            (window instanceof ViewWindow ? "unpublished windows of " : "unpublished ")
                + window.getName());
      }
    }
    for (ResultStream stream : state.getResults().getStreams()) {
      for (ResultHistory history : stream.getHistories().values()) {
        if (history.streamChunkIds().anyMatch(chunkIds::contains)) {
          contents.add(
              switch (stream.getId()) {
                case ResultIndex.WINDOW_RECEIPTS -> "published receipts";
                case ResultIndex.DEAD_LETTERS -> "published dead letters of " + history.getName();
                default -> "published windows of " + history.getName();
              });
        }
      }
    }
    for (FunctionDefinition function : state.getCatalog().functions()) {
      if (streamJarChunkIds(state, function).anyMatch(chunkIds::contains)) {
        contents.add("a jar of function " + function.name());
      }
    }
    return List.copyOf(contents);
  }

  private static Stream<Long> streamJarChunkIds(SequencerState state, FunctionDefinition function) {
    return function.jarHashes().stream()
        .flatMap(hash -> state.getJars().findChunkIds(hash).orElse(List.of()).stream());
  }
}
