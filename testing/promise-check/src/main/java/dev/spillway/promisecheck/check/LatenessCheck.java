package dev.spillway.promisecheck.check;

import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Json;
import dev.spillway.promisecheck.history.View;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks the time from each window's end until a subscriber has it. A subscriber that progresses
 * steadily can still be far behind, which {@link RecoveryCheck} does not see.
 */
final class LatenessCheck {
  private static final long MAX_LATENESS_MILLIS = 30_000;

  private final History history;
  private final Report report;

  /** By arrival time: the least time by which an acknowledgement's receipt followed it. */
  private final NavigableMap<Long, Long> ackOffsetsByArrival = new TreeMap<>();

  private final Map<Delivery, Long> receiptMillisByDelivery = new LinkedHashMap<>();

  private record Delivery(String reader, View view, long stepStart) {}

  LatenessCheck(History history, Report report) {
    this.history = history;
    this.report = report;
  }

  void run() {
    for (Entry.Acknowledgement ack : history.select(Entry.Acknowledgement.class)) {
      if (ack.firstOffset() != Entry.NO_OFFSET) {
        ackOffsetsByArrival.merge(
            ack.arrivalMillis(), ack.timeMillis() - ack.arrivalMillis(), Math::min);
      }
    }
    for (Entry.Fetch fetch : history.select(Entry.Fetch.class)) {
      for (View view : View.values()) {
        if (view.getTopic().equals(fetch.topic())) {
          fetch
              .rows()
              .forEach(
                  row -> addReceipt(fetch.reader(), view, row.timestamp(), fetch.timeMillis()));
        }
      }
    }
    for (Entry.Window window : history.select(Entry.Window.class)) {
      long stepStart = window.view().readStepStart(Json.parse(window.json()));
      addReceipt(window.reader(), window.view(), stepStart, window.timeMillis());
    }
    receiptMillisByDelivery.forEach(this::checkDelivery);
  }

  private void addReceipt(String reader, View view, long windowMillis, long receiptMillis) {
    Entry.ReaderKind kind = history.readerKinds.get(reader);
    if (kind == Entry.ReaderKind.ASSIGNED || kind == Entry.ReaderKind.STREAM) {
      receiptMillisByDelivery.merge(
          new Delivery(reader, view, view.getStepStart(windowMillis)), receiptMillis, Math::max);
    }
  }

  /**
   * The cluster's clock may be far off, so the last step's own acknowledgements convert its end.
   */
  private void checkDelivery(Delivery delivery, long receiptMillis) {
    long end = delivery.stepStart() + delivery.view().getStepMillis();
    Collection<Long> offsets = ackOffsetsByArrival.subMap(delivery.stepStart(), end).values();
    if (offsets.isEmpty()) {
      return;
    }
    long endMillis = end + Collections.min(offsets);
    long latenessMillis = receiptMillis - endMillis;
    report.addMaximum("longest lateness in ms of a window", latenessMillis);
    if (latenessMillis > MAX_LATENESS_MILLIS) {
      report.addViolation(
          Promise.WINDOW_LATENESS,
          "%s got the window of %s that ended at %s after %d ms"
              .formatted(
                  delivery.reader(),
                  delivery.view().getTopic(),
                  Instant.ofEpochMilli(endMillis),
                  latenessMillis));
    }
  }
}
