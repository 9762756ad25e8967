package dev.spillway.promisecheck.check;

import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What producers were told about each request. Building it checks that the answers agree. */
final class RequestOutcomes {
  static final class RequestState {
    final Entry.Request request;
    final List<Entry.Acknowledgement> acknowledgements = new ArrayList<>(1);
    boolean hasRefusal;
    boolean hasUnknownOutcome;
    boolean isAbandoned;

    RequestState(Entry.Request request) {
      this.request = request;
    }

    Entry.@Nullable Acknowledgement findAcknowledgement(int index) {
      for (Entry.Acknowledgement candidate : acknowledgements) {
        if (index >= candidate.firstIndex()
            && index < candidate.firstIndex() + candidate.eventCount()) {
          return candidate;
        }
      }
      return null;
    }

    boolean isAcknowledged() {
      return acknowledgements.stream().mapToInt(Entry.Acknowledgement::eventCount).sum()
          == Workload.EVENTS_PER_REQUEST;
    }

    /** A refusal speaks only for its own attempt, so every attempt must have been refused. */
    boolean isRefused() {
      return hasRefusal && !hasUnknownOutcome && acknowledgements.isEmpty();
    }
  }

  final Map<Long, RequestState> requests = new LinkedHashMap<>();
  private final Map<String, Entry.Request> latestRequestByProducer = new HashMap<>();
  private final Report report;

  RequestOutcomes(History history, Report report) {
    this.report = report;
    for (Entry entry : history.entries) {
      switch (entry) {
        case Entry.Request request -> addRequest(request);
        case Entry.Acknowledgement acknowledgement -> addAcknowledgement(acknowledgement);
        case Entry.Failure failure -> addFailure(failure);
        case Entry.Abandonment abandonment ->
            getRequest(abandonment.requestId()).isAbandoned = true;
        default -> {}
      }
    }
    checkOffsets();
  }

  private void addRequest(Entry.Request request) {
    requests.put(request.requestId(), new RequestState(request));
    latestRequestByProducer.put(request.producer(), request);
  }

  private void addAcknowledgement(Entry.Acknowledgement next) {
    RequestState state = getRequest(next.requestId());
    Entry.Acknowledgement first = state.findAcknowledgement(next.firstIndex());
    if (first == null) {
      state.acknowledgements.add(next);
      report.addCount("events acknowledged", next.eventCount());
      return;
    }
    report.addCount("requests acknowledged again", 1);
    if (first.firstOffset() != next.firstOffset()
        || first.arrivalMillis() != next.arrivalMillis()
        || first.eventCount() != next.eventCount()) {
      report.addViolation(Promise.STABLE_ACKNOWLEDGEMENT, next + " differs from " + first);
    }
  }

  private void addFailure(Entry.Failure failure) {
    RequestState state = getRequest(failure.requestId());
    // Until its producer begins another request, an attempt may be concurrent with the commit.
    if (failure.refusal()
        && state.isAcknowledged()
        && !state.request.equals(latestRequestByProducer.get(state.request.producer()))) {
      report.addViolation(Promise.STABLE_ACKNOWLEDGEMENT, failure + " refuses a stored request");
    }
    state.hasRefusal |= failure.refusal();
    state.hasUnknownOutcome |= !failure.refusal();
    report.addCount(
        (failure.refusal() ? "attempts refused: " : "attempts with unknown outcome: ")
            + failure.cause(),
        1);
  }

  private void checkOffsets() {
    List<Entry.Acknowledgement> sorted =
        requests.values().stream()
            .flatMap(state -> state.acknowledgements.stream())
            .filter(acknowledgement -> acknowledgement.firstOffset() != Entry.NO_OFFSET)
            .sorted(
                Comparator.comparingInt(Entry.Acknowledgement::partition)
                    .thenComparingLong(Entry.Acknowledgement::firstOffset))
            .toList();
    for (int index = 1; index < sorted.size(); index++) {
      Entry.Acknowledgement previous = sorted.get(index - 1);
      Entry.Acknowledgement next = sorted.get(index);
      if (previous.partition() == next.partition()
          && (next.firstOffset() < previous.firstOffset() + previous.eventCount()
              || next.arrivalMillis() < previous.arrivalMillis())) {
        report.addViolation(
            Promise.STABLE_ACKNOWLEDGEMENT, next + " overlaps or predates " + previous);
      }
    }
  }

  private RequestState getRequest(long requestId) {
    return Objects.requireNonNull(requests.get(requestId), "An outcome precedes its Request entry");
  }
}
