package dev.spillway.dataflow.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.admission.StepReservations.ViewProgress;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Ten views with steps of 1 s, on a heap of 768 MiB. */
class StepReservationsTest {
  private static final int TABLE_ID = 1;
  private static final long START_MILLIS = 1_800_000_000_000L;

  private final StepReservations reservations = new StepReservations(3_355_443);

  @Test
  void largeBatchBlocksItsTableUntilTheWatermarkMoves() {
    takeSample(0, START_MILLIS, START_MILLIS);
    reservations.addBatch(TABLE_ID, 600_000);
    assertThat(reservations.isFull(TABLE_ID)).isTrue();
    assertThat(reservations.isFull(TABLE_ID + 1)).isFalse();

    takeSample(0, START_MILLIS, START_MILLIS + 60_000);
    assertThat(reservations.isFull(TABLE_ID)).isTrue();

    takeSample(1_700_000_000_000L, START_MILLIS, START_MILLIS + 60_050);
    assertThat(reservations.isFull(TABLE_ID)).isFalse();
  }

  @Test
  void reservationEndsWhenInputWithoutEventTimesIsCollected() {
    takeSample(0, START_MILLIS, START_MILLIS);
    reservations.addBatch(TABLE_ID, 200_000);
    reservations.addBatch(TABLE_ID, 200_000);
    assertThat(reservations.isFull(TABLE_ID)).isTrue();

    takeSample(0, START_MILLIS + 2_000, START_MILLIS + 2_000);
    assertThat(reservations.isFull(TABLE_ID)).isFalse();
  }

  @Test
  void reservationEndsWhenNoViewCollects() {
    takeSample(0, START_MILLIS, START_MILLIS);
    reservations.addBatch(TABLE_ID, 600_000);

    reservations.update(Map.of(), START_MILLIS + 50);

    assertThat(reservations.isFull(TABLE_ID)).isFalse();
  }

  @Test
  void currentWatermarkReservesNothing() {
    takeSample(START_MILLIS - 2_000, START_MILLIS, START_MILLIS);
    for (int count = 0; count < 100; count++) {
      reservations.addBatch(TABLE_ID, 1_000_000);
    }

    assertThat(reservations.isFull(TABLE_ID)).isFalse();
  }

  @Test
  void burstOfSmallBatchesBeforeTheFirstWatermarkReservesNothing() {
    takeSample(0, START_MILLIS, START_MILLIS);
    for (int count = 0; count < 1_000; count++) {
      reservations.addBatch(TABLE_ID, 50_000);
    }

    assertThat(reservations.isFull(TABLE_ID)).isFalse();
  }

  private void takeSample(long watermarkMillis, long collectedMillis, long nowMillis) {
    var view = new ViewProgress(1_000, watermarkMillis, collectedMillis);
    reservations.update(Map.of(TABLE_ID, Collections.nCopies(10, view)), nowMillis);
  }
}
