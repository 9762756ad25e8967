package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The manifest of a window that has input and is not published yet, or of one of its panes. It may
 * still be open.
 *
 * <p>A <em>pane</em> is the part of a window up to a whole second before its end. Its result is the
 * view's unfinalized state. A window is the merge of its panes and of the slices after them.
 *
 * <p>The result groups are those of the rows, and then those of the dead letters: for a view, the
 * records that failed in that view only. The window of a table's dead letters has no rows.
 */
public final class PendingWindow {
  static final long PANE_MILLIS = 1000;

  private Definition definition;
  private final long startMillis;
  private final long endMillis;
  private final List<Slice> slices = new ArrayList<>();
  private final List<PendingWindow> panes = new ArrayList<>();
  private final WindowResults results = new WindowResults();

  /** For a table's dead letters, those of its views in the same second. */
  private final List<Command.CommitResult> viewDeadLetters = new ArrayList<>();

  /** The end of its last slice of its own table. No snapshot holds it. */
  private long ownInputEndMillis;

  private long releasedRecordCount;
  private int generation;
  private boolean isComplete;

  /** What a window shares with its panes. */
  record Definition(
      int outputId,
      String name,
      OutputState.Version version,
      long startMillis,
      int clusterKeyGroupCount) {}

  PendingWindow(Definition definition) {
    this(
        definition,
        definition.startMillis,
        definition.startMillis + definition.version.windowMillis());
  }

  private PendingWindow(Definition definition, long startMillis, long endMillis) {
    this.definition = definition;
    this.startMillis = startMillis;
    this.endMillis = endMillis;
  }

  /** Returns a view's id, or the negated id of the table whose dead letters this window holds. */
  public int outputId() {
    return definition.outputId;
  }

  public String getName() {
    return (view().isPresent() ? "" : "dead letters of ") + definition.name;
  }

  public int tableId() {
    return definition.version.tableId();
  }

  /** Is empty for a table's dead letters. */
  public Optional<ViewDefinition> view() {
    return definition.version.view();
  }

  public long startMillis() {
    return startMillis;
  }

  public long endMillis() {
    return endMillis;
  }

  /** For a pane, returns the start of its window. */
  public long windowStartMillis() {
    return definition.startMillis;
  }

  /** For a pane, returns the end of its window. */
  public long windowEndMillis() {
    return definition.startMillis + definition.version.windowMillis();
  }

  public boolean isPane() {
    return endMillis < windowEndMillis();
  }

  /** Returns whether the key groups produce top-k candidates instead of results. */
  public boolean isRanked() {
    return !isPane() && view().filter(view -> view.getDistribution().isRanked()).isPresent();
  }

  /**
   * Returns the indexes of the group keys whose hash selects a row's partition, as in the view's
   * earlier versions. It is empty if the partition is the row's result group, or 0 for all rows.
   */
  public List<Integer> getPartitionKeys() {
    List<Integer> keys = definition.version.partitionKeys();
    return keys.equals(PartitionKeys.FIRST_PARTITION) ? List.of() : keys;
  }

  /** Returns the earlier types of those keys, or none if the present ones give the same hash. */
  public List<DataType> getPartitionKeyTypes() {
    return definition.version.partitionKeyTypes();
  }

  /** Returns the slices that are not in one of its panes, in time order. */
  public List<Slice> getSlices() {
    return Collections.unmodifiableList(slices);
  }

  /** Returns the panes that have input, in time order. */
  public List<PendingWindow> getPanes() {
    return Collections.unmodifiableList(panes);
  }

  public int getCompletePaneCount() {
    return (int) panes.stream().filter(PendingWindow::isComplete).count();
  }

  /** Returns the number of merges that share the groups of a cover unit. */
  public int getKeyGroupCount() {
    return view()
        .map(
            view ->
                view.getDistribution() == Distribution.SINGLE ? 1 : definition.clusterKeyGroupCount)
        .orElse(0);
  }

  public int getRowGroupCount() {
    return isRanked() ? definition.version.groupCount() : getKeyGroupCount();
  }

  /** Counts the groups of dead letters too, so it is final only when the window has closed. */
  public int getResultGroupCount() {
    return getRowGroupCount()
        + Math.min(definition.clusterKeyGroupCount, listIncarnations().size());
  }

  /**
   * Returns the result group of an incarnation's dead letters. They have no key, and one owner
   * could not hold those of every node. It is final once that incarnation's first slice has closed.
   */
  public int getDeadLetterGroup(int incarnation) {
    return getDeadLetterGroup(listIncarnations(), incarnation);
  }

