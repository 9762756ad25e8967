package dev.spillway.server.http.results;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Request;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a window that a client asks for. Equal queries share one cached result.
 *
 * @param filters a row must have one of the values in each column, or an error and no value there,
 *     so that a filter hides no failure
 * @param orderColumn null for the stored order
 * @param isTimeOrder whether {@code orderColumn} is a timestamp
 */
record RowQuery(
    Map<String, Set<ColumnValue>> filters,
    @Nullable String orderColumn,
    boolean isTimeOrder,
    boolean isDescending,
    int limit) {
  private static final int NO_LIMIT = Integer.MAX_VALUE;
  private static final String ERROR_MEMBER = "_error";
  private static final int VALUE_OVERHEAD_BYTES = 128;

  static final RowQuery ALL = new RowQuery(Map.of(), null, false, false, NO_LIMIT);
  static final String FILTER_PREFIX = "key.";
  static final String JSON_FILTER_PREFIX = "key_json.";

  static RowQuery parse(Request request, ViewDefinition view) {
    Map<String, Set<ColumnValue>> filters = new HashMap<>();
    request
        .getQuery()
        .forEach(
            (parameter, texts) -> {
              boolean isJson = parameter.startsWith(JSON_FILTER_PREFIX);
              if (isJson || parameter.startsWith(FILTER_PREFIX)) {
                String column = parameter.substring(parameter.indexOf('.') + 1);
                DataType type = getColumnType(view, column);
                Set<ColumnValue> values = filters.computeIfAbsent(column, _ -> new HashSet<>());
                for (String text : texts) {
                  values.addAll(
                      isJson
                          ? List.of(ColumnValue.parseJson(parameter, text))
                          : ColumnValue.parse(column, type, text));
                }
              }
            });
    String orderBy = request.findParameter("order_by").orElse(null);
    boolean isDescending = orderBy != null && orderBy.startsWith("-");
    String orderColumn = orderBy != null && isDescending ? orderBy.substring(1) : orderBy;
    boolean isTimeOrder =
        orderColumn != null && getColumnType(view, orderColumn).kind() == TypeKind.TIMESTAMP;
    int limit = request.findIntParameter("limit", 0, Integer.MAX_VALUE).orElse(NO_LIMIT);
    return new RowQuery(Map.copyOf(filters), orderColumn, isTimeOrder, isDescending, limit);
  }

  /**
   * Returns a query whose limit selects the first ranks of an overall top-k in any stored order.
   */
  RowQuery withRankOrder(ViewDefinition view) {
    if (orderColumn != null || limit == NO_LIMIT || view.getDistribution() != Distribution.TOP_K) {
      return this;
    }
    return view.outputs().stream()
        .filter(output -> output.expression() == Expression.Variable.ROW_NUMBER)
        .findFirst()
        .map(rank -> new RowQuery(filters, rank.name(), false, false, limit))
        .orElse(this);
  }

  /** Returns the query for the rest of a window, after {@code selectedCount} of its rows. */
  RowQuery reduceLimit(int selectedCount) {
    return limit == NO_LIMIT
        ? this
        : new RowQuery(filters, orderColumn, isTimeOrder, isDescending, limit - selectedCount);
  }

  long getMemoryBytes() {
    return filters.values().stream()
        .flatMap(Set::stream)
        .map(ColumnValue::text)
        .mapToLong(
            text ->
                VALUE_OVERHEAD_BYTES + (text == null ? 0 : (long) Character.BYTES * text.length()))
        .sum();
  }

  /** Applies the filters and the limit, in the stored order. A large row is never copied. */
  RowSet selectRows(RowSet rows) {
    BitSet matches = findMatches(rows);
    if (rows.isLargeRow() && !matches.isEmpty() && limit > 0) {
      return rows;
    }
    return RowSet.copyOf(
        matches.stream().limit(limit).mapToObj(rows::getRow).toList(),
        matches.cardinality(),
        rows.getRowCount());
  }

  BitSet findMatches(RowSet rows) {
    BitSet matches = new BitSet();
    matches.set(0, rows.getRowCount());
    filters.forEach(
        (column, values) -> {
          BitSet columnMatches = new BitSet();
          values.forEach(value -> rows.findRows(column, value).forEach(columnMatches::set));
          rows.findRows(column, ColumnValue.NULL)
              .filter(row -> !rows.readKey(row, ERROR_MEMBER).equals(ColumnValue.NULL))
              .forEach(columnMatches::set);
          matches.and(columnMatches);
        });
    return matches;
  }

  private static DataType getColumnType(ViewDefinition view, String column) {
    return view.outputs().stream()
        .filter(output -> output.name().equals(column))
        .map(output -> output.expression().type())
        .findFirst()
        .orElseThrow(
            () ->
                ApiException.forInvalidRequest(
                    "view %s has no column '%s'; its columns are %s"
                        .formatted(
                            view.name(),
                            column,
                            view.outputs().stream().map(output -> output.name()).toList())));
  }
}
