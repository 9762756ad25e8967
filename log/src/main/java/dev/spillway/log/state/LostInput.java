package dev.spillway.log.state;

import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.Pane;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.StateSegment;
import dev.spillway.log.state.window.StepWindow;
import dev.spillway.log.state.window.TableLog;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the unpublished windows that need a chunk which no responsive node can read. Their table's
 * input is refused, because it could not be published either, until the chunk returns or an
 * operator skips those windows.
 *
 * <p>The invariant: a window is published either with all its records or, as skipped, with no rows.
 * For example, all replicas of a chunk from 12:00:03 are lost. A skip gives up 12:00:03 of a view
 * with windows of a second, and 12:00:00 to 12:00:10 of one with windows of ten seconds. The
 * windows before and after them are published as usual.
 */
public record LostInput(SequencerState state) {
  /** A step needs no segment that its owners have in memory, which shows in its being on time. */
  private static final long MAX_STEP_DELAY_MILLIS = 2_000;

  /** What an interval needs in order to complete. */
  private enum Damage {
    NONE,
    /** Only results are unreadable, and their input is not, so they can be computed again. */
    RESULTS,
    INPUT
  }

  /**
   * An unpublished window that cannot be computed.
   *
   * @param outputName the view's name, or {@code dead letters of} the table's
   */
  public record DamagedWindow(
      int tableId, String outputName, long startMillis, long endMillis, long recordCount) {}

  /** Returns the windows that {@code Command.SkipWindows} would give up now. */
  public List<DamagedWindow> listDamagedWindows() {
    if (!listUnstartedIds().isEmpty()) {
      return List.of();
    }
    return Stream.concat(
            streamDamagedClosedWindows(),
            findLostState().stream().flatMap(LostState::streamDamagedWindows))
        .toList();
  }

  private Stream<DamagedWindow> streamDamagedClosedWindows() {
    return streamClosedIntervals()
        .filter(interval -> findDamage(interval) == Damage.INPUT)
        .map(PendingInterval::getWindow)
        .distinct()
        .map(
            window ->
                new DamagedWindow(
                    window.tableId(),
                    window.getName(),
                    window.startMillis(),
                    window.endMillis(),
                    window.getRecordCount()));
  }

  /** Feature level 1 can skip state only once a closed window needs it. */
  private Optional<LostState> findLostState() {
    return state.getEntryVersion() > 9
            && state.getChunks().hasUnreadableChunks(state.getMembership())
        ? Optional.of(new LostState(state))
        : Optional.empty();
  }

  /**
   * Returns the seeds of a restored cluster that hold chunks, and have never run. Their copies are
   * not lost, so nothing can be skipped yet.
   */
  private List<Integer> listUnstartedIds() {
    return state.getMembership().getMembers().stream()
        .filter(member -> member.incarnation() == 0 && state.getEntryVersion() > 9)
        .map(Member::nodeId)
        .filter(state.getChunks()::hasReplicaOn)
        .toList();
  }

  /** Returns why the input of {@code table} must be refused. */
  public Optional<Refusal> findRefusal(TableDefinition table) {
    return findLossRefusal(table)
        .map(
            refusal ->
                listUnstartedIds().isEmpty()
                    ? refusal
                    : Refusal.forOneNode(
                        table.id(),
                        Refusal.Cause.LOST_DATA,
                        "table %s: its restored data is on nodes %s, which have not started yet; start them, with empty directories if their disks are lost"
                            .formatted(table.name(), listUnstartedIds())));
  }

  private Optional<Refusal> findLossRefusal(TableDefinition table) {
    if (hasUnreadableRows(table.id())) {
      return Optional.of(
          Refusal.forOneNode(
              table.id(),
              Refusal.Cause.LOST_DATA,
              "table %s: some of its rows are on no running node; start their replicas, restore a backup, or drop the table and load it again"
                  .formatted(table.name())));
    }
    return streamClosedIntervals()
        .filter(interval -> interval.getWindow().tableId() == table.id())
        .filter(interval -> findDamage(interval) == Damage.INPUT)
        .findFirst()
        .map(
            _ ->
                Refusal.forOneNode(
                    table.id(),
                    Refusal.Cause.LOST_DATA,
                    "table %s: unpublished windows need data that no running node has; start its replicas or wait until they respond; only if they are lost permanently, give up those windows with: spillway skip windows %s"
                        .formatted(table.name(), table.name())));
  }

