package dev.spillway.log.state;

import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.chunk.ReplicaGroup;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.result.ResultHistory;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.result.ResultStream;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.TableLog;
import dev.spillway.log.state.window.ViewWindow;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The committed chunks that no live node can serve.
 *
 * @param nodeIds the nodes that are down and are listed as their replicas
 * @param contents what those chunks hold, for an operator
 */
public record UnavailableData(int chunkCount, List<Integer> nodeIds, List<String> contents) {
  /**
   * Node {@code localId} is a listed replica of {@code missingChunkIds}, but lacks them. While all
   * data is available, the time does not depend on the number of retained chunks.
   */
  public static Optional<UnavailableData> find(
      SequencerState state, int localId, Stream<Long> missingChunkIds) {
    Membership membership = state.getMembership();
    ChunkTable chunks = state.getChunks();
    int chunkCount = 0;
    Set<Integer> nodeIds = new TreeSet<>();
    boolean isOnlyReplica = false;
    boolean hasLostResults = false;
    for (Map.Entry<ReplicaGroup, Integer> group : chunks.getGroupSizes().entrySet()) {
      List<Integer> holderIds = listHolderIds(group.getKey().nodeIds(), membership);
      isOnlyReplica |= holderIds.equals(List.of(localId));
      if (holderIds.isEmpty()) {
        chunkCount += group.getValue();
        nodeIds.addAll(group.getKey().nodeIds());
        hasLostResults |= !group.getKey().isInput();
      }
    }
    Set<Long> lackingIds = new HashSet<>(chunks.getUnavailableChunkIds());
    if (isOnlyReplica) {
      missingChunkIds
          .flatMap(chunkId -> chunks.find(chunkId).stream())
          .filter(chunk -> listHolderIds(chunk.replicas(), membership).equals(List.of(localId)))
          .forEach(chunk -> lackingIds.add(chunk.chunkId()));
    }
    for (long chunkId : lackingIds) {
      List<Integer> replicas = chunks.find(chunkId).orElseThrow().replicas();
      chunkCount += listHolderIds(replicas, membership).isEmpty() ? 0 : 1;
      nodeIds.addAll(replicas);
      hasLostResults |= !ProposalId.hasKind(chunkId, ProposalKind.INPUT);
    }
    if (chunkCount == 0) {
      return Optional.empty();
    }
    nodeIds.removeIf(membership::isResponsive);
    Predicate<Long> isLost =
        chunkId ->
            lackingIds.contains(chunkId)
                || (chunks.contains(chunkId) && chunks.isUnreadable(chunkId, membership));
    return Optional.of(
        new UnavailableData(
            chunkCount, List.copyOf(nodeIds), describeContents(state, isLost, hasLostResults)));
  }

  private static List<Integer> listHolderIds(List<Integer> replicas, Membership membership) {
    return replicas.stream().filter(membership::isResponsive).toList();
  }

  /** Returns one sentence that names the data and the nodes. */
  public String formatMessage() {
    String replicas =
        nodeIds.isEmpty() ? "" : ", and their other replicas " + nodeIds + " are down";
    return "%d chunks have no copy on a live node%s: %s"
        .formatted(chunkCount, replicas, String.join(", ", contents));
  }

  private static List<String> describeContents(
      SequencerState state, Predicate<Long> isLost, boolean hasLostResults) {
    Set<String> contents = new TreeSet<>();
    for (PendingWindow window : state.getWindows().getPendingWindows()) {
      if (window.streamChunkIds().anyMatch(isLost)) {
        contents.add(
            (window instanceof ViewWindow ? "unpublished windows of " : "unpublished ")
                + window.getName());
      }
    }
    for (StateLog log : state.getWindows().getStateLogs()) {
      if (log.streamChunkIds().anyMatch(isLost)) {
        contents.add("running state of " + log.getName());
      }
    }
    for (EventSteps steps : state.getWindows().getEventSteps()) {
      if (steps.streamChunkIds().anyMatch(isLost)) {
        contents.add("unpublished windows of " + steps.getOutput().getName());
      }
    }
    for (TableLog log : state.getWindows().listTableLogs()) {
      if (log.streamChunkIds().anyMatch(isLost)) {
        contents.add("rows of table " + log.getName());
      }
    }
    for (ResultStream stream : state.getResults().getStreams()) {
      for (ResultHistory history : stream.getHistories().values()) {
        if (hasLostResults && history.streamChunkIds().anyMatch(isLost)) {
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
      if (streamJarChunkIds(state, function).anyMatch(isLost)) {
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
