package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.engine.stage.StageInput;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.CommandCodec;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.membership.StatePlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A span of one output's input that is merged and committed as a whole: its slices, its stages and
 * their results so far. It exists from its first input until its window is published.
 *
 * <p>It is <em>open</em> until the sequencer's time reaches {@link #getCloseMillis}, and then
 * <em>closed</em>: its input is final, and results can commit. It is <em>complete</em> once it has
 * all that it needs.
 *
 * <p>The groups of all committing stages are numbered together, as <em>result groups</em>. A view
 * with 3 key groups has its rows in groups 0 to 2, and its own dead letters from group 3.
 */
public abstract sealed class PendingInterval permits PendingWindow, Pane {
  private final IntervalId id;
  private final long startMillis;
  private long endMillis;

  /** It is empty if the interval closes at its end. */
  private Optional<Long> closeMillis = Optional.empty();

  private KeyGroups keyGroups;
  private final List<Slice> slices = new ArrayList<>();
  private final WindowResults results = new WindowResults();
  private List<PendingStage> stages;

  /** A cache, which the removal of a slice clears. */
  private Origins origins = Origins.EMPTY;

  /** The end of its last slice of its own table. No snapshot holds it. */
  private long ownInputEndMillis;

  private long releasedRecordCount;
  private int generation;
  private boolean isComplete;
  private boolean isSkipped;

  PendingInterval(
      IntervalId id, long startMillis, long endMillis, KeyGroups keyGroups, StageGraph graph) {
    this.id = id;
    this.startMillis = startMillis;
    this.endMillis = endMillis;
    this.keyGroups = keyGroups;
    stages = PendingStage.createAll(this, graph);
  }

  public IntervalId getId() {
    return id;
  }

  public OutputId outputId() {
    return id.outputId();
  }

  /** Returns the window itself, or the one that contains the pane. */
  public abstract PendingWindow getWindow();

  public long startMillis() {
    return startMillis;
  }

  public long endMillis() {
    return endMillis;
  }

  /**
   * Returns the sequencer's time at which it closes, or the highest long while that is unknown. It
   * is its end, unless its bounds are not arrival times.
   */
  public long getCloseMillis() {
    return closeMillis.orElse(endMillis);
  }

  /** Returns whether its input is final at the sequencer's time {@code nowMillis}. */
  public boolean isClosed(long nowMillis) {
    return getCloseMillis() <= nowMillis;
  }

  /** Makes it close at another time than its end. */
  void setCloseMillis(long timeMillis) {
    closeMillis = Optional.of(timeMillis);
  }

  /** Returns the {@code window_start} of its rows. A step's window starts before the step. */
  public long getWindowStartMillis() {
    return startMillis;
  }

  /** Returns the nodes that hold the running state to which its first stage belongs. */
  public Optional<StatePlacement> findPlacement() {
    return Optional.empty();
  }

  /**
   * Returns the groups of its keyed stages. A window without running state shares them with its
   * panes.
   */
  public KeyGroups getKeyGroups() {
    return keyGroups;
  }

  /** Returns its stages, by their index in the {@link StageGraph}. */
  public List<PendingStage> getStages() {
    return stages;
  }

  /** Returns the slices that are not in one of its panes, in time order. */
  public List<Slice> getSlices() {
    return Collections.unmodifiableList(slices);
  }

  /** Returns the intervals behind {@link StageInput.Panes} that have input, in time order. */
  public List<Pane> getPanes() {
    return List.of();
  }

  /** Returns the number of its input records, including those of its panes. */
  public long getRecordCount() {
    long recordCount = releasedRecordCount;
    for (Slice slice : slices) {
      recordCount += slice.getRecordCount();
    }
    for (Pane pane : getPanes()) {
      recordCount += pane.getRecordCount();
    }
    return recordCount;
  }

  /** Returns the number of records that the result of {@code resultGroup} must cover. */
  public long getRecordCount(int resultGroup) {
    return resultGroup < getRowGroupCount()
        ? getRecordCount()
        : getDeadLetterStage().getRecordCount(resultGroup - getRowGroupCount());
  }

