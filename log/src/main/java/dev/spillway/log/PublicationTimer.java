package dev.spillway.log;

import dev.spillway.log.StageMetrics.Stage;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.transport.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/** Records the time from the end of each window of arrival time to its publication. */
final class PublicationTimer implements LogListener {
  private final Clock clock;
  private final StageMetrics stages;
  private final IntPredicate isByArrivalTime;

  /** {@code isByArrivalTime} selects views by id. */
  PublicationTimer(Clock clock, StageMetrics stages, IntPredicate isByArrivalTime) {
    this.isByArrivalTime = isByArrivalTime;
    this.clock = clock;
    this.stages = stages;
  }

  @Override
  public void onPublished(int streamId, PublishedWindows windows) {
    if (streamId > 0 && windows.acknowledgedCount() > 0 && isByArrivalTime.test(streamId)) {
      stages.record(
          Stage.PUBLICATION,
          TimeUnit.MILLISECONDS.toNanos(windows.publishedMillis() - windows.getEndMillis()));
      stages.record(
          Stage.PUBLISHING_ENTRY,
          TimeUnit.MILLISECONDS.toNanos(clock.getWallMillis() - windows.publishedMillis()));
    }
  }
}
