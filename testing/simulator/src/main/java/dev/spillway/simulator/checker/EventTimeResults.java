package dev.spillway.simulator.checker;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.simulator.cluster.EventTimeView;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.workload.Batch;
import dev.spillway.simulator.workload.Batch.Event;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks the views by event time against the acknowledgements. Each event is in exactly its
 * windows, or is a dead letter of the view for a true reason. A step closes, and an event is late,
 * only after a watermark has passed that is computed here from all acknowledged events. No fault
 * makes one of the {@link ProtectedEvents} late.
 */
final class EventTimeResults implements Checker {
  private static final Pattern DEAD_LETTER =
      Pattern.compile("\"view\":\"(\\w+)\".*\"reason\":\"([^\"]*).*amount\\W+(\\d+)");

  private final Set<Integer> acknowledgedIds = new HashSet<>();
  private final NavigableMap<Long, List<Event>> eventsByArrival = new TreeMap<>();
  private final Map<PublishedWindows, Map<Integer, List<String>>> rowsByWindow =
      new LinkedHashMap<>();
  private final Map<EventTimeView, NavigableMap<Long, PublishedWindows>> windowsByView =
      new EnumMap<>(EventTimeView.class);

  /** The reason of each dead letter, by view name and the event's amount. */
  private final Map<Map.Entry<String, Long>, String> reasons = new HashMap<>();

  /** By arrival time, the highest watermark before it, and the greatest event time including it. */
  private final NavigableMap<Long, Progress> progressByArrival = new TreeMap<>();

  private final ProtectedEvents protectedEvents = new ProtectedEvents();

