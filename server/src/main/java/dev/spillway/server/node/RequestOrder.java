package dev.spillway.server.node;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.SequencerState;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps an administrative request that was delayed, and whose client may have given up, from
 * overriding a later one. It may change a subject only if no other request has named that subject
 * since the earliest time at which it can have been sent. Once its command is proposed, a version
 * in the command does the same. All times are this node's monotonic ones. Main loop only.
 */
final class RequestOrder {
  static final long OBSERVATION_INTERVAL_MILLIS = 100;

  /** Requests within this time of each other are concurrent, and may apply in any order. */
  private static final long MAX_DELAY_MILLIS = 1_000;

  /** Far above the timeout of an idle connection. */
  private static final long HISTORY_MILLIS = 600_000;

  /** Each script stores its subjects under this key, because a restatement changes no catalog. */
  private static final String SUBJECTS_KEY = "last-script/subjects";

  private static final String SUBJECT_SEPARATOR = "\0";

  private final LongSupplier monotonicMillis;

  /** When this node applied the last request that named a subject. */
  private final Map<String, Long> changeMillisBySubject = new HashMap<>();

  /** Any subject may have been named until this time. */
  private long unknownUntilMillis = Long.MIN_VALUE;

  private long catalogVersion;
  private Map<String, Long> revisionsBySubject = Map.of();
  private long observationMillis;
  private long stallStartMillis;
  private long stallEndMillis = Long.MIN_VALUE;

  RequestOrder(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
    observationMillis = monotonicMillis.getAsLong();
  }

  /** Call it after each entry, and at each observation interval. */
  void observeState(SequencerState state) {
    long nowMillis = observeClock();
    if (state.getCatalogVersion() == catalogVersion + 1) {
      String subjects = state.getValues().getByPrefix(SUBJECTS_KEY).getOrDefault(SUBJECTS_KEY, "");
      recordChanges(List.of(subjects.split(SUBJECT_SEPARATOR, -1)), nowMillis);
    } else if (state.getCatalogVersion() != catalogVersion) {
      // A snapshot has replaced several scripts.
      unknownUntilMillis = nowMillis;
    }
    catalogVersion = state.getCatalogVersion();
    Map<String, Long> revisions = state.getRevisions();
    if (!revisions.equals(revisionsBySubject)) {
      recordChanges(listDifferentKeys(revisionsBySubject, revisions), nowMillis);
      revisionsBySubject = revisions;
    }
  }

  private long observeClock() {
    long nowMillis = monotonicMillis.getAsLong();
    if (nowMillis - observationMillis > MAX_DELAY_MILLIS) {
      stallStartMillis = isJustAfterStall(observationMillis) ? stallStartMillis : observationMillis;
      stallEndMillis = nowMillis;
    }
    observationMillis = nowMillis;
    return nowMillis;
  }

  private boolean isJustAfterStall(long timeMillis) {
    return timeMillis <= stallEndMillis + MAX_DELAY_MILLIS;
  }

  private void recordChanges(Collection<String> subjects, long nowMillis) {
    long oldestMillis = nowMillis - HISTORY_MILLIS;
    if (changeMillisBySubject.values().removeIf(millis -> millis < oldestMillis)) {
      unknownUntilMillis = Math.max(unknownUntilMillis, oldestMillis);
    }
    subjects.forEach(subject -> changeMillisBySubject.put(subject, nowMillis));
  }

  /**
   * Returns the earliest time at which a request that starts now can have been sent, if its
   * connection shows {@code sentAfterMillis}. Just after a stall of the process, the connection may
   * have waited to be accepted since the stall began.
   */
  long getEarliestSendMillis(long sentAfterMillis) {
    long nowMillis = observeClock();
    return Math.min(sentAfterMillis, isJustAfterStall(nowMillis) ? stallStartMillis : nowMillis);
  }

  /** Returns an immutable test for the subjects that a request must not change any more. */
  Predicate<String> findConflicts(long earliestSendMillis) {
    if (monotonicMillis.getAsLong() - earliestSendMillis <= MAX_DELAY_MILLIS) {
      return _ -> false;
    }
    if (earliestSendMillis < unknownUntilMillis) {
      return _ -> true;
    }
    Set<String> subjects =
        changeMillisBySubject.entrySet().stream()
            .filter(change -> change.getValue() > earliestSendMillis)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    return subjects::contains;
  }

  /** Throws {@link UnavailableException} if one of {@code subjects} meets {@code isConflict}. */
  static void checkSubjects(Collection<String> subjects, Predicate<String> isConflict) {
    for (String subject : subjects) {
      if (isConflict.test(subject)) {
        throw createConflict(subject);
      }
    }
  }

  /** Returns the entry of the key-value store that commits with a script. */
  static Map<String, String> encodeSubjects(Set<String> changed, Set<String> stated) {
    Set<String> subjects = new TreeSet<>(changed);
    subjects.addAll(stated);
    return Map.of(SUBJECTS_KEY, String.join(SUBJECT_SEPARATOR, subjects));
  }

  /** Returns the definitions that differ, named as in {@code SqlFiles.listTargets}. */
  static Set<String> listChangedSubjects(Catalog base, Catalog edited) {
    return listDifferentKeys(indexDefinitions(base), indexDefinitions(edited));
  }

  private static Map<String, Object> indexDefinitions(Catalog catalog) {
    Map<String, Object> definitions = new HashMap<>();
    for (TableDefinition table : catalog.tables()) {
      definitions.put("TABLE " + table.name(), table);
    }
    for (ViewDefinition view : catalog.views()) {
      definitions.put("VIEW " + view.name(), view);
    }
    for (FunctionDefinition function : catalog.functions()) {
      definitions.put("FUNCTION " + function.name().toLowerCase(Locale.ROOT), function);
    }
    return definitions;
  }

  private static Set<String> listDifferentKeys(Map<String, ?> first, Map<String, ?> second) {
    return Stream.concat(first.keySet().stream(), second.keySet().stream())
        .distinct()
        .filter(key -> !Objects.equals(first.get(key), second.get(key)))
        .collect(Collectors.toSet());
  }

  static UnavailableException createConflict(String subject) {
    return new UnavailableException(
        "the request was not applied: it may have been delayed, and another request changed "
            + subject
            + " meanwhile; repeat it if it should apply after that one");
  }
}
