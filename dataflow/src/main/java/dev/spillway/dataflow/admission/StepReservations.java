package dev.spillway.dataflow.admission;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The steps that this node's admitted batches can add before a sample shows them. A record can add
 * one step to each view, but only between the watermark and the present, so a table with a current
 * watermark reserves nothing.
 *
 * <p>Only large batches reserve steps. A table's first input has no watermark, and a live burst of
 * small batches must not be refused. See journal/bugs/history-many-views.md.
 */
final class StepReservations {
  /** A batch is large if it can add the limit of steps divided by this. */
  private static final int LARGE_BATCH_DIVISOR = 4;

  /** The time from the admission of a batch to its arrival time, without a fault. */
  private static final long COMMIT_MILLIS = 1_000;

  /** One view by event time, whose input before the arrival time collectedMillis is counted. */
  record ViewProgress(long stepMillis, long watermarkMillis, long collectedMillis) {}

  private record Reservation(long stepCount, long watermarkMillis, long admittedMillis) {}

  private final long maxStepCount;
  private final Map<Integer, Reservation> reservationsByTableId = new HashMap<>();
  private Map<Integer, List<ViewProgress>> viewsByTableId = Map.of();
  private long timeMillis;

  StepReservations(long maxStepCount) {
    this.maxStepCount = maxStepCount;
  }

  /** Takes a sample at the sequencer's time {@code nowMillis}. */
  void update(Map<Integer, List<ViewProgress>> nextViewsByTableId, long nowMillis) {
    viewsByTableId = nextViewsByTableId;
    timeMillis = nowMillis;
    reservationsByTableId.entrySet().removeIf(entry -> hasEnded(entry.getKey(), entry.getValue()));
  }

  /** Once the watermark has moved, {@link StepLimits} counts the uncollected records of history. */
  private boolean hasEnded(int tableId, Reservation reservation) {
    return viewsByTableId.getOrDefault(tableId, List.of()).stream()
        .allMatch(
            view ->
                view.watermarkMillis != reservation.watermarkMillis
                    || view.collectedMillis > reservation.admittedMillis + COMMIT_MILLIS);
  }

  void addBatch(int tableId, int recordCount) {
    List<ViewProgress> views = viewsByTableId.getOrDefault(tableId, List.of());
    long stepCount = 0;
    for (ViewProgress view : views) {
      stepCount += Math.min(recordCount, (timeMillis - view.watermarkMillis) / view.stepMillis);
    }
    if (stepCount > maxStepCount / LARGE_BATCH_DIVISOR) {
      reservationsByTableId.put(
          tableId,
          new Reservation(
              getStepCount(tableId) + stepCount, views.getFirst().watermarkMillis, timeMillis));
    }
  }

  boolean isFull(int tableId) {
    return getStepCount(tableId) > maxStepCount;
  }

  private long getStepCount(int tableId) {
    Reservation reservation = reservationsByTableId.get(tableId);
    return reservation == null ? 0 : reservation.stepCount;
  }
}