  private record Progress(long watermarkMillis, long greatestMillis) {}

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    protectedEvents.onAnswer(batch, answer, isRetryOfCommitted);
    if (answer.isAcknowledged() && acknowledgedIds.add(batch.id())) {
      eventsByArrival
          .computeIfAbsent(answer.arrivalMillis(), _ -> new ArrayList<>())
          .addAll(batch.events());
    }
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    EventTimeView.find(windows.outputName())
        .ifPresent(
            view ->
                windowsByView
                    .computeIfAbsent(view, _ -> new TreeMap<>())
                    .put(windows.startMillis(), windows));
  }

  @Override
  public void onRowsRead(PublishedWindows window, int partition, List<String> rows) {
    onPublished(window);
    rowsByWindow.computeIfAbsent(window, _ -> new TreeMap<>()).put(partition, rows);
  }

  @Override
  public void onNewState(SequencerState state) {
    protectedEvents.onNewState(state);
    for (EventSteps steps : state.getWindows().getEventSteps()) {
      if (!steps.streamChunkIds().allMatch(state.getChunks()::contains)) {
        throw new InvariantViolation(
            EventTimeResults.class, "view %d needs a deleted chunk", steps.getViewId());
      }
    }
  }

  @Override
  public void checkAtEnd() {
    readDeadLetters();
    long greatestMillis = 0;
    for (var entry : eventsByArrival.entrySet()) {
      for (Event event : entry.getValue()) {
        greatestMillis =
            hasValidTime(event, entry.getKey())
                ? Math.max(greatestMillis, event.timeMillis())
                : greatestMillis;
      }
      progressByArrival.put(
          entry.getKey(), new Progress(computeWatermark(entry.getKey()), greatestMillis));
    }
    windowsByView.forEach(this::checkView);
  }

  private void readDeadLetters() {
    rowsByWindow.forEach(
        (window, rows) -> {
          for (String row :
              OutputId.isDeadLetters(window.outputId())
                  ? rows.getOrDefault(0, List.of())
                  : List.<String>of()) {
            Matcher match = DEAD_LETTER.matcher(row);
            if (match.find()) {
              reasons.put(
                  Map.entry(match.group(1), Long.parseLong(match.group(3))), match.group(2));
            }
          }
        });
  }

  /** Returns the highest watermark that the definition allows at {@code timeMillis}. */
  private long computeWatermark(long timeMillis) {
    Map.Entry<Long, Progress> last = progressByArrival.floorEntry(timeMillis);
    if (last == null) {
      // A refused batch starts the idle timeout too.
      return timeMillis - EventTimeView.DELAY_MILLIS;
    }
    boolean isIdle = timeMillis - last.getKey() >= EventTimeView.IDLE_TIMEOUT_MILLIS;
    long positionMillis =
        isIdle ? timeMillis : Math.min(timeMillis, last.getValue().greatestMillis);
    return Math.max(last.getValue().watermarkMillis, positionMillis - EventTimeView.DELAY_MILLIS);
  }

  private static boolean hasValidTime(Event event, long arrivalMillis) {
    return !event.isMalformed()
        && event.timeMillis() != Event.NO_TIME
        && event.timeMillis() <= arrivalMillis + EventTimeView.MAX_LEAD_MILLIS;
  }

  private void checkView(EventTimeView view, NavigableMap<Long, PublishedWindows> windows) {
    NavigableMap<Long, List<Event>> countedByTime = new TreeMap<>();
    boolean isAdded = view == EventTimeView.EVENT_ADDED_BY_PRODUCT;
    long eventCount = 0;
    for (var entry : eventsByArrival.entrySet()) {
      for (Event event : entry.getValue()) {
        eventCount++;
        String reason = reasons.get(Map.entry(view.getName(), event.amount()));
        if (reason != null) {
          checkDeadLetter(view, event, entry.getKey(), reason, windows.firstKey());
        } else if (hasValidTime(event, entry.getKey())) {
          countedByTime.computeIfAbsent(event.timeMillis(), _ -> new ArrayList<>()).add(event);
        } else if (!event.isMalformed() && !isAdded) {
          throw new InvariantViolation(
              EventTimeResults.class, "%s is no dead letter of %s", event, view);
        }
      }
    }
    if (!isAdded && !countedByTime.headMap(windows.firstKey()).isEmpty()) {
      throw new InvariantViolation(
          EventTimeResults.class, "%s of %s is in no window", countedByTime.firstEntry(), view);
    }
    Set<Long> restarts = new HashSet<>();
    windows.values().forEach(window -> checkWindows(view, window, countedByTime, restarts));
    long receiptCount =
        windows.values().stream().mapToLong(PublishedWindows::acknowledgedCount).sum();
    if (view.isTumbling() && receiptCount != eventCount) {
      throw new InvariantViolation(
          EventTimeResults.class,
          "the receipts of %s count %d events, expected %d",
          view,
          receiptCount,
          eventCount);
    }
  }

  private void checkDeadLetter(
      EventTimeView view, Event event, long arrivalMillis, String reason, long viewStartMillis) {
    boolean isTrue;
    if (reason.contains("late event")) {
      long onTimeMillis =
          protectedEvents.findDisruptionStart(event, arrivalMillis).orElse(arrivalMillis);
      isTrue =
          hasValidTime(event, arrivalMillis)
              && (view.getStepEnd(event.timeMillis()) <= computeWatermark(onTimeMillis)
                  || (reason.contains("start") && event.timeMillis() < viewStartMillis));
    } else if (reason.contains("NULL")) {
      isTrue = event.timeMillis() == Event.NO_TIME;
    } else if (reason.contains("future")) {
      isTrue = event.timeMillis() > arrivalMillis + EventTimeView.MAX_LEAD_MILLIS;
    } else {
      isTrue = Schema.hasFunction(view.getName());
    }
    if (!isTrue) {
      throw new InvariantViolation(
          EventTimeResults.class,
          "%s of arrival %d is wrongly a dead letter of %s: %s",
          event,
          arrivalMillis,
          view,
          reason);
    }
  }

  private void checkWindows(
      EventTimeView view,
      PublishedWindows run,
      NavigableMap<Long, List<Event>> countedByTime,
      Set<Long> restarts) {
    if (run.getEndMillis() > computeWatermark(run.publishedMillis())) {
      throw new InvariantViolation(
          EventTimeResults.class, "published before the watermark has passed it: %s", run);
    }
    for (long stepStart = run.startMillis();
        stepStart < run.getEndMillis();
        stepStart += run.windowMillis()) {
      long startMillis = run.getWindowStart(stepStart);
      long endMillis = stepStart + run.windowMillis();
      if (view.canRestart()
          && startMillis == stepStart
          && startMillis > view.getWindowStart(endMillis)) {
        restarts.add(startMillis);
      }
      boolean hasUsualStart = startMillis == view.getWindowStart(endMillis);
      if (endMillis != view.getStepEnd(stepStart)
          || restarts.size() > 1
          || !(hasUsualStart || restarts.contains(startMillis))) {
        throw new InvariantViolation(
            EventTimeResults.class, "a window of %s is from %d to %d", run, startMillis, endMillis);
      }
      checkRows(
          run,
          countedByTime.subMap(startMillis, endMillis).values().stream()
              .flatMap(List::stream)
              .toList());
    }
  }

  private void checkRows(PublishedWindows window, List<Event> events) {
    List<String> expectedRows = Schema.computeExpectedRows(window.outputName(), events);
    Map<Integer, List<String>> rowsByPartition = rowsByWindow.getOrDefault(window, Map.of());
    List<String> rows = rowsByPartition.values().stream().flatMap(List::stream).sorted().toList();
    // A run can end while a window after the last event is being read.
    boolean hasExpectedRows =
        rowsByPartition.size() == window.parts().size()
            ? rows.equals(expectedRows)
            : expectedRows.containsAll(rows);
    if (!hasExpectedRows
        || window.getRowCount() != expectedRows.size()
        || window.acknowledgedCount() - window.deadLetterCount() != events.size()) {
      throw new InvariantViolation(
          EventTimeResults.class,
          "%s has the rows %s, expected %s of %d events",
          window,
          rows,
          expectedRows,
          events.size());
    }
  }
}
