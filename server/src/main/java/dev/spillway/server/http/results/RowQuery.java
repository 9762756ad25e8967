package dev.spillway.server.http.results;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.server.api.RowScope;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a window that a client asks for. Equal queries share one cached result.
 *
 * @param filters a row must have one of the values in each column, or an error and no value there,
 *     so that a filter hides no failure
 * @param scope null for a configured user. For a signed token, a row must also have one of these
 *     values in each column, and errors that can concern other keys are hidden
 * @param orderColumn null for the stored order
 * @param isTimeOrder whether {@code orderColumn} is a timestamp
 */
record RowQuery(
    Map<String, Set<ColumnValue>> filters,
    @Nullable Map<String, Set<ColumnValue>> scope,
    @Nullable String orderColumn,
    boolean isTimeOrder,
    boolean isDescending,
    int limit) {
  private static final int NO_LIMIT = Integer.MAX_VALUE;
  private static final int VALUE_OVERHEAD_BYTES = 128;

  static final RowQuery ALL = new RowQuery(Map.of(), null, null, false, false, NO_LIMIT);
  static final String ERROR_MEMBER = "_error";
  static final String OMITTED_COUNT_MEMBER = "_omitted_group_count";
  static final String FILTER_PREFIX = "key.";
  static final String JSON_FILTER_PREFIX = "key_json.";

  static RowQuery parse(Request request, ViewDefinition view) {
    RowScope rowScope = request.getUser().rowScope();
    Map<String, Set<ColumnValue>> scope = rowScope == null ? null : parseScope(rowScope, view);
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
    return new RowQuery(Map.copyOf(filters), scope, orderColumn, isTimeOrder, isDescending, limit);
  }

  private static Map<String, Set<ColumnValue>> parseScope(RowScope rowScope, ViewDefinition view) {
    Map<String, Set<ColumnValue>> valuesByColumn = new HashMap<>();
    rowScope
        .jsonValuesByColumn()
        .forEach(
            (column, texts) -> {
              if (view.outputs().stream().noneMatch(output -> output.name().equals(column))) {
                throw new ApiException(
                    403,
                    "forbidden",
                    "the token is limited by the column '%s', which view %s does not have"
                        .formatted(column, view.name()));
              }
              valuesByColumn.put(
                  column,
                  texts.stream()
                      .map(text -> ColumnValue.parseJson("keys." + column, text))
                      .collect(toUnmodifiableSet()));
            });
    return Map.copyOf(valuesByColumn);
  }

  /** Returns whether only a scan gives the number of matching rows. */
  boolean isSelective() {
    return !filters.isEmpty() || scope != null;
  }

  /** Returns whether an index finds the rows, in their final order. */
  boolean isKeyed() {
    return orderColumn == null && (!filters.isEmpty() || (scope != null && !scope.isEmpty()));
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
        .map(rank -> new RowQuery(filters, scope, rank.name(), false, false, limit))
        .orElse(this);
  }

  /** Returns the query for the rest of a window, after {@code selectedCount} of its rows. */
  RowQuery reduceLimit(int selectedCount) {
    return limit == NO_LIMIT
        ? this
        : new RowQuery(
            filters, scope, orderColumn, isTimeOrder, isDescending, limit - selectedCount);
  }

  long getMemoryBytes() {
    return Stream.concat(Stream.of(filters), Stream.ofNullable(scope))
        .flatMap(valuesByColumn -> valuesByColumn.values().stream())
        .flatMap(Set::stream)
        .map(ColumnValue::text)
        .mapToLong(
            text ->
                VALUE_OVERHEAD_BYTES + (text == null ? 0 : (long) Character.BYTES * text.length()))
        .sum();
  }

  /** Applies the filters and the limit, in the stored order. */
  RowSet selectRows(RowSet rows) {
    return RowSelector.copyMatches(rows, new RowSelector(this).findMatches(rows), limit);
  }

  /** Throws unless rows can be selected or sorted by {@code column}. */
  private static DataType getColumnType(ViewDefinition view, String column) {
    DataType type =
        view.outputs().stream()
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
    if (type.kind().isJsonText()) {
      throw ApiException.forInvalidRequest(
          "column '%s' is %s, so it cannot select or sort rows; select its member as a column of the view"
              .formatted(column, type));
    }
    return type;
  }
}
