package dev.spillway.sql.diagnostic;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Collects the errors of a script, so that its author sees all of them at once. It omits an error
 * that only follows from another: the use of a name whose own definition has failed.
 */
public final class ScriptErrors {
  public static final int MAX_ERROR_COUNT = 100;

  private final Map<String, SqlException> errorsByMessage = new LinkedHashMap<>();
  private final Set<String> failedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /** Returns whether {@code step} has run without an error. */
  public boolean tryRun(Runnable step) {
    return tryGet(
            () -> {
              step.run();
              return true;
            })
        .isPresent();
  }

  /** Returns the result of {@code step}, or nothing after an error. */
  public <T> Optional<T> tryGet(Supplier<T> step) {
    try {
      return isFull() ? Optional.empty() : Optional.of(step.get());
    } catch (SqlException e) {
      add(e);
      return Optional.empty();
    }
  }

  /**
   * As {@link #tryRun}, for a step that defines the table, view, function or column {@code name}.
   */
  public void tryDefine(String name, Runnable step) {
    if (!tryRun(step)) {
      addFailedName(name);
    }
  }

  public void addFailedName(String name) {
    failedNames.add(name);
  }

  public void add(SqlException failure) {
    for (SqlException error : failure.getErrors()) {
      if (errorsByMessage.size() < MAX_ERROR_COUNT
          && error.findUnknownName().filter(failedNames::contains).isEmpty()) {
        errorsByMessage.putIfAbsent(error.getMessage(), error);
      }
    }
  }

  public boolean isEmpty() {
    return errorsByMessage.isEmpty();
  }

  /** Returns whether the search for further errors must end. */
  public boolean isFull() {
    return errorsByMessage.size() == MAX_ERROR_COUNT
        || (!isEmpty() && PlanningBudget.isExhausted());
  }

  /** Returns the errors so far, in the order of their positions, and forgets them. */
  public List<SqlException> removeErrors() {
    List<SqlException> errors =
        errorsByMessage.values().stream()
            .sorted(
                Comparator.comparingInt(SqlException::getLine)
                    .thenComparingInt(SqlException::getColumn))
            .toList();
    errorsByMessage.clear();
    return errors;
  }

  public void throwIfAny() {
    if (!isEmpty()) {
      throw SqlException.combine(removeErrors());
    }
  }
}
