package dev.spillway.log.state;

import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.input.ViewDemands;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.StateLog;
import java.util.Comparator;
import java.util.List;

/** Advances the {@link Watermark} of each table after the commands of an entry. */
final class WatermarkUpdater {
  /** Closing smaller steps does not help a full disk. */
  private static final long MIN_BLOCKING_BYTES = 16 << 20;

  private final SequencerState state;
  private final WindowTable windows;
  private final long previousMillis;
  private final Disruptions disruptions;

  /** Must be called before the entry changes {@code state}. */
  WatermarkUpdater(SequencerState state) {
    this.state = state;
    previousMillis = state.getTimeMillis();
    windows = state.getWindows();
    disruptions = new Disruptions(state);
  }

  void updateWatermarks(long inputDelayMillis) {
    windows.startJoinedWatermarks(state.getTimeMillis());
    for (TableDefinition table : state.getCatalog().tables()) {
      table
          .watermark()
          .ifPresent(definition -> updateWatermark(table.id(), definition, inputDelayMillis));
    }
  }

  private void updateWatermark(int tableId, WatermarkDefinition definition, long inputDelayMillis) {
    Watermark watermark = windows.findWatermark(tableId).orElseThrow();
    long maxMillis = windows.getMaxWatermark(tableId);
    if (state.getEntryVersion() <= 9 && watermark.isAtLevel1()) {
      watermark.updateAtLevel1(
          definition,
          previousMillis,
          state.getTimeMillis(),
          disruptions.hasOccurredAtLevel1(tableId),
          maxMillis);
      return;
    }
    List<EventSteps> views =
        windows.getEventSteps().stream().filter(steps -> steps.getTableId() == tableId).toList();
    suspendCompactions(tableId, views);
    watermark.update(
        definition,
        previousMillis,
        state.getTimeMillis(),
        disruptions.getAvailability(tableId, definition, inputDelayMillis),
        new ViewDemands(maxMillis, !views.isEmpty(), findBlockingStepEnd(tableId, views)));
  }

  /**
   * A compaction needs its input's space again, and keeps that input after its steps are published.
   * So one that waits for the disks would prolong the refusal.
   */
  private void suspendCompactions(int tableId, List<EventSteps> views) {
    boolean lacksDiskSpace =
        disruptions.listRefusals(tableId).stream()
            .anyMatch(refusal -> refusal.cause() == Refusal.Cause.DISK && refusal.isClusterWide());
    views.stream()
        .flatMap(steps -> steps.getLogs().stream())
        .forEach(log -> log.setCompactionSuspended(lacksDiskSpace));
  }

  /** See {@link ViewDemands#blockingStepEndMillis}. The view with the most state decides. */
  private long findBlockingStepEnd(int tableId, List<EventSteps> views) {
    if (views.isEmpty()
        || disruptions.listRefusals(tableId).stream()
            .noneMatch(refusal -> dependsOnOpenSteps(refusal, views))) {
      return Long.MAX_VALUE;
    }
    OutputProgress largest =
        views.stream()
            .max(Comparator.comparingLong(WatermarkUpdater::getByteCount))
            .orElseThrow()
            .getOutput();
    return largest.getWindowEnd(largest.getNextWindowStart());
  }

  private boolean dependsOnOpenSteps(Refusal refusal, List<EventSteps> views) {
    long byteCount = views.stream().mapToLong(WatermarkUpdater::getByteCount).sum();
    return switch (refusal.cause()) {
      case OPEN_STEPS -> true;
      // Only the limits of the table's own windows are cluster-wide.
      case DISK, MEMORY ->
          refusal.isClusterWide()
              ? byteCount > sumArrivalTimeBytes(refusal.tableId())
              : refusal.cause() == Refusal.Cause.DISK
                  && byteCount
                      > Math.max(
                          MIN_BLOCKING_BYTES, state.getNodes().computeMajorityFreeDiskBytes() / 4);
      default -> false;
    };
  }

  private static long getByteCount(EventSteps steps) {
    return steps.getByteCount()
        + steps.getOutput().findStateLog().map(StateLog::getByteCount).orElse(0L);
  }

  /** Returns the size of the panes and the running state of a table's views by arrival time. */
  private long sumArrivalTimeBytes(int tableId) {
    long paneBytes =
        windows.getPendingWindows().stream()
            .filter(window -> window.tableId() == tableId)
            .filter(window -> window.getCloseMillis() == window.endMillis())
            .flatMap(window -> window.getPanes().stream())
            .flatMap(pane -> pane.listResultChunks().stream())
            .flatMap(result -> result.chunk().stream())
            .mapToLong(ChunkDescriptor::length)
            .sum();
    return paneBytes
        + state.getCatalog().listScans().stream()
            .filter(view -> view.tableId() == tableId && !view.window().isByEventTime())
            .flatMap(view -> windows.findStateLog(view.id()).stream())
            .mapToLong(StateLog::getByteCount)
            .sum();
  }
}
