package dev.spillway.log.state.window;

import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ResultHeader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The committed and the staged result chunks of one window or pane, by group. */
public final class WindowResults {
  private final NavigableMap<Integer, List<Command.CommitResult>> results = new TreeMap<>();

  /** The chunks of results that are not complete. With a hedged owner, a group can have several. */
  private final Map<Attempt, List<Command.CommitResult>> stagedResults = new LinkedHashMap<>();

  private record Attempt(int group, int incarnation) {}

  /** Returns the chunks of each committed result. */
  public NavigableMap<Integer, List<Command.CommitResult>> getCommitted() {
    return Collections.unmodifiableNavigableMap(results);
  }

  /** Adds a chunk to a group without a result. Returns false unless it is its sender's next one. */
  public boolean add(Command.CommitResult command) {
    ResultHeader header = command.header();
    int incarnation =
        command.chunk().map(chunk -> ProposalId.getIncarnation(chunk.chunkId())).orElse(0);
    Attempt attempt = new Attempt(header.group(), incarnation);
    List<Command.CommitResult> chunks = stagedResults.getOrDefault(attempt, new ArrayList<>());
    if (header.chunkIndex() != chunks.size()
        || (!chunks.isEmpty()
            && chunks.getFirst().header().deadLetterDigest() != header.deadLetterDigest())) {
      return false;
    }
    chunks.add(command);
    if (header.isLastChunk()) {
      stagedResults.remove(attempt);
      results.put(header.group(), chunks);
    } else {
      stagedResults.put(attempt, chunks);
    }
    return true;
  }

  /** Returns the most chunks that one of the selected incarnations has staged for a group. */
  int countStagedChunks(int group, IntPredicate isSelected) {
    return stagedResults.entrySet().stream()
        .filter(
            entry -> entry.getKey().group == group && isSelected.test(entry.getKey().incarnation))
        .mapToInt(entry -> entry.getValue().size())
        .max()
        .orElse(0);
  }

  /** Removes and returns the staged chunks whose group has a result or whose sender is not live. */
  public List<Command.CommitResult> removeStaged(IntPredicate isLiveIncarnation) {
    List<Command.CommitResult> removed = new ArrayList<>();
    for (Attempt attempt : List.copyOf(stagedResults.keySet())) {
      if (results.containsKey(attempt.group()) || !isLiveIncarnation.test(attempt.incarnation())) {
        removed.addAll(stagedResults.remove(attempt));
      }
    }
    return removed;
  }

  /** Removes and returns the committed chunks of the groups from {@code firstGroup}. */
  List<Command.CommitResult> removeCommitted(int firstGroup) {
    Map<Integer, List<Command.CommitResult>> tail = results.tailMap(firstGroup);
    List<Command.CommitResult> removed = tail.values().stream().flatMap(List::stream).toList();
    tail.clear();
    return removed;
  }

  /** Returns the committed and the staged chunks, in an order that {@link #add} accepts. */
  List<Command.CommitResult> listChunks() {
    return Stream.concat(results.values().stream(), stagedResults.values().stream())
        .flatMap(List::stream)
        .toList();
  }
}
