package dev.spillway.log;

import dev.spillway.log.StageMetrics.Stage;
import dev.spillway.log.state.PublishedWindows;
import java.util.concurrent.TimeUnit;

/** Records the time from the end of each view's window to its publication. */
final class PublicationTimer implements LogListener {
  private final StageMetrics stages;

  PublicationTimer(StageMetrics stages) {
    this.stages = stages;
  }

  @Override
  public void onPublished(int streamId, PublishedWindows windows) {
    if (streamId > 0 && windows.acknowledgedCount() > 0) {
      stages.record(
          Stage.PUBLICATION,
          TimeUnit.MILLISECONDS.toNanos(windows.publishedMillis() - windows.getEndMillis()));
    }
  }
}
