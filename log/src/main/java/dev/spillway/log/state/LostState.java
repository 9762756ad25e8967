package dev.spillway.log.state;

import dev.spillway.log.state.LostInput.DamagedWindow;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.StateSegment;
import dev.spillway.log.state.window.Step;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the stored state of open windows that no responsive node can read. No window may need it
 * for days, so input continues. But it keeps replacement nodes unready and fails each backup, so an
 * operator can skip it at once.
 */
record LostState(SequencerState state) {
  private record LostSegment(StateLog log, Step step, StateSegment segment) {}

  Stream<DamagedWindow> streamDamagedWindows() {
    return Stream.concat(
        streamLostRunningState(),
        state.getWindows().getEventSteps().stream()
            .flatMap(steps -> findLostSteps(steps).stream()));
  }

  private Optional<DamagedWindow> findLostSteps(EventSteps steps) {
    return steps
        .findLostSpan(this::isUnreadable)
        .map(
            span ->
                new DamagedWindow(
                    steps.getTableId(),
                    steps.getOutput().getName(),
                    span.startMillis(),
                    span.endMillis(),
                    steps.getCounts(span.startMillis()).recordCount()));
  }

  private Stream<DamagedWindow> streamLostRunningState() {
    return listLostSegments().stream()
        .map(
            lost ->
                new DamagedWindow(
                    lost.step.view().tableId(),
                    lost.log.getName(),
                    lost.step.windowStartMillis(),
                    lost.segment.endMillis(),
                    lost.log.getSegmentsAfter(lost.step.windowStartMillis()).stream()
                        .filter(segment -> segment.endMillis() <= lost.segment.endMillis())
                        .mapToLong(StateSegment::recordCount)
                        .sum()));
  }

  /**
   * Makes each such running state of the table begin again, gives up such steps by event time, and
   * returns whether there were any.
   */
  boolean skipState(int tableId) {
    List<LostSegment> lostSegments =
        listLostSegments().stream().filter(lost -> lost.step.view().tableId() == tableId).toList();
    for (LostSegment lost : lostSegments) {
      state
          .getChunks()
          .releaseResults(lost.log.skipInput(lost.segment.startMillis(), lost.segment.endMillis()));
    }
    List<EventSteps> lostSteps =
        state.getWindows().getEventSteps().stream()
            .filter(steps -> steps.getTableId() == tableId && findLostSteps(steps).isPresent())
            .toList();
    lostSteps.forEach(steps -> steps.discardLostSegments(this::isUnreadable, state.getChunks()));
    return !lostSegments.isEmpty() || !lostSteps.isEmpty();
  }

  /** Returns the latest unreadable segment of each running state. */
  private List<LostSegment> listLostSegments() {
    return state.getWindows().getStateLogs().stream()
        .flatMap(log -> log.findStepFrom(0).flatMap(step -> findLostSegment(log, step)).stream())
        .toList();
  }

  private Optional<LostSegment> findLostSegment(StateLog log, Step step) {
    return log.getSegmentsAfter(step.windowStartMillis()).stream()
        .filter(segment -> segment.streamChunkIds().anyMatch(this::isUnreadable))
        .reduce((_, later) -> later)
        .map(segment -> new LostSegment(log, step, segment));
  }

  private boolean isUnreadable(long chunkId) {
    return state.getChunks().isUnreadable(chunkId, state.getMembership());
  }
}
