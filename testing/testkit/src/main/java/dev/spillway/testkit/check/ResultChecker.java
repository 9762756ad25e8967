package dev.spillway.testkit.check;

import dev.spillway.testkit.check.ReceiptLog.Receipt;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.oracle.Row;
import dev.spillway.testkit.oracle.WindowTotals;
import dev.spillway.testkit.workload.ExtraView;
import dev.spillway.testkit.workload.View;
import dev.spillway.testkit.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Compares everything that the subscribers received with the oracle, window by window. Subscribers
 * fill {@link #getLogs} from their threads; one thread does the comparison.
 */
public final class ResultChecker {
  private static final long POLL_MILLIS = 10;

  /**
   * A compared window of one second, together with the longer windows that have the same end.
   *
   * @param lastRowMicros when the last row of any view was received; empty for no row
   * @param deliveries for each view with rows, by topic
   */
  public record CheckedWindow(
      long windowStart,
      long rowCount,
      OptionalLong lastRowMicros,
      Map<String, Delivery> deliveries) {}

  /** When the first and the last row of one view's window were received. */
  public record Delivery(long firstRowMicros, long lastRowMicros) {}

  private record ExpectedWindow(ViewLog log, long windowStart, List<Row> rows, Receipt receipt) {}

  private final boolean isPeer;
  private final long stallTimeoutNanos;
  private final List<ExtraView> extraViews;
  private final List<ViewLog> views;
  private final ReceiptLog receipts;
  private final DeadLetterLog deadLetters;

  /** The totals so far of the current window of each view whose windows exceed a second. */
  private final Map<ViewLog, WindowTotals> openWindows = new ConcurrentHashMap<>();

  /** Once a wait has timed out the run has failed, and later windows are not awaited. */
  private boolean hasTimedOut;

  /**
   * Creates a checker.
   *
   * @param stallTimeout how long to wait for the next row of an incomplete window
   */
  public ResultChecker(
      Workload workload,
      List<ExtraView> extraViews,
      Target target,
      Duration stallTimeout,
      Violations violations) {
    isPeer = target.isPeer();
    stallTimeoutNanos = stallTimeout.toNanos();
    this.extraViews = extraViews;
    List<View> allViews =
        Stream.concat(workload.getViews().stream(), extraViews.stream().map(ExtraView::view))
            .toList();
    views = allViews.stream().map(view -> new ViewLog(view, target, violations)).toList();
    receipts = new ReceiptLog(allViews, target.nameSuffix(), violations);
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
        .mapToLong(
            log ->
                log.getLastRowMicros(
                    windowStart + View.WINDOW_MILLIS - log.getView().windowMillis()))
        .filter(micros -> micros != Long.MIN_VALUE)
        .max();
  }

  /** Returns totals without events, for {@link #checkWindow}. */
  public WindowTotals createTotals() {
    return new WindowTotals(extraViews);
  }

  /** Returns the latest end of any view's window that contains the time. */
  public long computeLatestWindowEnd(long epochMillis) {
    return views.stream()
        .mapToLong(log -> log.getView().windowMillis())
        .map(windowMillis -> (epochMillis / windowMillis + 1) * windowMillis)
        .max()
        .orElseThrow();
  }

  /**
   * Waits for the rows of all windows that end with the second from {@code windowStart}, and
   * compares them. It must be called for consecutive seconds.
   *
   * @param totals the events of this second
   */
  public CheckedWindow checkWindow(long windowStart, WindowTotals totals)
      throws InterruptedException {
    List<ExpectedWindow> expectedWindows =
        views.parallelStream()
            .flatMap(log -> addSecond(log, windowStart + View.WINDOW_MILLIS, totals).stream())
            .toList();
    Map<String, Delivery> deliveries = new TreeMap<>();
    for (ExpectedWindow expected : expectedWindows) {
      ViewLog log = expected.log();
      long start = expected.windowStart();
      awaitRows(log, start, expected.rows().size());
      if (log.countRows(start) > 0) {
        deliveries.put(
            log.getTopic(),
            new Delivery(log.getFirstRowMicros(start), log.getLastRowMicros(start)));
      }
    }
    CheckedWindow checked =
        new CheckedWindow(
            windowStart,
            expectedWindows.stream().mapToLong(expected -> expected.rows().size()).sum(),
            findLastRowMicros(windowStart),
            deliveries);
    for (ExpectedWindow expected : expectedWindows) {
      expected.log().compareWindow(expected.windowStart(), expected.rows());
      if (!isPeer) {
        receipts.compareWindow(
            expected.log().getView(), expected.windowStart(), expected.receipt());
      }
    }
    if (!isPeer) {
      List<Long> badIndexes = totals.getBadEventIndexes();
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
      long viewFirstStart = firstStart - firstStart % log.getView().windowMillis();
      for (long start : log.getWindowStarts(viewFirstStart, isPeer ? lastStart : Long.MAX_VALUE)) {
        log.compareWindow(start, List.of());
      }
    }
    for (long start : deadLetters.getWindowStarts(firstStart)) {
      deadLetters.compareWindow(start, List.of());
    }
  }

  /** Adds a second's totals to the view's current window, and returns the window if it ends. */
  private Optional<ExpectedWindow> addSecond(ViewLog log, long secondEnd, WindowTotals second) {
    View view = log.getView();
    WindowTotals totals = second;
    if (view.windowMillis() > View.WINDOW_MILLIS) {
      totals = openWindows.computeIfAbsent(log, _ -> createTotals());
      totals.addAll(second);
    }
    if (!view.isWindowBound(secondEnd)) {
      return Optional.empty();
    }
    openWindows.remove(log);
    List<Row> rows = totals.computeRows(view);
    long processedCount = totals.countProcessedEvents();
    long badCount = totals.getBadEventIndexes().size();
    Receipt receipt = new Receipt(processedCount + badCount, processedCount, badCount, rows.size());
    return Optional.of(new ExpectedWindow(log, secondEnd - view.windowMillis(), rows, receipt));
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
