package dev.spillway.engine.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * A join with a keyed table: a call of {@link ScalarFunction#LOOKUP}. The joined columns are
 * members of its result, and an inner join is a filter on it. Only ITEM and IS_NULL take that
 * result, because before the aggregate it is not JSON; see {@link Projection}.
 *
 * @param epochUnit the unit of the times that are numbers in the table's collections
 * @param keys the values of the table's primary key, with the types of its columns
 */
public record Lookup(int tableId, String tableName, EpochUnit epochUnit, List<Expression> keys) {
  private static final long SECOND_MILLIS = 1000;

  /**
   * Returns the time before which a window sees the changes of a table: one second before the
   * second of its last millisecond. Those changes have usually been applied when the window closes.
   */
  public static long getVersionMillis(long windowEndMillis) {
    return getRecordVersionMillis(windowEndMillis - 1);
  }

  /**
   * Returns the time before which a record of {@code arrivalMillis} sees the changes of a table.
   */
  public static long getRecordVersionMillis(long arrivalMillis) {
    return floorToVersion(arrivalMillis) - SECOND_MILLIS;
  }

  /** Returns the latest version that has no change from {@code timeMillis} on. */
  public static long floorToVersion(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis, SECOND_MILLIS);
  }

  /** Returns whether {@code expression} is a top-level column of a lookup. */
  public static boolean isColumn(Expression expression) {
    return expression instanceof Expression.Call call
        && call.function() == ScalarFunction.ITEM
        && isLookup(call.arguments().getFirst());
  }

  public static boolean isLookup(Expression expression) {
    return expression instanceof Expression.Call call && call.function() == ScalarFunction.LOOKUP;
  }

  public static boolean occursIn(Expression root) {
    return root.containsMatch(Lookup::isLookup);
  }

  /** {@code call} must satisfy {@link #isLookup}. */
  public static Lookup fromCall(Expression call) {
    List<Expression> arguments = call.arguments();
    return new Lookup(
        ((Long) Objects.requireNonNull(((Expression.Literal) arguments.get(0)).value())).intValue(),
        String.valueOf(((Expression.Literal) arguments.get(1)).value()),
        EpochUnit.valueOf(String.valueOf(((Expression.Literal) arguments.get(2)).value())),
        arguments.subList(3, arguments.size()));
  }

  public Expression toCall(DataType rowType) {
    List<Expression> arguments = new ArrayList<>(keys);
    arguments.addFirst(new Expression.Literal(DataType.STRING, epochUnit.name()));
    arguments.addFirst(new Expression.Literal(DataType.STRING, tableName));
    arguments.addFirst(new Expression.Literal(DataType.BIGINT, (long) tableId));
    return new Expression.Call(rowType, ScalarFunction.LOOKUP, arguments);
  }

  /** Returns the distinct lookups in {@code roots}, each after those that its keys depend on. */
  public static List<Lookup> collect(List<Expression> roots) {
    Set<Lookup> lookups = new LinkedHashSet<>();
    roots.forEach(root -> addLookups(root, lookups));
    return List.copyOf(lookups);
  }

  private static void addLookups(Expression expression, Set<Lookup> lookups) {
    expression.arguments().forEach(argument -> addLookups(argument, lookups));
    if (isLookup(expression)) {
      lookups.add(fromCall(expression));
    }
  }

  /** Returns at least the names of the joined columns that {@code roots} read. */
  public static Set<String> collectColumnNames(List<Expression> roots) {
    Set<String> names = new HashSet<>();
    for (Expression root : roots) {
      if (root instanceof Expression.Call call
          && call.function() == ScalarFunction.ITEM
          && call.arguments().getLast() instanceof Expression.Literal literal
          && literal.value() instanceof String name) {
        names.add(name);
      }
      names.addAll(collectColumnNames(root.arguments()));
    }
    return names;
  }

  /** Returns the terms of {@code condition} that are evaluated before any lookup. */
  public static Expression getLeadingCondition(Expression condition) {
    if (!occursIn(condition)) {
      return condition;
    }
    List<Expression> terms =
        condition instanceof Expression.Call call && call.function() == ScalarFunction.AND
            ? call.arguments().stream().takeWhile(term -> !occursIn(term)).toList()
            : List.of();
    return switch (terms.size()) {
      case 0 -> Expression.Literal.TRUE;
      case 1 -> terms.getFirst();
      default -> new Expression.Call(DataType.BOOLEAN, ScalarFunction.AND, terms);
    };
  }
}
