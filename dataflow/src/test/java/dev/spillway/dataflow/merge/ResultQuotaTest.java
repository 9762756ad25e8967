package dev.spillway.dataflow.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.ResultSpace;
import org.junit.jupiter.api.Test;

class ResultQuotaTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final long RESERVED_BYTES = 512 * MEBIBYTE;
  private static final int TABLE_ID = 1;
  private static final int OTHER_TABLE_ID = 2;
  private static final OutputId VIEW_ID = new OutputId.Rows(3);

  private boolean isViewDropped;
  private long freeBytes;
  private long storedBytes;
  private long nowMillis;
  private final ResultQuota quota =
      new ResultQuota(() -> new ResultSpace(RESERVED_BYTES, freeBytes, 1), _ -> storedBytes);

  @Test
  void aResultAboveTheFreeSpaceStopsBeforeTheReserveAndResumesWithMoreSpace() {
    freeBytes = 4 * RESERVED_BYTES;

    writeUntilPaused();
    assertThat(freeBytes).isEqualTo(ResultSpace.getMinFreeBytes(RESERVED_BYTES));
    assertThat(quota.isPaused(OTHER_TABLE_ID)).isFalse();

    freeBytes += 10 * MEBIBYTE;
    startInterval();
    assertThat(quota.isPaused(TABLE_ID)).isFalse();
  }

  @Test
  void resultsMayTakeHalfOfTheReserveOfDisksThatAreFull() {
    freeBytes = RESERVED_BYTES;

    writeUntilPaused();

    assertThat(freeBytes).isEqualTo(RESERVED_BYTES / 2 - MEBIBYTE);
  }

  @Test
  void droppingTheViewResumesItsTableBeforeAnySpaceIsFreed() {
    freeBytes = RESERVED_BYTES;
    writeUntilPaused();

    isViewDropped = true;
    startInterval();

    assertThat(quota.isPaused(TABLE_ID)).isFalse();
  }

  @Test
  void tableWithASteadySizeContinuesWhileAnotherHoldsTheFreeSpace() {
    freeBytes = ResultSpace.getMinFreeBytes(RESERVED_BYTES);
    storedBytes = 100 * MEBIBYTE;

    for (int index = 0; index < 1000; index++) {
      startInterval();
      quota.recordChunk(TABLE_ID, VIEW_ID, "page_counts", 8 * MEBIBYTE);
      storedBytes = Math.max(60 * MEBIBYTE, (storedBytes + 8 * MEBIBYTE) % (120 * MEBIBYTE));
      assertThat(quota.isPaused(TABLE_ID)).isFalse();
    }

    writeUntilPaused();
    assertThat(quota.isPaused(TABLE_ID)).isTrue();
  }

  @Test
  void smallResultsNeverPause() {
    startInterval();

    for (int index = 0; index < 100_000; index++) {
      quota.recordChunk(TABLE_ID, VIEW_ID, "totals", 10_000);
    }

    assertThat(quota.isPaused(TABLE_ID)).isFalse();
  }

  private void writeUntilPaused() {
    for (int intervalIndex = 0; intervalIndex < 100; intervalIndex++) {
      startInterval();
      for (int index = 0; index < 300 && !quota.isPaused(TABLE_ID); index++) {
        quota.recordChunk(TABLE_ID, VIEW_ID, "wide_rows", MEBIBYTE);
        freeBytes -= MEBIBYTE;
        storedBytes += MEBIBYTE;
      }
    }
  }

  private void startInterval() {
    nowMillis += 10_000;
    quota.update(nowMillis, _ -> isViewDropped);
  }
}
