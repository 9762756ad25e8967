package dev.spillway.testkit.check;

import static java.util.stream.Collectors.toMap;

import dev.spillway.testkit.check.ReceiptLog.Receipt;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.oracle.JoinedTables;
import dev.spillway.testkit.oracle.Row;
import dev.spillway.testkit.oracle.SecondEvents;
import dev.spillway.testkit.oracle.ViewOracle;
import dev.spillway.testkit.oracle.WindowTotals;
import dev.spillway.testkit.workload.ExtraView;
import dev.spillway.testkit.workload.View;
import dev.spillway.testkit.workload.Windows;
import dev.spillway.testkit.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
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

  private record ExpectedWindow(ViewLog log, long stepStart, List<Row> rows, Receipt receipt) {}

  private record EventCounts(long processedCount, long badCount) {}

  private final boolean isPeer;
  private final long stallTimeoutNanos;
  private final List<ExtraView> extraViews;
  private final List<ViewLog> views;
  private final ReceiptLog receipts;
  private final DeadLetterLog deadLetters;

  private final JoinedTables joinedTables = new JoinedTables();
  private final Map<View, ViewOracle> oraclesByView;
  private final NavigableMap<Long, EventCounts> countsBySecondStart = new TreeMap<>();

  /**
   * The totals so far of the current window of each tumbling view whose windows exceed a second.
   */
  private final Map<ViewLog, WindowTotals> openWindows = new ConcurrentHashMap<>();

  private final List<KeyedLog> keyedLogs = new ArrayList<>();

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
    oraclesByView =
        allViews.stream()
            .filter(View::needsEvents)
            .collect(toMap(view -> view, view -> ViewOracle.create(view, joinedTables)));
    receipts = new ReceiptLog(allViews, target.nameSuffix(), violations);
    deadLetters = new DeadLetterLog(target.getTableName(), violations);
  }

  /** Also compares the windows of {@code log}, whose view must be one of the workload's. */
  public void addKeyedLog(KeyedLog log) {
    keyedLogs.add(log);
  }

  /** Returns the tables to which the caller adds all changes, before the first comparison. */
  public JoinedTables getJoinedTables() {
    return joinedTables;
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
                    windowStart + View.WINDOW_MILLIS - log.getView().windows().stepMillis()))
        .filter(micros -> micros != Long.MIN_VALUE)
        .max();
  }

  /** Returns totals without events, for {@link #checkWindow}. */
  public WindowTotals createTotals() {
    return new WindowTotals(extraViews);
  }

  /** Returns the latest end of any view's first window that contains the time. */
  public long computeLatestWindowEnd(long epochMillis) {
    return views.stream()
        .mapToLong(log -> log.getView().windows().stepMillis())
        .map(stepMillis -> (epochMillis / stepMillis + 1) * stepMillis)
        .max()
        .orElseThrow();
  }

  /**
   * Waits for the rows of all windows that end with the second from {@code windowStart}, and
   * compares them. It must be called for consecutive seconds.
   *
   * @param totals the totals of this second's events
   * @param events this second's valid events, if a view {@link View#needsEvents}
   */
  public CheckedWindow checkWindow(long windowStart, WindowTotals totals, SecondEvents events)
      throws InterruptedException {
    countsBySecondStart.put(
        windowStart,
        new EventCounts(totals.countProcessedEvents(), totals.getBadEventIndexes().size()));
    long secondEnd = windowStart + View.WINDOW_MILLIS;
    joinedTables.advanceTo(windowStart);
    List<ExpectedWindow> expectedWindows =
        views.parallelStream()
            .flatMap(log -> addSecond(log, secondEnd, totals, events).stream())
            .toList();
    Map<String, Delivery> deliveries = new TreeMap<>();
    for (ExpectedWindow expected : expectedWindows) {
      ViewLog log = expected.log();
      long start = expected.stepStart();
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
    expectedWindows.parallelStream()
        .forEach(expected -> expected.log().compareWindow(expected.stepStart(), expected.rows()));
    for (ExpectedWindow expected : expectedWindows) {
      compareKeyedLogs(expected);
      if (!isPeer) {
        receipts.compareWindow(expected.log().getView(), expected.stepStart(), expected.receipt());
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
   * the run. Windows before {@code firstStart} hold earlier input. After {@code lastStart}, a
   * peer's windows hold the trailer, and overlapping ones still hold the run's events.
   */
  public void checkRemainingRows(long firstStart, long lastStart) {
    for (ViewLog log : views) {
      Windows windows = log.getView().windows();
      long viewFirstStart = firstStart - firstStart % windows.stepMillis();
      long viewLastStart = isPeer || windows.areOverlapping() ? lastStart : Long.MAX_VALUE;
      for (long start : log.listStepStarts(viewFirstStart, viewLastStart)) {
        log.compareWindow(start, List.of());
      }
    }
    for (long start : deadLetters.getWindowStarts(firstStart)) {
      deadLetters.compareWindow(start, List.of());
    }
  }

  /** Adds a second to the view's oracle, and returns the window that ends with it, if any. */
  private Optional<ExpectedWindow> addSecond(
      ViewLog log, long secondEnd, WindowTotals second, SecondEvents events) {
    View view = log.getView();
    ViewOracle oracle = oraclesByView.get(view);
    if (oracle != null) {
      return Optional.of(createExpectedWindow(log, secondEnd, oracle.addSecond(secondEnd, events)));
    }
    WindowTotals totals = second;
    if (view.windows().stepMillis() > View.WINDOW_MILLIS) {
      totals = openWindows.computeIfAbsent(log, _ -> createTotals());
      totals.addAll(second);
    }
    if (secondEnd % view.windows().stepMillis() != 0) {
      return Optional.empty();
    }
    openWindows.remove(log);
    return Optional.of(createExpectedWindow(log, secondEnd, totals.computeRows(view)));
  }

  private ExpectedWindow createExpectedWindow(ViewLog log, long windowEnd, List<Row> rows) {
    Windows windows = log.getView().windows();
    Collection<EventCounts> counts =
        countsBySecondStart.tailMap(windows.computeStart(windowEnd)).values();
    long processedCount = counts.stream().mapToLong(EventCounts::processedCount).sum();
    long badCount = counts.stream().mapToLong(EventCounts::badCount).sum();
    Receipt receipt = new Receipt(processedCount + badCount, processedCount, badCount, rows.size());
    return new ExpectedWindow(log, windowEnd - windows.stepMillis(), rows, receipt);
  }

  private void compareKeyedLogs(ExpectedWindow expected) throws InterruptedException {
    for (KeyedLog log : keyedLogs) {
      if (log.getView().equals(expected.log().getView())) {
        LongSupplier receiptCount = () -> log.countReceipts(expected.stepStart());
        waitUntil(() -> receiptCount.getAsLong() >= log.getSubscriberCount(), receiptCount);
        log.compareWindow(expected.stepStart(), expected.rows());
      }
    }
  }

  private void awaitRows(ViewLog log, long stepStart, long expectedCount)
      throws InterruptedException {
    View view = log.getView();
    waitUntil(
        () -> {
          if (isPeer) {
            return log.countRows(stepStart) >= expectedCount;
          }
          Receipt receipt = receipts.findReceipt(view, stepStart);
          return receipt != null
              && log.countRows(stepStart) >= Math.min(expectedCount, receipt.rowCount());
        },
        () -> log.countRows(stepStart));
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