  private int getDeadLetterGroup(List<Integer> incarnations, int incarnation) {
    return getRowGroupCount() + incarnations.indexOf(incarnation) % definition.clusterKeyGroupCount;
  }

  private List<Integer> listIncarnations() {
    Set<Integer> incarnations = new LinkedHashSet<>();
    slices.forEach(slice -> slice.getUnits().forEach(unit -> incarnations.add(unit.incarnation())));
    return List.copyOf(incarnations);
  }

  /** Selects the units that contribute to result group {@code group}. To rows, all do. */
  public Predicate<CoverUnit> getUnitFilter(int group) {
    if (group < getRowGroupCount()) {
      return _ -> true;
    }
    List<Integer> incarnations = listIncarnations();
    return unit -> getDeadLetterGroup(incarnations, unit.incarnation()) == group;
  }

  /** Returns the number of records that the result of {@code group} must cover. */
  public long getRecordCount(int group) {
    Predicate<CoverUnit> isCovered = getUnitFilter(group);
    long recordCount = 0;
    for (Slice slice : slices) {
      for (CoverUnit unit : slice.getUnits()) {
        recordCount += isCovered.test(unit) ? unit.getRecordCount() : 0;
      }
    }
    return group < getRowGroupCount()
        ? recordCount
            + releasedRecordCount
            + panes.stream().mapToLong(pane -> pane.getRecordCount(0)).sum()
        : recordCount;
  }

  /** Returns how often its results were discarded, because they disagreed on the dead letters. */
  public int getGeneration() {
    return generation;
  }

  public boolean hasResult(int group) {
    return results.getCommitted().containsKey(group);
  }

  /** Returns the chunks of a committed result. */
  public List<Command.CommitResult> getResult(int group) {
    return Objects.requireNonNull(results.getCommitted().get(group));
  }

  /**
   * Returns the most chunks that any incarnation but {@code incarnation} has staged for a group.
   */
  public int countChunksOfOtherSenders(int group, int incarnation) {
    return results.countStagedChunks(group, other -> other != incarnation);
  }

  public boolean hasAllRows() {
    return results.getCommitted().headMap(getRowGroupCount()).size() == getRowGroupCount();
  }

  /** Returns whether it has all the results that it needs, which are then final. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Returns the pane that contains {@code timeMillis}, or the window itself after its panes. */
  PendingWindow getOrCreatePart(long timeMillis) {
    long paneEnd = (Math.floorDiv(timeMillis, PANE_MILLIS) + 1) * PANE_MILLIS;
    if (paneEnd >= endMillis) {
      return this;
    }
    return findPane(paneEnd)
        .orElseGet(
            () -> {
              panes.add(
                  new PendingWindow(
                      definition, Math.max(startMillis, paneEnd - PANE_MILLIS), paneEnd));
              return panes.getLast();
            });
  }

  Optional<PendingWindow> findPane(long paneEndMillis) {
    return panes.reversed().stream().filter(pane -> pane.endMillis == paneEndMillis).findFirst();
  }

  /** Returns its panes and then itself. */
  Stream<PendingWindow> streamParts() {
    return Stream.concat(panes.stream(), Stream.of(this));
  }

  /** Returns the chunks of input and of results that it and its panes retain. */
  Stream<Long> streamChunkIds() {
    return Stream.concat(
        streamParts()
            .flatMap(part -> part.slices.stream())
            .flatMap(slice -> slice.listChunks().stream())
            .map(InputChunk::chunkId),
        streamParts()
            .flatMap(part -> part.listResultChunks().stream())
            .flatMap(result -> result.chunk().stream())
            .map(ChunkDescriptor::chunkId));
  }

  List<Command.CommitResult> listResultChunks() {
    return Stream.concat(results.listChunks().stream(), viewDeadLetters.stream()).toList();
  }

  void addSlice(Slice slice) {
    slices.add(slice);
    slice.retain(this);
    if (slice.tableId() == tableId()) {
      ownInputEndMillis = slice.endMillis();
    }
  }

  long getOwnInputEndMillis() {
    return streamParts().mapToLong(part -> part.ownInputEndMillis).max().orElseThrow();
  }

  List<Slice> removeSlicesOfOtherTables(int tableId) {
    List<Slice> removed = slices.stream().filter(slice -> slice.tableId() != tableId).toList();
    slices.removeAll(removed);
    return removed;
  }

  List<Command.CommitResult> removeResults() {
    isComplete = false;
    return Stream.concat(
            results.removeCommitted(0).stream(), results.removeStaged(_ -> false).stream())
        .toList();
  }