  /** Such rows cannot be skipped. They stop the compactions, so further changes would pile up. */
  private boolean hasUnreadableRows(int tableId) {
    return state.getChunks().hasUnreadableChunks(state.getMembership())
        && state.getWindows().findTableLog(tableId).stream()
            .flatMap(TableLog::streamChunkIds)
            .anyMatch(this::isUnreadable);
  }

  /** Applies {@code Command.SkipWindows}, and returns whether it has skipped any window. */
  boolean skipWindows(int tableId) {
    if (!listUnstartedIds().isEmpty()) {
      return false;
    }
    boolean hasSkipped = false;
    for (PendingInterval interval : streamClosedIntervals().toList()) {
      Damage damage =
          interval.getWindow().tableId() == tableId ? findDamage(interval) : Damage.NONE;
      if (damage == Damage.INPUT && interval instanceof StepWindow step) {
        StateSegment lost = findLostSegment(step).orElseThrow();
        state.getWindows().committer.skipState(step, lost.startMillis(), lost.endMillis());
        hasSkipped = true;
      } else if (damage == Damage.INPUT) {
        state.getWindows().committer.skipInterval(interval);
        hasSkipped = true;
      } else if (damage == Damage.RESULTS) {
        state.getWindows().committer.restartInterval(interval);
      }
    }
    hasSkipped |= findLostState().map(lost -> lost.skipState(tableId)).orElse(false);
    for (EventSteps steps : state.getWindows().getEventSteps()) {
      if (hasSkipped && steps.getTableId() == tableId) {
        steps.skipLostGroups(this::isUnreadable);
      }
    }
    return hasSkipped;
  }

  /** Returns nothing while every chunk is readable, so that a healthy cluster walks no window. */
  private Stream<PendingInterval> streamClosedIntervals() {
    return state.getChunks().hasUnreadableChunks(state.getMembership())
        ? state.getWindows().getPendingWindows().stream()
            .flatMap(PendingWindow::streamIntervals)
            .filter(interval -> interval.isClosed(state.getTimeMillis()))
        : Stream.empty();
  }

  private Damage findDamage(PendingInterval interval) {
    boolean lacksResult = hasUnreadableResult(interval);
    if (interval instanceof Pane pane && pane.isComplete()) {
      // The pane has replaced its input, and matters until its window has a readable result.
      PendingWindow window = pane.getWindow();
      return lacksResult && (!window.isComplete() || hasUnreadableResult(window))
          ? Damage.INPUT
          : Damage.NONE;
    }
    if (interval.isComplete() && !lacksResult) {
      return Damage.NONE;
    }
    if (interval instanceof StepWindow step
        && state.getTimeMillis() - step.getCloseMillis() > MAX_STEP_DELAY_MILLIS
        && findLostSegment(step).isPresent()) {
      return Damage.INPUT;
    }
    boolean lacksInput =
        interval.getSlices().stream()
            .flatMap(slice -> slice.listChunks().stream())
            .anyMatch(chunk -> isUnreadable(chunk.chunkId()));
    return lacksInput || lacksCollectedGroups(interval)
        ? Damage.INPUT
        : lacksResult ? Damage.RESULTS : Damage.NONE;
  }

  private boolean lacksCollectedGroups(PendingInterval interval) {
    long startMillis = interval.startMillis();
    return !(interval instanceof StepWindow)
        && state
            .getWindows()
            .findEventSteps(interval.outputId())
            .flatMap(steps -> steps.findLog(startMillis))
            .stream()
            .flatMap(log -> log.listSegments(startMillis, 0).stream())
            .flatMap(StateSegment::streamChunkIds)
            .anyMatch(this::isUnreadable);
  }

  /** Returns the latest segment in the window of {@code step} that has an unreadable chunk. */
  private Optional<StateSegment> findLostSegment(StepWindow step) {
    return step.getLog().getSegmentsAfter(step.getWindowStartMillis()).stream()
        .takeWhile(segment -> segment.startMillis() < step.endMillis())
        .filter(segment -> segment.streamChunkIds().anyMatch(this::isUnreadable))
        .reduce((_, later) -> later);
  }

  private boolean hasUnreadableResult(PendingInterval interval) {
    return interval.getResults().getCommitted().values().stream()
        .flatMap(List::stream)
        .flatMap(result -> result.chunk().stream())
        .anyMatch(chunk -> isUnreadable(chunk.chunkId()));
  }

  private boolean isUnreadable(long chunkId) {
    return state.getChunks().isUnreadable(chunkId, state.getMembership());
  }
}
