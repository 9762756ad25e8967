package dev.spillway.promisecheck.check;

import dev.spillway.promisecheck.history.Entry;
import java.util.List;

/**
 * Checks a history in stages, each of which relies on the one before: all readers saw the same
 * topics; those place each event as it was acknowledged; every other result follows from that.
 */
public final class Checker {
  private Checker() {}

  public static Report checkHistory(List<Entry> entries) {
    var history = new History(entries);
    var report = new Report();
    var topics = new Topics(history, report);
    new ConsumerCheck(history, topics, report).run();
    var outcomes = new RequestOutcomes(history, report);
    ExpectedResults expected = new EventCheck(history, topics, outcomes, report).run();
    new ResultCheck(history, topics, expected, report).run();
    new RecoveryCheck(history, outcomes, report).run();
    new LatenessCheck(history, report).run();
    return report;
  }
}
