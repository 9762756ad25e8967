package dev.spillway.promisecheck.check;

import static dev.spillway.promisecheck.history.View.REQUEST_EVENTS;
import static dev.spillway.promisecheck.history.Workload.EVENTS_PER_REQUEST;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Json;
import dev.spillway.promisecheck.history.View;
import dev.spillway.promisecheck.history.Workload;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds each single event in {@code request_events} or {@code dead_letters}, and compares that with
 * what its producer was told.
 */
final class EventCheck {
  private static final long NOT_COUNTED = 0;

  private final History history;
  private final Topics topics;
  private final RequestOutcomes outcomes;
  private final Report report;

  /** By request and event index: the start of the {@code request_events} window that holds it. */
  private final Map<Long, long[]> windowStarts = new HashMap<>();

  /** The events that are a dead letter of one view. The other views count them. */
  private final Set<Workload.Event> viewDeadLetters = new HashSet<>();

  EventCheck(History history, Topics topics, RequestOutcomes outcomes, Report report) {
    this.history = history;
    this.topics = topics;
    this.outcomes = outcomes;
    this.report = report;
  }

  /** Returns the results that the counted events must give in all views. */
  ExpectedResults run() {
    topics
        .getWindows(REQUEST_EVENTS.getTopic())
        .forEach((start, rows) -> rows.forEach(row -> addResultRow(start, row)));
    topics.getWindows(View.DEAD_LETTERS).values().stream()
        .flatMap(List::stream)
        .forEach(this::addDeadLetter);
    var expected = new ExpectedResults();
    outcomes.requests.values().forEach(state -> checkRequest(state, expected));
    return expected;
  }

  private void addResultRow(long windowStart, JsonNode row) {
    long requestId = Json.getLong(row, "request_id");
    long mask = Json.getLong(row, "event_mask");
    // A repeated power of two carries, which leaves fewer bits than events.
    if (Long.bitCount(mask) != Json.getLong(row, "event_count")
        || mask >>> EVENTS_PER_REQUEST != 0) {
      report.addViolation(
          Promise.NO_DUPLICATE, "event_mask is not a set of event_count events in " + row);
    }
    for (int index = 0; index < EVENTS_PER_REQUEST; index++) {
      if ((mask >>> index & 1) != 0) {
        addEvent(history.workload.createEvent(requestId, index), windowStart, false);
      }
    }
  }

  private void addDeadLetter(JsonNode row) {
    report.addCount("dead letters", 1);
    String payload = row.path("payload").asText();
    Workload.Event event = history.workload.findEvent(payload);
    if (event == null) {
      report.addViolation(Promise.DEAD_LETTERS, "no event has the payload of " + row);
      return;
    }
    int index = event.index();
    long arrivalMillis = Json.getMillis(row, "arrival_time");
    long windowStart = REQUEST_EVENTS.getStepStart(arrivalMillis);
    if (row.hasNonNull("view")) {
      addViewDeadLetter(event, row.path("view").asText(), windowStart);
    } else {
      addEvent(event, windowStart, true);
    }
    RequestOutcomes.RequestState state = outcomes.requests.get(event.requestId());
    Entry.Acknowledgement acknowledgement = state == null ? null : state.findAcknowledgement(index);
    boolean hasWrongPosition =
        acknowledgement != null
            && acknowledgement.firstOffset() != Entry.NO_OFFSET
            && (arrivalMillis != acknowledgement.arrivalMillis()
                || Json.getLong(row, "partition") != acknowledgement.partition()
                || Json.getLong(row, "offset")
                    != acknowledgement.firstOffset() + index - acknowledgement.firstIndex());
    if (hasWrongPosition || !payload.equals(event.toJson())) {
      report.addViolation(
          Promise.DEAD_LETTERS, row + " does not match " + event + " and " + acknowledgement);
    }
  }

