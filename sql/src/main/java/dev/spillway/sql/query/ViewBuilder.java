package dev.spillway.sql.query;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.Unnest;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.ViewShape;
import dev.spillway.engine.plan.Window;
import dev.spillway.sql.diagnostic.SizeLimit;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.EvaluationLimit;
import dev.spillway.sql.expression.ExpressionBinder;
import dev.spillway.sql.function.Expressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * The operators of one view, added from the innermost query outward. A query without joins is a
 * chain, and projections are inlined, so a filter's position follows from the operators so far.
 */
final class ViewBuilder {
  static final String LATE_UDF_REASON =
      "a user-defined function cannot run after the aggregate; call it in WHERE, in GROUP BY or in the argument of an aggregate";

  /** The table that it reads, or that its first inner view does. */
  private final TableDefinition table;

  private final PlanRules rules;

  /** Null unless it reads the rows of other aggregations. */
  private final @Nullable InnerViews inputs;

  private final List<Expression> recordFilters = new ArrayList<>();
  private final List<Expression> groupFilters = new ArrayList<>();
  private final List<Expression> rankFilters = new ArrayList<>();

  /** Selects the groups that an updating view publishes in a step. */
  private Expression updateFilter = Expression.Literal.TRUE;

  private @Nullable Unnest unnest;
  private @Nullable Window window;
  private @Nullable SqlNode windowSource;
  private @Nullable Grouping aggregation;
  private @Nullable Ranking ranking;
  private Optional<String> upstreamName = Optional.empty();

  ViewBuilder(TableDefinition table, PlanRules rules) {
    this.table = table;
    this.rules = rules;
    inputs = null;
  }

  private ViewBuilder(InnerViews inputs) {
    this.inputs = inputs;
    table = inputs.getFirst().table;
    rules = inputs.getFirst().rules;
    recordFilters.add(inputs.getErrorCheck());
  }

  static ViewBuilder forLongerWindows(InnerViews inputs) {
    return new ViewBuilder(inputs);
  }

  static ViewBuilder forSameWindows(InnerViews inputs) {
    ViewBuilder view = new ViewBuilder(inputs);
    view.window = inputs.getFirst().getWindow().toInherited();
    return view;
  }

  static ViewBuilder forJoin(InnerViews inputs, JoinedGroups groups) {
    ViewBuilder view = forSameWindows(inputs);
    view.aggregation = groups;
    return view;
  }

  /** Counts its own aggregation, also before that is added. */
  int countAggregations() {
    return 1 + (inputs == null ? 0 : inputs.countAggregations());
  }

  /** Returns the group expressions that identify a row in its window. It must aggregate. */
  List<Expression> listRowKeys() {
    List<Expression> keys = Objects.requireNonNull(aggregation).getKeys();
    IntFunction<Expression> getKey =
        index -> new Expression.GroupKeyReference(keys.get(index).type(), index);
    if (ranking != null && ranking.selectsOneRow(Expressions.conjoin(rankFilters))) {
      return ranking.partitionKeys().stream().map(getKey::apply).toList();
    }
    return aggregation instanceof JoinedGroups joined
        ? joined.listRowKeys()
        : IntStream.range(0, keys.size()).mapToObj(getKey).toList();
  }

  /** See {@link JoinedGroups#findNullMarker}. */
  Optional<Expression> findNullMarker() {
    return aggregation instanceof JoinedGroups joined
        ? joined.findNullMarker().filter(marker -> listRowKeys().contains(marker))
        : Optional.empty();
  }

  /** Returns whether a condition on its rows would protect the key of a join of aggregations. */
  boolean needsJoinGuards() {
    return ranking == null && aggregation instanceof JoinedGroups joined && joined.needsGuards();
  }

  PlanRules getRules() {
    return rules;
  }

  boolean readsInnerViews() {
    return inputs != null;
  }

  TableDefinition getTable() {
    return table;
  }

  boolean hasEventTimeWindow() {
    return inputs != null
        ? inputs.getFirst().hasEventTimeWindow()
        : window != null && window.isByEventTime();
  }

  boolean hasAggregation() {
    return aggregation != null;
  }

  /** Notes that the aggregations so far are also those of the view {@code name}. */
  void setUpstreamName(String name) {
    if (inputs != null) {
      inputs.setUpstreamName(name);
    } else if (aggregation != null && upstreamName.isEmpty()) {
      upstreamName = Optional.of(name);
    }
  }

  /** Notes that a view with the aggregation so far publishes {@code fields}. */
  void retainFields(List<NamedExpression> fields) {
    if (aggregation instanceof RowDeduplication deduplication) {
      deduplication.retainValues(fields);
    }
  }

