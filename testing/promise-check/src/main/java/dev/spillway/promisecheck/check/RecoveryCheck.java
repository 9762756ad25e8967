package dev.spillway.promisecheck.check;

import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Json;
import dev.spillway.promisecheck.history.View;
import dev.spillway.promisecheck.history.Workload;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks that every request completes, and that no client waits too long for progress. */
final class RecoveryCheck {
  /** Faults must leave the cluster a chance to serve at least this often. */
  private static final long MAX_STALL_MILLIS = 30_000;

  private static final long NOTED_STALL_MILLIS = 5_000;
  private static final String ALL_PRODUCERS = "all producers";
  private static final String ALL_SUBSCRIBERS = "all subscribers";

  private final History history;
  private final RequestOutcomes outcomes;
  private final Report report;
  private final Map<String, List<Long>> progressTimes = new TreeMap<>();

  /** By client of dead letters and time of its fetch: when the oldest fetched event was stored. */
  private final Map<String, NavigableMap<Long, Long>> deadLetterStoreTimes = new HashMap<>();

  RecoveryCheck(History history, RequestOutcomes outcomes, Report report) {
    this.history = history;
    this.outcomes = outcomes;
    this.report = report;
  }

  void run() {
    history
        .select(Entry.ClientError.class)
        .forEach(error -> report.addViolation(Promise.RECOVERY, error.toString()));
    progressTimes.put(ALL_PRODUCERS, new ArrayList<>());
    progressTimes.put(ALL_SUBSCRIBERS, new ArrayList<>());
    for (RequestOutcomes.RequestState state : outcomes.requests.values()) {
      if (!state.isAcknowledged() && !state.isAbandoned) {
        report.addViolation(Promise.RECOVERY, state.request + " was never acknowledged");
      }
      for (Entry.Acknowledgement acknowledgement : state.acknowledgements) {
        addProgress(ALL_PRODUCERS, acknowledgement.timeMillis());
        addProgress(state.request.producer(), acknowledgement.timeMillis());
      }
    }
    history.select(Entry.Fetch.class).forEach(this::addFetch);
    history
        .select(Entry.Window.class)
        .forEach(window -> addRead(window.reader(), window.view().getTopic(), window.timeMillis()));
    progressTimes.forEach(this::checkStalls);
    summarizeStatus();
  }

  private void addFetch(Entry.Fetch fetch) {
    if (fetch.topic().equals(View.DEAD_LETTERS)) {
      List<Entry.Row> rows =
          fetch.rows().stream().filter(row -> !Topics.isOfJoinsWorkload(row)).toList();
      if (rows.isEmpty()) {
        return;
      }
      NavigableMap<Long, Long> storeTimes =
          deadLetterStoreTimes.computeIfAbsent(
              formatClient(fetch.reader(), fetch.topic()), _ -> new TreeMap<>());
      rows.forEach(row -> storeTimes.merge(fetch.timeMillis(), findStoreTime(row), Math::min));
    }
    addRead(fetch.reader(), fetch.topic(), fetch.timeMillis());
  }

  /** Returns when the event of {@code deadLetter} was acknowledged or, failing that, first sent. */
  private long findStoreTime(Entry.Row deadLetter) {
    Workload.Event event =
        history.workload.findEvent(Json.parse(deadLetter.json()).path("payload").asText());
    RequestOutcomes.RequestState state =
        event == null ? null : outcomes.requests.get(event.requestId());
    if (event == null || state == null) {
      return history.start.timeMillis();
    }
    Entry.Acknowledgement acknowledgement = state.findAcknowledgement(event.index());
    return acknowledgement == null ? state.request.timeMillis() : acknowledgement.timeMillis();
  }

  /**
   * Returns since when {@code client} had work that was still pending at {@code timeMillis}. Only a
   * reader of dead letters is ever without work, because most requests have no bad event.
   */
  private long findPendingWorkTime(String client, long timeMillis) {
    NavigableMap<Long, Long> storeTimes = deadLetterStoreTimes.get(client);
    return storeTimes == null
        ? history.start.timeMillis()
        : storeTimes.tailMap(timeMillis).values().stream().reduce(timeMillis, Math::min);
  }

  private static String formatClient(String reader, String topic) {
    return reader + " on " + topic;
  }

  private void addRead(String reader, String topic, long timeMillis) {
    Entry.ReaderKind kind = history.readerKinds.get(reader);
    if (kind == Entry.ReaderKind.GROUP) {
      addProgress("the group", timeMillis);
    } else if (kind == Entry.ReaderKind.ASSIGNED || kind == Entry.ReaderKind.STREAM) {
      addProgress(formatClient(reader, topic), timeMillis);
      addProgress(ALL_SUBSCRIBERS, timeMillis);
    }
  }

  private void addProgress(String client, long timeMillis) {
    progressTimes.computeIfAbsent(client, _ -> new ArrayList<>()).add(timeMillis);
  }

  private void checkStalls(String client, List<Long> times) {
    boolean isClusterWide = client.equals(ALL_PRODUCERS) || client.equals(ALL_SUBSCRIBERS);
    long loadEndMillis = history.end.loadEndMillis();
    times.add(loadEndMillis);
    times.sort(null);
    long previousMillis = history.start.timeMillis();
    for (int index = 0; index < times.size() && previousMillis < loadEndMillis; index++) {
      long startMillis = Math.max(previousMillis, findPendingWorkTime(client, times.get(index)));
      long stallMillis = times.get(index) - startMillis;
      if (stallMillis > MAX_STALL_MILLIS) {
        report.addViolation(Promise.RECOVERY, describeStall(client, startMillis, stallMillis));
      } else if (isClusterWide && stallMillis > NOTED_STALL_MILLIS) {
        report.addNote(describeStall(client, startMillis, stallMillis));
      }
      report.addMaximum(
          "longest stall in ms of " + (isClusterWide ? client : "one client"), stallMillis);
      previousMillis = times.get(index);
    }
  }

  private static String describeStall(String client, long startMillis, long stallMillis) {
    return "no progress of "
        + client
        + " for "
        + stallMillis
        + " ms from "
        + Instant.ofEpochMilli(startMillis);
  }

  private void summarizeStatus() {
    int leaderId = -1;
    for (Entry.Status status : history.select(Entry.Status.class)) {
      report.addMaximum("peak worker count", status.workerCount());
      report.addCount(
          status.workerCount() > 0
              ? "status samples with workers"
              : "status samples without workers",
          1);
      if (status.leaderId() >= 0) {
        report.addCount(
            "leader changes seen", leaderId >= 0 && leaderId != status.leaderId() ? 1 : 0);
        leaderId = status.leaderId();
      }
    }
  }
}