  /** Returns whether its results must cover exactly {@link #getRecordCount(int)} records. */
  public boolean isRecordCountKnown() {
    return true;
  }

  /** Returns whether a result of {@code resultGroup} can be one of {@code recordCount} records. */
  public boolean acceptsRecordCount(int resultGroup, long recordCount) {
    return recordCount == getRecordCount(resultGroup);
  }

  /** Returns the number of result groups before those of the dead letters. */
  public int getRowGroupCount() {
    return getDeadLetterStage().getResultGroup(0);
  }

  /** Counts the groups of dead letters too, so it is final only when the interval has closed. */
  public int getResultGroupCount() {
    return getRowGroupCount() + getDeadLetterStage().getGroupCount();
  }

  /**
   * Returns how often its results were discarded, because they disagreed on the dead letters or a
   * function was rebound.
   */
  public int getGeneration() {
    return generation;
  }

  public boolean hasResult(int resultGroup) {
    return results.getCommitted().containsKey(resultGroup);
  }

  /** Returns the chunks of a committed result. */
  public List<Command.CommitResult> getResult(int resultGroup) {
    return Objects.requireNonNull(results.getCommitted().get(resultGroup));
  }

  /**
   * Returns the most chunks that any incarnation but {@code incarnation} has staged for a group.
   */
  public int countChunksOfOtherSenders(int resultGroup, int incarnation) {
    return results.countStagedChunks(resultGroup, other -> other != incarnation);
  }

  public boolean hasAllRows() {
    int rowGroupCount = getRowGroupCount();
    return getResultCount() >= rowGroupCount
        && getResultCount() - results.getCommitted().tailMap(rowGroupCount).size() == rowGroupCount;
  }

  /** Returns the number of result groups that have committed. */
  public int getResultCount() {
    return results.getCommitted().size();
  }

  /** Returns whether it has all the results that it needs, which are then final. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Such a pane has replaced its input. A window keeps its input until it is published. */
  public boolean isCompletePane() {
    return this instanceof Pane && isComplete();
  }

  /** Returns whether it was given up for lost input. It is then complete, and has no results. */
  public boolean isSkipped() {
    return isSkipped;
  }

  /** Completes it without results, and returns the chunks of those that it had. */
  public List<Command.CommitResult> skip() {
    List<Command.CommitResult> removed = startGeneration();
    isComplete = true;
    isSkipped = true;
    return removed;
  }

  /** All of its input must have arrived before {@code timeMillis}. */
  void truncateTo(long timeMillis) {
    endMillis = timeMillis;
  }

  public PendingStage getDeadLetterStage() {
    return stages.getLast();
  }

  Origins getOrigins() {
    if (!origins.isCurrent(slices)) {
      origins = new Origins(slices);
    }
    return origins;
  }

  /** Returns the chunks of results that it retains. */
  public List<Command.CommitResult> listResultChunks() {
    return results.listChunks();
  }

  /** Returns the size of those chunks. */
  public long computeResultBytes() {
    return listResultChunks().stream()
        .flatMap(result -> result.chunk().stream())
        .mapToLong(ChunkDescriptor::length)
        .sum();
  }

  public void addSlice(Slice slice) {
    slices.add(slice);
    slice.retain(this);
    if (slice.tableId() == getWindow().tableId()) {
      ownInputEndMillis = slice.endMillis();
    }
  }

  public long getOwnInputEndMillis() {
    return ownInputEndMillis;
  }

  public List<Slice> removeSlicesOfOtherTables(int tableId) {
    List<Slice> removed = slices.stream().filter(slice -> slice.tableId() != tableId).toList();
    slices.removeAll(removed);
    origins = Origins.EMPTY;
    return removed;
  }

  public List<Command.CommitResult> removeResults() {
    isComplete = false;
    return Stream.concat(
            results.removeCommitted(0).stream(), results.removeStaged(_ -> false).stream())
        .toList();
  }

  /** Makes all results and contributions so far invalid, and returns the chunks of the former. */
  public List<Command.CommitResult> startGeneration() {
    generation++;
    return removeResults();
  }

