package dev.spillway.promisecheck.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Violations by promise, and statistics that show what a history exercised. */
public final class Report {
  private static final int MAX_EXAMPLE_COUNT = 8;

  private final Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);
  private final Map<String, Long> statistics = new TreeMap<>();
  private final List<String> notes = new ArrayList<>();

  void addViolation(Promise promise, String description) {
    if (violationCounts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLE_COUNT) {
      examples.computeIfAbsent(promise, _ -> new ArrayList<>()).add(description);
    }
  }

  void addCount(String name, long count) {
    statistics.merge(name, count, Long::sum);
  }

  void addMaximum(String name, long value) {
    statistics.merge(name, value, Math::max);
  }

  void addNote(String note) {
    notes.add(note);
  }

  public Set<Promise> getViolatedPromises() {
    return violationCounts.keySet();
  }

  public String format() {
    var text = new StringBuilder();
    notes.forEach(note -> text.append(note).append('\n'));
    statistics.forEach((name, value) -> text.append("%,13d  %s\n".formatted(value, name)));
    for (Promise promise : Promise.values()) {
      Long count = violationCounts.get(promise);
      text.append(promise).append(count == null ? ": kept\n" : ": " + count + " VIOLATIONS\n");
      examples
          .getOrDefault(promise, List.of())
          .forEach(example -> text.append("    ").append(example).append('\n'));
    }
    return text.toString();
  }
}
