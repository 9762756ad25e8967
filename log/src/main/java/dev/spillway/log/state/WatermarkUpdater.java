package dev.spillway.log.state;

import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.input.ViewDemands;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.window.EventSteps;
import java.util.List;

/** Advances the {@link Watermark} of each table after the commands of an entry. */
final class WatermarkUpdater {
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
        new ViewDemands(
            maxMillis,
            !views.isEmpty(),
            new BlockingSteps(state, views).findEndMillis(disruptions.listRefusals(tableId))));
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
}