  void addFilter(Expression condition) {
    if (ranking != null) {
      rankFilters.add(condition);
    } else if (aggregation != null) {
      groupFilters.add(condition);
      if (aggregation instanceof JoinedGroups joined) {
        joined.copyConditionToSides(condition);
      }
    } else {
      recordFilters.add(condition);
    }
  }

  /** The filters so far apply to the records, and later ones to their elements. */
  void addUnnest(SqlNode source, Expression collection, boolean isOuter) {
    if (unnest != null || aggregation != null) {
      throw new SqlException(source, "a view supports one UNNEST, before its aggregation");
    }
    unnest = new Unnest(Expressions.conjoin(recordFilters), collection, isOuter);
    recordFilters.clear();
  }

  void addWindow(SqlNode source, Window added) {
    if (window != null) {
      throw new SqlException(source, "a view supports one window");
    }
    if (inputs != null) {
      inputs.checkLongerWindow(source, added);
    }
    window = added;
    windowSource = source;
  }

  Aggregation addAggregation(
      SqlNode source,
      ExpressionBinder recordBinder,
      List<Expression> groupExpressions,
      boolean isMaterialized) {
    checkWindow(source, "GROUP BY", groupExpressions, isMaterialized);
    Aggregation added =
        new Aggregation(recordBinder, table, getWindow(), groupExpressions, unnest != null);
    aggregation = added;
    if (getWindow().isUnbounded()) {
      updateFilter = UpdatingViews.isInLastStep(added.addLastArrivalTime());
    }
    return added;
  }

  /** Binds an OVER on the records. It takes effect with {@link #addDeduplication}. */
  RowDeduplication bindDeduplication(SqlCall over, ExpressionBinder recordBinder) {
    if (inputs != null) {
      throw new SqlException(over, "OVER ranks groups, so its input needs a GROUP BY");
    }
    return RowDeduplication.bindOver(over, recordBinder, table, unnest != null);
  }

  void addDeduplication(RowDeduplication added, boolean isMaterialized) {
    checkWindow(added.getSource(), added.getClause(), added.getPartitionValues(), isMaterialized);
    aggregation = added;
    if (getWindow().isUnbounded()) {
      updateFilter = UpdatingViews.isInLastStep(added.addChangeTime());
    }
  }

  /** Without a window so far, the view becomes an updating one, if it {@code isMaterialized}. */
  private void checkWindow(
      SqlNode source, String clause, List<Expression> expressions, boolean isMaterialized) {
    if (window != null) {
      WindowBinder.checkBounds(source, clause, window, expressions);
    } else if (isMaterialized) {
      addWindow(source, UpdatingViews.WINDOW);
    } else {
      throw new SqlException(
          source,
          "%s needs a window: select FROM %s, or write CREATE MATERIALIZED VIEW to keep every key and publish its updates"
              .formatted(
                  clause.equals("GROUP BY") ? "an aggregation" : "a deduplication",
                  WindowBinder.SYNTAX));
    }
  }

  /** Throws if the query so far is an updating view, which {@code operation} would follow. */
  void checkNotUpdating(SqlNode source, String operation) {
    if (window != null && window.isUnbounded()) {
      throw UpdatingViews.createUnsupportedError(source, operation);
    }
  }

  void addRanking(SqlCall over, ExpressionBinder groupBinder) {
    checkNotUpdating(over, "a top-k");
    Ranking added =
        Ranking.bind(over, groupBinder, getWindow(), Objects.requireNonNull(aggregation).getKeys());
    if (ranking != null && !(rankFilters.isEmpty() && ranking.hasSameOrder(added))) {
      throw new SqlException(over, "a view supports one ROW_NUMBER, RANK or DENSE_RANK");
    }
    ranking = added;
  }

