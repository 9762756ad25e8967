package dev.spillway.testkit.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts the violations of a run and keeps the first few of each kind. Thread-safe. */
public final class Violations {
  private static final int EXAMPLES_PER_KIND = 5;

  /** What was violated. */
  public enum Kind {
    MISSING_ROW,
    DUPLICATE_ROW,
    WRONG_ROW,
    UNEXPECTED_ROW,
    MALFORMED_ROW,
    WINDOW_ORDER,
    OFFSET_ORDER,
    KEY_CHANGED_PARTITION,
    RECEIPT,
    DEAD_LETTER,
    UNACKNOWLEDGED_EVENTS,
    SUBSCRIBER_FAILURE
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final List<String> examples = new ArrayList<>();

  public synchronized void add(Kind kind, String description) {
    if (counts.merge(kind, 1L, Long::sum) <= EXAMPLES_PER_KIND) {
      examples.add(kind + ": " + description);
    }
  }

  public synchronized Map<Kind, Long> getCounts() {
    return new EnumMap<>(counts);
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
