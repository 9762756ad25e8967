package dev.spillway.log.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The manifest of a window that has input and is not published yet. It may still be open. */
public final class PendingWindow {
  private final int outputId;
  private final long startMillis;
  private final long endMillis;
  private final int groupCount;
  private final List<Slice> slices = new ArrayList<>();
  private final NavigableMap<Integer, List<Command.CommitResult>> results = new TreeMap<>();

  /**
   * The chunks of results that are not complete. After a change of owner, a group can have several.
   */
  private final Map<Attempt, List<Command.CommitResult>> stagedResults = new LinkedHashMap<>();

  private record Attempt(int group, int incarnation) {}

  PendingWindow(int outputId, long startMillis, long endMillis, int groupCount) {
    this.outputId = outputId;
    this.startMillis = startMillis;
    this.endMillis = endMillis;
    this.groupCount = groupCount;
  }

  /** Returns a view's id, or the negated id of the table whose dead letters this window holds. */
  public int outputId() {
    return outputId;
  }

  public long startMillis() {
    return startMillis;
  }

  public long endMillis() {
    return endMillis;
  }

  /** Returns at least one slice, in time order. */
  public List<Slice> getSlices() {
    return Collections.unmodifiableList(slices);
  }

  /** Returns the number of records that the merge of {@code group} must cover. */
  public long getRecordCount(int group) {
    Predicate<CoverUnit> isCovered = getUnitFilter(group);
    long recordCount = 0;
    for (Slice slice : slices) {
      for (CoverUnit unit : slice.getUnits()) {
        recordCount += isCovered.test(unit) ? unit.getRecordCount() : 0;
      }
    }
    return recordCount;
  }

  /** Selects the units that contribute to {@code group}. In a view, all do. */
  public Predicate<CoverUnit> getUnitFilter(int group) {
    if (outputId > 0) {
      return _ -> true;
    }
    Map<Integer, Integer> groups = assignDeadLetterGroups();
    return unit -> groups.getOrDefault(unit.incarnation(), -1) == group;
  }

  /**
   * Returns the result group of each incarnation's dead letters. They have no key, and one owner
   * could not hold those of every node. An entry is final once its first slice has closed.
   */
  public Map<Integer, Integer> assignDeadLetterGroups() {
    Map<Integer, Integer> groups = new HashMap<>();
    for (Slice slice : slices) {
      for (CoverUnit unit : slice.getUnits()) {
        groups.putIfAbsent(unit.incarnation(), groups.size() % groupCount);
      }
    }
    return groups;
  }

  /** For dead letters, the count is final only when the window has closed. */
  public int getResultGroupCount() {
    return outputId > 0 ? groupCount : Math.min(groupCount, assignDeadLetterGroups().size());
  }

  public boolean hasAllResults() {
    return !results.isEmpty() && results.size() == getResultGroupCount();
  }

  public boolean hasResult(int group) {
    return results.containsKey(group);
  }

  void addSlice(Slice slice) {
    slices.add(slice);
    slice.retain();
  }

  /** Adds a chunk to a group without a result. Returns false unless it is its sender's next one. */
  boolean addResultChunk(Command.CommitResult command) {
    ResultHeader header = command.header();
    int incarnation =
        command.chunk().map(chunk -> ProposalId.getIncarnation(chunk.chunkId())).orElse(0);
    Attempt attempt = new Attempt(header.group(), incarnation);
    List<Command.CommitResult> chunks = stagedResults.getOrDefault(attempt, new ArrayList<>());
    if (header.chunkIndex() != chunks.size()) {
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

  /** Removes and returns the staged chunks whose group has a result or whose sender is fenced. */
  List<Command.CommitResult> removeAbandonedChunks(NodeTable nodes) {
    List<Command.CommitResult> removed = new ArrayList<>();
    for (Attempt attempt : List.copyOf(stagedResults.keySet())) {
      if (hasResult(attempt.group()) || nodes.findLive(attempt.incarnation()).isEmpty()) {
        removed.addAll(stagedResults.remove(attempt));
      }
    }
    return removed;
  }

  /** Returns the chunks of each committed result, by ascending group. */
  Collection<List<Command.CommitResult>> getResults() {
    return results.values();
  }

  /**
   * Returns the committed and the staged chunks, in an order that {@link #addResultChunk} accepts.
   */
  List<Command.CommitResult> listResultChunks() {
    return Stream.concat(results.values().stream(), stagedResults.values().stream())
        .flatMap(List::stream)
        .toList();
  }
}