  /** See {@link Command.RestoreWindowVersion}. */
  void restoreVersion(OutputState.Version version, long inputEndMillis) {
    panes.removeIf(pane -> pane.startMillis >= inputEndMillis);
    Definition restored =
        new Definition(
            outputId(), definition.name, version, startMillis, definition.clusterKeyGroupCount);
    streamParts().forEach(part -> part.definition = restored);
  }

  /** Removes and returns its slices, whose records it goes on counting. */
  List<Slice> removeSlices() {
    List<Slice> removed = List.copyOf(slices);
    releasedRecordCount += removed.stream().mapToLong(Slice::getRecordCount).sum();
    slices.clear();
    return removed;
  }

  WindowResults getResults() {
    return results;
  }

  /**
   * Decides after a new result whether the window is complete, and returns the chunks that it no
   * longer needs. Owners can merge different copies of a unit, in only one of which a UDF failed.
   * So all groups of rows must state the same dead letters, and the groups of dead letters must
   * hold exactly those. Otherwise all results are discarded.
   */
  List<Command.CommitResult> checkResults() {
    if (!hasAllRows()) {
      return List.of();
    }
    int rowGroupCount = getRowGroupCount();
    boolean hasAllGroups = results.getCommitted().size() == getResultGroupCount();
    long[] rowDigests =
        streamDigests(results.getCommitted().headMap(rowGroupCount)).distinct().toArray();
    long deadLetterDigest = streamDigests(results.getCommitted().tailMap(rowGroupCount)).sum();
    List<Command.CommitResult> unneeded = new ArrayList<>();
    if (view().isEmpty()) {
      isComplete = hasAllGroups;
    } else if (rowDigests.length == 1 && rowDigests[0] == 0) {
      isComplete = true;
      unneeded.addAll(results.removeCommitted(rowGroupCount));
    } else if (rowDigests.length == 1 && rowDigests[0] == deadLetterDigest) {
      isComplete = true;
    } else if (rowDigests.length > 1 || hasAllGroups) {
      generation++;
      unneeded.addAll(results.removeCommitted(0));
      unneeded.addAll(results.removeStaged(_ -> false));
    }
    if (isComplete) {
      unneeded.addAll(results.removeStaged(_ -> false));
    }
    return unneeded;
  }

  private static LongStream streamDigests(Map<Integer, List<Command.CommitResult>> groups) {
    return groups.values().stream()
        .mapToLong(chunks -> chunks.getLast().header().deadLetterDigest());
  }

  /** Moves the dead letters of a complete window or pane of a view to those of its table. */
  void moveDeadLettersTo(Supplier<PendingWindow> tableWindow) {
    for (Command.CommitResult chunk : results.removeCommitted(getRowGroupCount())) {
      if (chunk.chunk().isPresent()) {
        tableWindow.get().viewDeadLetters.add(chunk);
      }
    }
  }

  /**
   * Returns the chunks of each result to publish. Those of a view's dead letters cover no input.
   */
  List<List<Command.CommitResult>> listPublishedResults() {
    List<List<Command.CommitResult>> published = new ArrayList<>(results.getCommitted().values());
    viewDeadLetters.stream()
        .sorted(Comparator.comparingInt(chunk -> chunk.header().outputId()))
        .forEachOrdered(
            chunk ->
                published.add(
                    List.of(
                        new Command.CommitResult(
                            chunk.header().toAppendedChunk(), chunk.chunk()))));
    return published;
  }

  /** Writes all but its slices. */
  void writeTo(WireWriter writer) {
    writer.writeList(
        panes, (pane, output) -> pane.writeProgress(output.writeVarLong(pane.startMillis)));
    writeProgress(writer);
  }

  private void writeProgress(WireWriter writer) {
    writer.writeVarLong(releasedRecordCount).writeVarInt(generation).writeBoolean(isComplete);
    writer
        .writeList(results.listChunks(), CommandCodec::write)
        .writeList(viewDeadLetters, CommandCodec::write);
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      getOrCreatePart(reader.readVarLong()).readProgress(reader);
    }
    readProgress(reader);
  }

  private void readProgress(WireReader reader) {
    releasedRecordCount = reader.readVarLong();
    generation = reader.readVarInt();
    isComplete = reader.readBoolean();
    readChunks(reader).forEach(results::add);
    viewDeadLetters.addAll(readChunks(reader));
  }

  static List<Command.CommitResult> readChunks(WireReader reader) {
    return reader.readList(input -> (Command.CommitResult) CommandCodec.read(input));
  }
}