  void replaceStages(StageGraph graph) {
    stages = PendingStage.createAll(this, graph);
  }

  /** It must have no results. */
  void setKeyGroups(KeyGroups next, StageGraph graph) {
    keyGroups = next;
    replaceStages(graph);
  }

  public void addReleasedRecords(long recordCount) {
    releasedRecordCount += recordCount;
  }

  /** Removes and returns its slices, whose records it goes on counting. */
  public List<Slice> removeSlices() {
    List<Slice> removed = List.copyOf(slices);
    releasedRecordCount += removed.stream().mapToLong(Slice::getRecordCount).sum();
    slices.clear();
    origins = Origins.EMPTY;
    return removed;
  }

  public WindowResults getResults() {
    return results;
  }

  /**
   * Decides after a new result whether the interval is complete, and returns the chunks that it no
   * longer needs. Owners can merge different copies of a unit, in only one of which a UDF failed.
   * So all groups of rows must state the same dead letters, and the groups of dead letters must
   * hold exactly those. Otherwise all results are discarded.
   */
  public List<Command.CommitResult> checkResults() {
    int rowGroupCount = getRowGroupCount();
    boolean hasAllGroups = getResultCount() == getResultGroupCount();
    if (rowGroupCount == 0 ? !hasAllGroups : !hasAllRows()) {
      return List.of();
    }
    long[] rowDigests =
        streamDigests(results.getCommitted().headMap(rowGroupCount)).distinct().toArray();
    long deadLetterDigest = streamDigests(results.getCommitted().tailMap(rowGroupCount)).sum();
    List<Command.CommitResult> unneeded = new ArrayList<>();
    if (rowGroupCount == 0) {
      isComplete = true;
    } else if (rowDigests.length == 1 && rowDigests[0] == 0) {
      isComplete = true;
      unneeded.addAll(results.removeCommitted(rowGroupCount));
    } else if (rowDigests.length == 1 && rowDigests[0] == deadLetterDigest) {
      isComplete = true;
    } else if (rowDigests.length > 1 || hasAllGroups) {
      unneeded.addAll(startGeneration());
    }
    if (isComplete) {
      unneeded.addAll(markComplete());
    }
    return unneeded;
  }

  /** Makes its committed results final, and returns the chunks of the unfinished ones. */
  List<Command.CommitResult> markComplete() {
    isComplete = true;
    return results.removeStaged(_ -> false);
  }

  static LongStream streamDigests(Map<Integer, List<Command.CommitResult>> groups) {
    return groups.values().stream()
        .mapToLong(chunks -> chunks.getLast().header().deadLetterDigest());
  }

  /** Removes and returns the chunks of its committed dead letters. */
  public List<Command.CommitResult> removeDeadLetters() {
    return results.removeCommitted(getRowGroupCount()).stream()
        .filter(result -> result.chunk().isPresent())
        .toList();
  }

  void writeProgress(WireWriter writer) {
    writer.writeVarLong(releasedRecordCount).writeVarInt(generation).writeBoolean(isComplete);
    writer.writeBoolean(isSkipped).writeList(results.listChunks(), CommandCodec::write);
    writer.writeOptional(closeMillis, (millis, output) -> output.writeVarLong(millis));
  }

  void readProgress(WireReader reader) {
    releasedRecordCount = reader.readVarLong();
    generation = reader.readVarInt();
    isComplete = reader.readBoolean();
    isSkipped = reader.getVersion() > 8 && reader.readBoolean();
    readChunks(reader).forEach(results::add);
    closeMillis =
        reader.getVersion() > 8 ? reader.readOptional(WireReader::readVarLong) : Optional.empty();
    if (reader.getVersion() <= 8 && !(this instanceof DeadLetterWindow)) {
      // Every interval had a list of its views' dead letters, which was empty for the others.
      reader.readCount();
    }
  }

  public static List<Command.CommitResult> readChunks(WireReader reader) {
    return reader.readList(input -> (Command.CommitResult) CommandCodec.read(input));
  }
}
