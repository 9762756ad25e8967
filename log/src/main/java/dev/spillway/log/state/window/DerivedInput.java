package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.batch.BatchExtent;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.ViewShape;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.CommandCodec;
import dev.spillway.log.state.input.InputBatch;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.time.LostHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The input of a {@link ViewShape.Derived} view. Its inner views finish their windows in order,
 * each at its own pace, into a queue. Once all have finished a window, its result chunks become one
 * closed slice of this view, at the window's last millisecond. From there on they are like any
 * table's input.
 *
 * <p>The invariant: each inner window that ends by {@link #getClockMillis} is in a slice, was empty
 * or has been reported as skipped. The view's intervals close by that clock, and so hold all rows.
 *
 * <p>For example, the left side of a join finishes 12:00:01 and 12:00:02 while the right one waits
 * for a node. Both stay in the queue, and the clock stays at 12:00:00.
 */
public final class DerivedInput {
  /** What reading an inner window does to the rest of the sequencer's state. */
  public interface Effects {
    /** The slice takes over the chunks. */
    void addSlice(ViewDefinition view, long endMillis, List<InputChunk> chunks);

    /**
     * Gives up the interval of {@code timeMillis}, and returns the end of the input that it drops.
     */
    long skipInput(OutputProgress output, long timeMillis, long recordCount);

    void releaseChunks(List<Command.CommitResult> chunks);

    /** Starts the running state of all inner views of {@code view} again, and returns when. */
    long restartInnerViews(ViewDefinition view);
  }

  private record FinishedWindows(WindowSummary summary, List<Command.CommitResult> chunks) {
    static FinishedWindows readFrom(WireReader reader) {
      return new FinishedWindows(
          WindowSummary.readFrom(reader), PendingInterval.readChunks(reader));
    }

    void writeTo(WireWriter writer) {
      summary.writeTo(writer);
      writer.writeList(chunks, CommandCodec::write);
    }
  }

  private final OutputProgress output;

  /** By the id of the inner view. No queue is empty. */
  private final NavigableMap<Integer, Deque<FinishedWindows>> queues = new TreeMap<>();

  /** The inner windows of this view's unpublished inherited ones, by their start. */
  private final NavigableMap<Long, WindowSummary> inherited = new TreeMap<>();

  /** The end of the last inner window that has left the queues. */
  private long readMillis;

  /** The offset of the next row, which identifies it in dead letters and poison marks. */
  private long nextOffset;

  /** The rows before this time belong to an interval that is skipped. */
  private long skippedMillis;

  /** The unpublished steps in this span have only inner windows that were skipped as a run. */
  private LostHistory.Interval skippedRun = new LostHistory.Interval(0, 0);

  /** From this time on, the sides of a join have the same window starts again. */
  private long restartMillis;

  DerivedInput(OutputProgress output) {
    this.output = output;
  }

  /** Takes over the next windows of the inner view {@code viewId}, and their result chunks. */
  public void addWindows(int viewId, WindowSummary summary, List<Command.CommitResult> results) {
    queues
        .computeIfAbsent(viewId, _ -> new ArrayDeque<>())
        .add(
            new FinishedWindows(
                summary, results.stream().filter(result -> result.chunk().isPresent()).toList()));
  }

  /** Returns the time by which all input has arrived, at the sequencer's time {@code nowMillis}. */
  long getClockMillis(long nowMillis) {
    long positionMillis = getPositionMillis();
    return output.getVersion(positionMillis).isDerived()
        ? Math.min(nowMillis, positionMillis)
        : nowMillis;
  }

  public long getReadMillis() {
    return readMillis;
  }

  /** Returns the first time whose input is not read. It passes over versions that read a table. */
  private long getPositionMillis() {
    long positionMillis = output.skipLostTime(Math.max(readMillis, output.getNextWindowStart()));
    while (!output.getVersion(positionMillis).isDerived()
        && output.getVersionEnd(positionMillis) != Long.MAX_VALUE) {
      positionMillis = output.skipLostTime(output.getVersionEnd(positionMillis));
    }
    return positionMillis;
  }

  /** Returns the inner windows of the inherited one at {@code startMillis}, once they are read. */
  Optional<WindowSummary> findInheritedSummary(long startMillis) {
    return Optional.ofNullable(inherited.floorEntry(startMillis))
        .map(Map.Entry::getValue)
        .filter(summary -> summary.getEndMillis() > startMillis);
  }

  /** Reads the windows that all inner views have finished. */
  public void readFinishedWindows(Effects effects) {
    inherited.values().removeIf(summary -> summary.getEndMillis() <= output.getNextWindowStart());
    while (true) {
      long positionMillis = getPositionMillis();
      ViewDefinition view = output.getVersion(positionMillis).view().orElseThrow();
      List<ViewDefinition> inputs = view.listInputs();
      if (inputs.isEmpty() || !inputs.stream().allMatch(input -> queues.containsKey(input.id()))) {
        return;
      }
      long startMillis =
          inputs.stream().mapToLong(input -> getFirst(input).startMillis()).min().orElseThrow();
      if (readMillis == 0 && output.getNextWindowStart() == 0) {
        // The first events of a table decide where its windows of event time begin.
        output.startAt(output.getWindowStart(startMillis));
        // Only feature level 2 can have a later version here. At level 1, a view that has read
        // nothing has no window, so its replacement takes the place of the version at time 0.
        view = output.getVersion(startMillis).view().orElseThrow();
      }
      readWindows(view, startMillis, effects);
    }
  }

  private WindowSummary getFirst(ViewDefinition input) {
    return Objects.requireNonNull(queues.get(input.id())).getFirst().summary;
  }

  /** An inner view whose first window is later than {@code startMillis} had no events before it. */
  private void readWindows(ViewDefinition view, long startMillis, Effects effects) {
    long endMillis = output.getVersionEnd(startMillis);
    for (ViewDefinition input : view.listInputs()) {
      WindowSummary first = getFirst(input);
      endMillis =
          Math.min(
              endMillis,
              first.startMillis() > startMillis ? first.startMillis() : first.getEndMillis());
    }
    List<WindowSummary> summaries = new ArrayList<>();
    List<Command.CommitResult> chunks = new ArrayList<>();
    for (ViewDefinition input : view.listInputs()) {
      if (getFirst(input).startMillis() == startMillis) {
        FinishedWindows windows = removeWindows(input.id(), endMillis);
        summaries.add(windows.summary);
        chunks.addAll(windows.chunks);
      }
    }
    WindowSummary summary =
        summaries.size() == 1
            ? summaries.getFirst()
            : joinWindows(view, summaries, !chunks.isEmpty(), effects);
    readMillis = summary.getEndMillis();
    if (view.window().isInherited()) {
      inherited.put(startMillis, summary);
    } else if (summary.isSkipped()) {
      if (summary.windowCount() > 1) {
        boolean isContinued = skippedRun.endMillis() > output.getNextWindowStart();
        skippedRun =
            new LostHistory.Interval(
                isContinued ? skippedRun.startMillis() : startMillis, readMillis);
        skipInput(Math.min(readMillis, output.getWindowEnd(startMillis)), summary, effects);
      }
      skipInput(readMillis, summary, effects);
    }
    if (summary.isSkipped() || readMillis <= skippedMillis) {
      effects.releaseChunks(chunks);
    } else if (!chunks.isEmpty()) {
      effects.addSlice(view, readMillis, chunks.stream().map(this::toInputChunk).toList());
    }
  }

  /** Gives up the interval of the inner window that ends at {@code endMillis}. */
  private void skipInput(long endMillis, WindowSummary summary, Effects effects) {
    if (endMillis > skippedMillis) {
      skippedMillis = effects.skipInput(output, endMillis - 1, Math.max(1, summary.skippedCount()));
    }
  }

  boolean isSkipped(long startMillis) {
    return skippedRun.contains(startMillis);
  }

  /**
   * Removes the first windows of a queue: at least one, and those that end by {@code endMillis}.
   */
  private FinishedWindows removeWindows(int viewId, long endMillis) {
    Deque<FinishedWindows> queue = Objects.requireNonNull(queues.get(viewId));
    FinishedWindows first = queue.removeFirst();
    WindowSummary run = first.summary;
    long count = Math.max(1, (endMillis - run.startMillis()) / run.stepMillis());
    if (count < run.windowCount()) {
      queue.addFirst(
          new FinishedWindows(run.selectWindows(count, run.windowCount() - count), List.of()));
    } else if (queue.isEmpty()) {
      queues.remove(viewId);
    }
    return new FinishedWindows(run.selectWindows(0, count), first.chunks);
  }

  /**
   * One side's state can begin again alone, after lost input. Its rows then cover a shorter time
   * than the other side's, so the join is skipped until both have begun again together.
   */
  private WindowSummary joinWindows(
      ViewDefinition view, List<WindowSummary> sides, boolean hasRows, Effects effects) {
    WindowSummary left = sides.getFirst();
    WindowSummary right = sides.getLast();
    List<ViewDefinition> inputs = view.listInputs();
    WindowSummary joined =
        left.join(right, inputs.getFirst().tableId() == inputs.getLast().tableId());
    if (left.getWindowStart() == right.getWindowStart()) {
      return joined;
    }
    if (left.startMillis() >= restartMillis) {
      restartMillis = effects.restartInnerViews(view);
    }
    return hasRows ? joined.toSkipped() : joined;
  }

  private InputChunk toInputChunk(Command.CommitResult result) {
    List<InputBatch> batches = new ArrayList<>();
    int byteOffset = 0;
    for (BatchExtent batch : result.header().batches()) {
      batches.add(new InputBatch(byteOffset, batch.length(), 0, nextOffset, batch.recordCount()));
      byteOffset += batch.length();
      nextOffset += batch.recordCount();
    }
    return InputChunk.create(result.chunk().orElseThrow().chunkId(), readMillis - 1, batches);
  }

  /**
   * Closes the intervals whose input has been read. Those of a later version that reads a table
   * wait too, because merges rely on an output's intervals closing in order.
   */
  public void closeIntervals(long nowMillis) {
    long clockMillis = getClockMillis(nowMillis);
    for (PendingWindow window : output.getPendingWindows().values()) {
      if (window.isClosed(nowMillis)) {
        continue;
      }
      for (PendingInterval interval : window.streamIntervals().toList()) {
        if (!interval.isClosed(nowMillis) && interval.endMillis() <= clockMillis) {
          interval.setCloseMillis(nowMillis);
        } else if (!interval.isClosed(nowMillis) && clockMillis < nowMillis) {
          interval.setCloseMillis(Long.MAX_VALUE);
        }
      }
    }
  }

  /** Returns how many windows of the inner view {@code viewId} wait. An empty run counts as one. */
  public int countQueuedWindows(int viewId) {
    Deque<FinishedWindows> queue = queues.get(viewId);
    return queue == null ? 0 : queue.size();
  }

  /** Returns the result chunks in the queues. */
  public List<Command.CommitResult> listChunks() {
    return queues.values().stream()
        .flatMap(Deque::stream)
        .flatMap(windows -> windows.chunks.stream())
        .toList();
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      queues.put(reader.readVarInt(), new ArrayDeque<>(reader.readList(FinishedWindows::readFrom)));
    }
    reader
        .readList(WindowSummary::readFrom)
        .forEach(summary -> inherited.put(summary.startMillis(), summary));
    readMillis = reader.readVarLong();
    nextOffset = reader.readVarLong();
    skippedMillis = reader.readVarLong();
    restartMillis = reader.readVarLong();
    if (reader.getVersion() > 9) {
      skippedRun = LostHistory.Interval.readFrom(reader);
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(queues.size());
    queues.forEach(
        (viewId, queue) -> writer.writeVarInt(viewId).writeList(queue, FinishedWindows::writeTo));
    writer.writeList(inherited.values(), WindowSummary::writeTo).writeVarLong(readMillis);
    writer.writeVarLong(nextOffset).writeVarLong(skippedMillis).writeVarLong(restartMillis);
    if (writer.getVersion() > 9) {
      skippedRun.writeTo(writer);
    }
  }
}
