package dev.spillway.testkit.check;

import dev.spillway.testkit.check.ReceiptLog.Receipt;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.oracle.Row;
import dev.spillway.testkit.oracle.WindowTotals;
import dev.spillway.testkit.workload.View;
import dev.spillway.testkit.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Compares everything that the subscribers received with the oracle, window by window. Subscribers
 * fill {@link #getLogs} from their threads; one thread does the comparison.
 */
public final class ResultChecker {
  private static final long POLL_MILLIS = 10;

  /**
   * A compared window.
   *
   * @param lastRowMicros when the last row of any view was received; empty for no row
   */
  public record CheckedWindow(long windowStart, long rowCount, OptionalLong lastRowMicros) {}

  private final boolean isPeer;
  private final long stallTimeoutNanos;
  private final List<ViewLog> views;
  private final ReceiptLog receipts;
  private final DeadLetterLog deadLetters;

  /** Once a wait has timed out the run has failed, and later windows are not awaited. */
  private boolean hasTimedOut;

  /**
   * Creates a checker.
   *
   * @param stallTimeout how long to wait for the next row of an incomplete window
   */
  public ResultChecker(
      Workload workload, Target target, Duration stallTimeout, Violations violations) {
    isPeer = target.isPeer();
    stallTimeoutNanos = stallTimeout.toNanos();
    views =
        workload.getViews().stream().map(view -> new ViewLog(view, target, violations)).toList();
    receipts = new ReceiptLog(workload.getViews(), target.nameSuffix(), violations);
    deadLetters = new DeadLetterLog(target.getTableName(), violations);
  }

  /** Returns one log per topic that must be read. */
  public List<TopicLog> getLogs() {
    List<TopicLog> logs = new ArrayList<>(views);
    if (!isPeer) {
      logs.add(receipts);
      logs.add(deadLetters);
    }
    return logs;
  }

  /** Returns when the last row so far of a window that has not been compared was received. */
  public OptionalLong findLastRowMicros(long windowStart) {
    return views.stream()
        .mapToLong(log -> log.getLastRowMicros(windowStart))
        .filter(micros -> micros != Long.MIN_VALUE)
        .max();
  }

  /** Waits until the window's rows have been received, and compares them. */
  public CheckedWindow checkWindow(long windowStart, WindowTotals totals)
      throws InterruptedException {
    List<List<Row>> expectedRows =
        views.parallelStream().map(log -> totals.computeRows(log.getView())).toList();
    for (int index = 0; index < views.size(); index++) {
      awaitRows(views.get(index), windowStart, expectedRows.get(index).size());
    }
    CheckedWindow checked =
        new CheckedWindow(
            windowStart,
            expectedRows.stream().mapToLong(List::size).sum(),
            findLastRowMicros(windowStart));
    List<Long> badIndexes = totals.getBadEventIndexes();
    long processedCount = totals.countProcessedEvents();
    for (int index = 0; index < views.size(); index++) {
      ViewLog log = views.get(index);
      List<Row> rows = expectedRows.get(index);
      log.compareWindow(windowStart, rows);
      if (!isPeer) {
        long badCount = badIndexes.size();
        receipts.compareWindow(
            log.getView(),
            windowStart,
            new Receipt(processedCount + badCount, processedCount, badCount, rows.size()));
      }
    }
    if (!isPeer) {
      LongSupplier receivedCount = () -> deadLetters.countRows(windowStart);
      waitUntil(() -> receivedCount.getAsLong() >= badIndexes.size(), receivedCount);
      deadLetters.compareWindow(windowStart, badIndexes);
    }
    return checked;
  }

  /**
   * Reports the rows that arrived after their window was compared, or that belong to no window of
   * the run. Windows before {@code firstStart} hold earlier input, and a peer's windows after
   * {@code lastStart} hold the trailer.
   */
  public void checkRemainingRows(long firstStart, long lastStart) {
    for (ViewLog log : views) {
      for (long start : log.getWindowStarts(firstStart, isPeer ? lastStart : Long.MAX_VALUE)) {
        log.compareWindow(start, List.of());
      }
    }
    for (long start : deadLetters.getWindowStarts(firstStart)) {
      deadLetters.compareWindow(start, List.of());
    }
  }

  private void awaitRows(ViewLog log, long windowStart, long expectedCount)
      throws InterruptedException {
    View view = log.getView();
    waitUntil(
        () -> {
          if (isPeer) {
            return log.countRows(windowStart) >= expectedCount;
          }
          Receipt receipt = receipts.findReceipt(view, windowStart);
          return receipt != null
              && log.countRows(windowStart) >= Math.min(expectedCount, receipt.rowCount());
        },
        () -> log.countRows(windowStart));
  }

  private void waitUntil(BooleanSupplier isComplete, LongSupplier progress)
      throws InterruptedException {
    long lastProgress = progress.getAsLong();
    long progressNanos = System.nanoTime();
    while (!hasTimedOut && !isComplete.getAsBoolean()) {
      Thread.sleep(POLL_MILLIS);
      if (progress.getAsLong() != lastProgress) {
        lastProgress = progress.getAsLong();
        progressNanos = System.nanoTime();
      }
      hasTimedOut = System.nanoTime() - progressNanos > stallTimeoutNanos;
    }
  }
}
