package dev.spillway.server.http.results;

import dev.spillway.log.state.result.OffsetGap;
import dev.spillway.log.state.time.LostHistory;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Json;
import java.util.List;

/** Refuses the positions of a stream that lie in a history which the cluster has lost. */
record StreamGaps(List<OffsetGap> gaps) {
  /**
   * Returns 0, or the time at which the cluster last resumed. A view's event ids carry it, because
   * a window that was not published at a backup has the same bounds in both histories.
   */
  long getHistoryId() {
    return gaps.isEmpty() ? 0 : gaps.getLast().interval().endMillis();
  }

  /** Checks the position of a view's subscriber, which was issued under {@code historyId}. */
  void checkWindowPosition(long nextStartMillis, long historyId) {
    long parentId = 0;
    for (OffsetGap gap : gaps) {
      if (parentId == historyId && nextStartMillis <= gap.nextWindowStartMillis()) {
        return;
      }
      parentId = gap.interval().endMillis();
    }
    if (!gaps.isEmpty() && parentId != historyId) {
      throw createError("Last-Event-ID", gaps.getLast().interval());
    }
  }

  /** Checks the position of a system stream's subscriber. */
  void checkOffset(long offset) {
    for (OffsetGap gap : gaps) {
      if (gap.isLost(0, offset)) {
        throw createError("Last-Event-ID", gap.interval());
      }
    }
  }

  /** Refuses a start time unless a kept window can contain it, or end there. */
  void checkStartTime(long fromMillis) {
    for (OffsetGap gap : gaps) {
      if (gap.interval().contains(fromMillis) && fromMillis != gap.interval().startMillis()) {
        throw createError("parameter from", gap.interval());
      }
    }
  }

  /** Returns the first time from {@code positionMillis} that a window can contain. */
  long skipLostTime(long positionMillis) {
    return LostHistory.skipIntervals(listIntervals(positionMillis, Long.MAX_VALUE), positionMillis);
  }

  /** Returns the intervals that overlap the time from {@code fromMillis} to {@code toMillis}. */
  List<LostHistory.Interval> listIntervals(long fromMillis, long toMillis) {
    return gaps.stream()
        .map(OffsetGap::interval)
        .filter(lost -> lost.endMillis() > fromMillis && lost.startMillis() < toMillis)
        .toList();
  }

  private static ApiException createError(String subject, LostHistory.Interval lost) {
    return new ApiException(
        410,
        "history_lost",
        "%s lies in a history that a restore or forced recovery has lost, from %s to %s (use from=earliest, or a time outside that interval)"
            .formatted(
                subject, Json.formatTime(lost.startMillis()), Json.formatTime(lost.endMillis())));
  }
}