  /** Without an aggregation, the result is a {@link ViewShape.RowStream}. */
  ViewDefinition build(
      SqlNode source, int id, String name, String sql, List<NamedExpression> outputs) {
    if (aggregation == null && inputs != null) {
      throw new SqlException(source, "a window over an aggregation needs a GROUP BY");
    }
    List<Expression> keys =
        aggregation == null ? RowStreams.listKeys(outputs) : aggregation.getKeys();
    List<Aggregate> boundAggregates = aggregation == null ? List.of() : aggregation.getAggregates();
    List<Expression> roots = new ArrayList<>(recordFilters);
    roots.addAll(keys);
    boundAggregates.forEach(entry -> Collections.addAll(roots, entry.argument(), entry.filter()));
    // The rewriting below copies each shared subexpression, so the size is also checked before it.
    SizeLimit.check(source, roots);
    List<Aggregate> aggregates =
        boundAggregates.stream()
            .map(aggregate -> aggregate.mapExpressions(this::toRecordExpression))
            .toList();
    List<Expression> conditions = Expressions.getConjuncts(Expressions.conjoin(recordFilters));
    int movedCount = unnest == null ? 0 : UnnestBinder.countMovedConditions(conditions);
    ViewDefinition view =
        new ViewDefinition(
            id,
            name,
            sql,
            table.id(),
            aggregation == null ? RowStreams.selectWindow(source, window) : getWindow(),
            Optional.ofNullable(unnest).map(added -> finishUnnest(added, conditions)),
            toRecordExpression(Guards.conjoin(conditions.subList(movedCount, conditions.size()))),
            keys.stream().map(this::toRecordExpression).toList(),
            aggregates,
            Expressions.conjoin(List.of(updateFilter, Guards.conjoin(groupFilters))),
            Optional.ofNullable(ranking).map(this::finishRanking),
            aggregation == null ? RowStreams.listOutputs(outputs) : outputs,
            aggregation == null
                ? new ViewShape.RowStream()
                : new ViewShape.Aggregation(upstreamName));
    if (aggregation instanceof RowDeduplication deduplication) {
      view = deduplication.finishView(view);
    }
    SizeLimit.checkDefinition(source, Expressions.listRoots(view));
    boolean hasFinalRows = aggregation instanceof RowDeduplication kept && kept.keepsFirstArrival();
    if (view.window().isUnbounded() && !hasFinalRows) {
      UpdatingViews.checkView(source, view, groupFilters);
    }
    refuseUdfAfterAggregate(source, view);
    refuseArrivalTimeAfterAggregate(source, view);
    EvaluationLimit.check(source, view);
    view = attachInputs(source, JoinedColumns.narrowLookups(view));
    return view.window().hasRunningState() || view.window().isByEventTime()
        ? AggregateOrder.sortAggregates(
            view.isDerived() ? view.createInputPlan().table() : table, view)
        : view;
  }

  private ViewDefinition attachInputs(SqlNode source, ViewDefinition view) {
    if (inputs == null) {
      return view;
    }
    if (aggregation instanceof JoinedGroups joined) {
      ViewDefinition narrowed = UnusedAggregates.removeFrom(view, List.of());
      return inputs.attachTo(source, narrowed, joined.findFanOut(narrowed));
    }
    return inputs.attachTo(source, view, Optional.empty());
  }

  private TopK finishRanking(Ranking added) {
    TopK topK = added.toTopK(Expressions.conjoin(rankFilters));
    List<Expression> filters = List.of(topK.filter());
    return rules.needsLookupGuard(filters) ? topK.withFilter(Guards.conjoin(filters)) : topK;
  }

  /** {@code conditions} are those that follow the UNNEST in the query. */
  private Unnest finishUnnest(Unnest added, List<Expression> conditions) {
    return new Unnest(
        toRecordExpression(UnnestBinder.createRecordFilter(added, conditions, rules)),
        toRecordExpression(added.collection()),
        added.isOuter());
  }

  /** These expressions run inside a node, which a function that hangs or exits would stop. */
  private static void refuseUdfAfterAggregate(SqlNode source, ViewDefinition view) {
    if (view.listGroupExpressions().stream()
        .anyMatch(root -> Expressions.contains(root, Expression.UdfCall.class::isInstance))) {
      throw new SqlException(source, LATE_UDF_REASON);
    }
  }

  private static void refuseArrivalTimeAfterAggregate(SqlNode source, ViewDefinition view) {
    if (view.listGroupExpressions().stream().anyMatch(Expressions::dependsOnRecord)) {
      throw new SqlException(
          source, "a group has no arrival time; use window_end instead of PROCTIME()");
    }
  }

  /**
   * Before aggregation the runtime knows only the window's time column, from which the bounds
   * follow.
   */
  private Expression toRecordExpression(Expression expression) {
    if (inputs != null && getWindow().isInherited()) {
      return inputs.inlineBounds(expression);
    }
    if (window == null) {
      return expression;
    }
    boolean canStartLate =
        !rules.isFirstLevel()
            && aggregation != null
            && (window.isLong() || window.hasRunningState());
    return WindowBinder.inlineBounds(
        Objects.requireNonNull(windowSource), window, canStartLate, expression);
  }

  Window getWindow() {
    return Objects.requireNonNull(window);
  }
}
