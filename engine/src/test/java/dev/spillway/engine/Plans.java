package dev.spillway.engine;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.RankFunction;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Builds plans over one small table. The SQL module tests the engine against DuckDB. */
final class Plans {
  static final int DEAD_LETTERS = -100;
  static final Expression ID = new Expression.ColumnReference(DataType.BIGINT, 0);
  static final Expression NAME = new Expression.ColumnReference(DataType.STRING, 1);
  static final Expression AMOUNT = new Expression.ColumnReference(DataType.decimal(38, 2), 2);
  static final Expression SCORE = new Expression.ColumnReference(DataType.DOUBLE, 3);
  static final Aggregate COUNT_ALL = createAggregate(AggregateFunction.COUNT, Literal.TRUE);

  private Plans() {}

  static TablePlan createPlan(ViewBuilder... views) {
    List<Column> columns =
        List.of(
            new Column(List.of("id"), ID.type()),
            new Column(List.of("name"), NAME.type()),
            new Column(List.of("amount"), AMOUNT.type()),
            new Column(List.of("score"), SCORE.type()));
    return new TablePlan(
        new TableDefinition(-DEAD_LETTERS, "events", "", false, columns, List.of()),
        IntStream.range(0, views.length).mapToObj(index -> views[index].build(index + 1)).toList());
  }

  static Aggregate createAggregate(AggregateFunction function, Expression argument) {
    DataType type = function.name().contains("COUNT") ? DataType.BIGINT : argument.type();
    if (function == AggregateFunction.SUM && type.equals(DataType.BIGINT)) {
      type = DataType.decimal(38, 0);
    }
    return new Aggregate(function, argument, Literal.TRUE, type);
  }

  static Expression createCall(DataType type, ScalarFunction function, Expression... arguments) {
    return new Expression.Call(type, function, List.of(arguments));
  }

  static Expression createLiteral(long value) {
    return new Literal(DataType.BIGINT, value);
  }

  static Expression createLiteral(String value) {
    return new Literal(DataType.STRING, value);
  }

  /**
   * A view named v1, v2 and so on. Its outputs are k0.. for keys, a0.. for aggregates, and extras.
   */
  static final class ViewBuilder {
    private final List<Expression> keys;
    private final List<Aggregate> aggregates;
    private final List<NamedExpression> outputs = new ArrayList<>();
    private Expression filter = Literal.TRUE;
    private Expression having = Literal.TRUE;
    private Optional<TopK> topK = Optional.empty();
    private Window window = Window.tumble(1000);

    ViewBuilder(List<Expression> keys, Aggregate... aggregates) {
      this.keys = keys;
      this.aggregates = List.of(aggregates);
      for (int index = 0; index < keys.size(); index++) {
        addOutput("k" + index, getKey(index));
      }
      for (int index = 0; index < aggregates.length; index++) {
        Expression result = new Expression.AggregateReference(aggregates[index].type(), index);
        addOutput(
            "a" + index,
            aggregates[index].function().isPercentile()
                ? createCall(DataType.DOUBLE, ScalarFunction.ITEM, result, createLiteral(1))
                : result);
      }
    }

    Expression getKey(int index) {
      return new Expression.GroupKeyReference(keys.get(index).type(), index);
    }

    ViewBuilder addOutput(String name, Expression expression) {
      outputs.add(new NamedExpression(name, expression));
      return this;
    }

    ViewBuilder removeOutput(int index) {
      outputs.remove(index);
      return this;
    }

    ViewBuilder setFilter(Expression condition) {
      filter = condition;
      return this;
    }

    ViewBuilder setWindow(Window replacement) {
      window = replacement;
      return this;
    }

    ViewBuilder setHaving(Expression condition) {
      having = condition;
      return this;
    }

    /** Ranks by the first aggregate, descending, then by key. */
    ViewBuilder setTopK(int limit, Integer... partitionKeys) {
      SortKey firstAggregate = new SortKey(outputs.get(keys.size()).expression(), true, false);
      return setTopK(firstAggregate, limit, partitionKeys);
    }

    /** Ranks by {@code sortKey}, then by key. */
    ViewBuilder setTopK(SortKey sortKey, int limit, Integer... partitionKeys) {
      List<SortKey> order = new ArrayList<>(List.of(sortKey));
      for (int index = 0; index < keys.size(); index++) {
        order.add(new SortKey(getKey(index), false, true));
      }
      topK = Optional.of(new TopK(List.of(partitionKeys), order, limit, Literal.TRUE));
      return addOutput("rank", Expression.Variable.ROW_NUMBER);
    }

    /** Requires {@link #setTopK}. Groups then tie if their first sort key is equal. */
    ViewBuilder setRankFunction(RankFunction function) {
      topK =
          topK.map(
              old ->
                  new TopK(
                      old.partitionKeys(), old.sortKeys(), old.limit(), old.filter(), function, 1));
      return this;
    }

    /** Requires {@link #setTopK}. */
    ViewBuilder setRankFilter(Expression condition) {
      topK = topK.map(old -> new TopK(old.partitionKeys(), old.sortKeys(), old.limit(), condition));
      return this;
    }

    private ViewDefinition build(int id) {
      return new ViewDefinition(
          id,
          "v" + id,
          "",
          -DEAD_LETTERS,
          window,
          Optional.empty(),
          filter,
          keys,
          aggregates,
          having,
          topK,
          outputs);
    }
  }
}