  private void addViewDeadLetter(Workload.Event event, String viewName, long windowStart) {
    report.addCount("dead letters of one view", 1);
    if (!event.hasWrongType()
        || !viewName.equals(View.PRODUCT_TOTALS.getTopic())
        || getWindowStarts(event.requestId())[event.index()] != windowStart) {
      report.addViolation(
          Promise.DEAD_LETTERS,
          describe(event) + " is a dead letter of " + viewName + " in window " + windowStart);
    }
    if (!viewDeadLetters.add(event)) {
      report.addViolation(
          Promise.NO_DUPLICATE, describe(event) + " is a dead letter of " + viewName + " twice");
    }
  }

  private void addEvent(Workload.Event event, long windowStart, boolean isDeadLetter) {
    if (!outcomes.requests.containsKey(event.requestId())) {
      report.addViolation(Promise.REFUSED_NOT_COUNTED, event + " was never sent");
    }
    if (event.isTruncated() != isDeadLetter) {
      report.addViolation(
          Promise.DEAD_LETTERS, event + (isDeadLetter ? " is a dead letter" : " is in a result"));
    }
    long[] starts = getWindowStarts(event.requestId());
    if (starts[event.index()] != NOT_COUNTED) {
      report.addViolation(
          Promise.NO_DUPLICATE,
          describe(event) + " is in windows " + starts[event.index()] + " and " + windowStart);
    }
    starts[event.index()] = windowStart;
  }

  private void checkRequest(RequestOutcomes.RequestState state, ExpectedResults expected) {
    long[] starts = getWindowStarts(state.request.requestId());
    boolean isCounted = false;
    for (int index = 0; index < EVENTS_PER_REQUEST; index++) {
      Workload.Event event = history.workload.createEvent(state.request.requestId(), index);
      Entry.Acknowledgement acknowledgement = state.findAcknowledgement(index);
      if (starts[index] != NOT_COUNTED) {
        isCounted = true;
        expected.addEvent(event, starts[index]);
        if (event.hasWrongType() && !viewDeadLetters.contains(event)) {
          report.addViolation(
              Promise.NO_LOSS, describe(event) + " has a wrong type, but no dead letter");
        }
      }
      if (acknowledgement != null) {
        checkAcknowledgedEvent(event, acknowledgement, starts[index]);
      }
    }
    if (isCounted && state.isRefused()) {
      report.addViolation(Promise.REFUSED_NOT_COUNTED, state.request + " was refused and counted");
    }
    if (state.request.producer().startsWith("http")
        && Arrays.stream(starts).distinct().count() > 1) {
      report.addViolation(
          Promise.ATOMIC_REQUEST, state.request + " is in windows " + Arrays.toString(starts));
    }
    String outcome =
        state.isAcknowledged()
            ? "acknowledged"
            : state.isRefused() ? "refused" : "with unknown outcome";
    report.addCount("requests " + outcome + (isCounted ? ", counted" : ", not counted"), 1);
  }

  private void checkAcknowledgedEvent(
      Workload.Event event, Entry.Acknowledgement acknowledgement, long windowStart) {
    if (windowStart == NOT_COUNTED) {
      report.addViolation(
          Promise.NO_LOSS, describe(event) + " is missing despite " + acknowledgement);
    } else if (acknowledgement.firstOffset() != Entry.NO_OFFSET
        && windowStart != REQUEST_EVENTS.getStepStart(acknowledgement.arrivalMillis())) {
      report.addViolation(
          Promise.ACKNOWLEDGED_WINDOW,
          describe(event) + " is in window " + windowStart + " despite " + acknowledgement);
    }
  }

  private String describe(Workload.Event event) {
    RequestOutcomes.RequestState state = outcomes.requests.get(event.requestId());
    return "event " + event.index() + " of " + (state == null ? event.requestId() : state.request);
  }

  private long[] getWindowStarts(long requestId) {
    return windowStarts.computeIfAbsent(requestId, _ -> new long[EVENTS_PER_REQUEST]);
  }
}
