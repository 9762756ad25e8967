package dev.spillway.promisecheck.check;

import dev.spillway.promisecheck.history.Entry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks that every request completes, and that no client waits too long for progress. */
final class RecoveryCheck {
  /** Faults must leave the cluster a chance to serve at least this often. */
  private static final long MAX_STALL_MILLIS = 30_000;

  private static final long NOTED_STALL_MILLIS = 5_000;
  private static final String ALL_PRODUCERS = "all producers";
  private static final String ALL_SUBSCRIBERS = "all subscribers";

  private final History history;
  private final Ledger ledger;
  private final Report report;
  private final Map<String, List<Long>> progressTimes = new TreeMap<>();

  RecoveryCheck(History history, Ledger ledger, Report report) {
    this.history = history;
    this.ledger = ledger;
    this.report = report;
  }

  void run() {
    history
        .select(Entry.ClientError.class)
        .forEach(error -> report.addViolation(Promise.RECOVERY, error.toString()));
    progressTimes.put(ALL_PRODUCERS, new ArrayList<>());
    progressTimes.put(ALL_SUBSCRIBERS, new ArrayList<>());
    for (Ledger.RequestState state : ledger.requests.values()) {
      if (!state.isAcknowledged() && !state.isAbandoned) {
        report.addViolation(Promise.RECOVERY, state.request + " was never acknowledged");
      }
      for (Entry.Acknowledgement acknowledgement : state.acknowledgements) {
        addProgress(ALL_PRODUCERS, acknowledgement.timeMillis());
        addProgress(state.request.producer(), acknowledgement.timeMillis());
      }
    }
    history
        .select(Entry.Fetch.class)
        .forEach(fetch -> addRead(fetch.reader(), fetch.topic(), fetch.timeMillis()));
    history
        .select(Entry.Window.class)
        .forEach(window -> addRead(window.reader(), window.view().getTopic(), window.timeMillis()));
    progressTimes.forEach(this::checkStalls);
    summarizeStatus();
  }

  private void addRead(String reader, String topic, long timeMillis) {
    Entry.ReaderKind kind = history.readerKinds.get(reader);
    if (kind == Entry.ReaderKind.GROUP) {
      addProgress("the group", timeMillis);
    } else if (kind == Entry.ReaderKind.ASSIGNED || kind == Entry.ReaderKind.STREAM) {
      addProgress(reader + " on " + topic, timeMillis);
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
      long stallMillis = times.get(index) - previousMillis;
      if (stallMillis > MAX_STALL_MILLIS) {
        report.addViolation(Promise.RECOVERY, describeStall(client, previousMillis, stallMillis));
      } else if (isClusterWide && stallMillis > NOTED_STALL_MILLIS) {
        report.addNote(describeStall(client, previousMillis, stallMillis));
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
