package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A result stream: filter, group and aggregate per window, then HAVING, top-k and output.
 *
 * <p>A group exists only if a record passed {@code filter}, also in a view without group keys.
 *
 * @param sql the CREATE VIEW statement
 * @param filter BOOLEAN record expression; {@link Expression.Literal#TRUE} without a WHERE clause
 * @param groupKeys record expressions, without the window bounds; NULL is a group
 * @param aggregates distinct aggregates; may be empty
 * @param having BOOLEAN group expression; {@link Expression.Literal#TRUE} without a HAVING clause
 * @param outputs group expressions: the members of each result row, in order
 */
public record ViewDefinition(
    int id,
    String name,
    String sql,
    int tableId,
    Window window,
    Optional<Unnest> unnest,
    Expression filter,
    List<Expression> groupKeys,
    List<Aggregate> aggregates,
    Expression having,
    Optional<TopK> topK,
    List<NamedExpression> outputs,
    ViewShape shape) {
  /** The first plan format with other views than aggregations of a table. */
  private static final int SHAPE_VERSION = 4;

  public ViewDefinition {
    groupKeys = List.copyOf(groupKeys);
    aggregates = List.copyOf(aggregates);
    outputs = List.copyOf(outputs);
  }

  /** Creates an aggregation of a table. */
  public ViewDefinition(
      int id,
      String name,
      String sql,
      int tableId,
      Window window,
      Optional<Unnest> unnest,
      Expression filter,
      List<Expression> groupKeys,
      List<Aggregate> aggregates,
      Expression having,
      Optional<TopK> topK,
      List<NamedExpression> outputs) {
    this(
        id,
        name,
        sql,
        tableId,
        window,
        unnest,
        filter,
        groupKeys,
        aggregates,
        having,
        topK,
        outputs,
        new ViewShape.Aggregation());
  }

  /** Creates an aggregation with tumbling windows of {@code windowMillis}. */
  public ViewDefinition(
      int id,
      String name,
      String sql,
      int tableId,
      long windowMillis,
      Optional<Unnest> unnest,
      Expression filter,
      List<Expression> groupKeys,
      List<Aggregate> aggregates,
      Expression having,
      Optional<TopK> topK,
      List<NamedExpression> outputs) {
    this(
        id,
        name,
        sql,
        tableId,
        Window.tumble(windowMillis),
        unnest,
        filter,
        groupKeys,
        aggregates,
        having,
        topK,
        outputs);
  }

  /** Returns whether it is a {@link ViewShape.RowStream}. */
  public boolean isRowStream() {
    return shape instanceof ViewShape.RowStream;
  }

  /** Returns whether it is {@link ViewShape.Derived}. Its table is then that of its first scan. */
  public boolean isDerived() {
    return shape instanceof ViewShape.Derived;
  }

  /** Returns whether its windows, or those of its inner views, divide the event time. */
  public boolean isByEventTime() {
    return listInputs().isEmpty()
        ? window.isByEventTime()
        : listInputs().getFirst().isByEventTime();
  }

  /** Returns the inner views whose rows it reads. */
  public List<ViewDefinition> listInputs() {
    return shape instanceof ViewShape.Derived derived ? derived.inputs() : List.of();
  }

  /** See {@link ViewShape.Aggregation#upstreamName}. */
  public Optional<String> findUpstreamName() {
    return shape instanceof ViewShape.Aggregation aggregation
        ? aggregation.upstreamName()
        : Optional.empty();
  }

  public Optional<FanOut> findFanOut() {
    return shape instanceof ViewShape.Derived derived ? derived.fanOut() : Optional.empty();
  }

  /** Returns its inner views at any depth, each after those that it reads, and last itself. */
  public List<ViewDefinition> listMembers() {
    List<ViewDefinition> members = new ArrayList<>();
    listInputs().forEach(input -> members.addAll(input.listMembers()));
    members.add(this);
    return members;
  }

  /** Returns those of {@link #listMembers} that read a table. */
  public List<ViewDefinition> listScans() {
    return listMembers().stream().filter(member -> !member.isDerived()).toList();
  }

  /** Returns a copy with {@code mapper} applied to each of {@link #listScans}. */
  public ViewDefinition mapScans(UnaryOperator<ViewDefinition> mapper) {
    return isDerived()
        ? withInputs(listInputs().stream().map(input -> input.mapScans(mapper)).toList())
        : mapper.apply(this);
  }

  /** Returns a copy with other {@link #listInputs}, if it is derived. */
  public ViewDefinition withInputs(List<ViewDefinition> inputs) {
    return shape instanceof ViewShape.Derived derived
        ? withShape(new ViewShape.Derived(inputs, derived.columns(), derived.fanOut()))
        : this;
  }

  public ViewDefinition withShape(ViewShape other) {
    return new ViewDefinition(
        id,
        name,
        sql,
        tableId,
        window,
        unnest,
        filter,
        groupKeys,
        aggregates,
        having,
        topK,
        outputs,
        other);
  }

  /** Returns the id of its table, or of the table that {@link #createInputPlan} makes up. */
  public int getSourceId() {
    return isDerived() ? listInputs().getFirst().id() : tableId;
  }

  /** Returns the plan by which executors read the rows of its inner views. It must be derived. */
  public TablePlan createInputPlan() {
    List<Column> columns = ((ViewShape.Derived) shape).columns();
    return new TablePlan(
        new TableDefinition(getSourceId(), name, "", false, columns, List.of()),
        List.of(withInputs(List.of())));
  }

  /** Returns a copy with {@code others}, to which {@code mapper} adapts each group expression. */
  public ViewDefinition withAggregates(List<Aggregate> others, UnaryOperator<Expression> mapper) {
    return new ViewDefinition(
        id,
        name,
        sql,
        tableId,
        window,
        unnest,
        filter,
        groupKeys,
        others,
        mapper.apply(having),
        topK.map(ranking -> ranking.mapExpressions(mapper)),
        outputs.stream()
            .map(output -> new NamedExpression(output.name(), mapper.apply(output.expression())))
            .toList(),
        shape);
  }

  /** Returns a copy that makes other rows of the same groups. */
  public ViewDefinition withSelection(
      Expression otherHaving, Optional<TopK> otherTopK, List<NamedExpression> otherOutputs) {
    return new ViewDefinition(
        id,
        name,
        sql,
        tableId,
        window,
        unnest,
        filter,
        groupKeys,
        aggregates,
        otherHaving,
        otherTopK,
        otherOutputs,
        shape);
  }

  /** Returns the time between the ends of two consecutive windows. */
  public long windowMillis() {
    return window.stepMillis();
  }

  /** Returns whether {@code other} differs only in what follows the aggregate. */
  public boolean hasSameAggregate(ViewDefinition other) {
    return tableId == other.tableId
        && window.equals(other.window)
        && unnest.equals(other.unnest)
        && filter.equals(other.filter)
        && groupKeys.equals(other.groupKeys)
        && aggregates.equals(other.aggregates);
  }

  /** Returns whether {@code other} makes the same rows of the same groups. */
  public boolean hasSameSelection(ViewDefinition other) {
    return having.equals(other.having) && topK.equals(other.topK) && outputs.equals(other.outputs);
  }

  /** Returns a copy whose tables hold the results of the aggregates, instead of their states. */
  public ViewDefinition withFinishedAggregates() {
    List<Aggregate> finished =
        aggregates.stream()
            .map(
                entry ->
                    new Aggregate(
                        AggregateFunction.FINISHED, entry.argument(), entry.filter(), entry.type()))
            .toList();
    return new ViewDefinition(
        id, name, sql, tableId, window, unnest, filter, groupKeys, finished, having, topK, outputs,
        shape);
  }

  /** Returns whether complete groups are passed on as results, because their states are large. */
  public boolean hasFinishedCandidates() {
    return aggregates.stream().anyMatch(entry -> entry.function().hasLargeState());
  }

  /** Returns the view whose aggregates the candidates of its top-k have. */
  public ViewDefinition getCandidateView() {
    return hasFinishedCandidates() ? withFinishedAggregates() : this;
  }

  /** Returns a copy that aggregates as {@code other} does, whose aggregates have the same types. */
  public ViewDefinition withAggregateOf(ViewDefinition other) {
    return new ViewDefinition(
        id,
        name,
        sql,
        other.tableId,
        other.window,
        other.unnest,
        other.filter,
        other.groupKeys,
        other.aggregates,
        having,
        topK,
        outputs,
        other.shape);
  }

  public ViewDefinition withWindow(Window other) {
    return new ViewDefinition(
        id,
        name,
        sql,
        tableId,
        other,
        unnest,
        filter,
        groupKeys,
        aggregates,
        having,
        topK,
        outputs,
        shape);
  }

  public OutputId getOutputId() {
    return new OutputId.Rows(id);
  }

  public Distribution getDistribution() {
    if (groupKeys.isEmpty()) {
      return Distribution.SINGLE;
    }
    if (topK.isEmpty() || topK.get().partitionKeys().size() == groupKeys.size()) {
      return Distribution.KEYED;
    }
    return topK.get().partitionKeys().isEmpty()
        ? Distribution.TOP_K
        : Distribution.PARTITIONED_TOP_K;
  }

  /** Returns the indexes of the group keys whose hash selects a group's result group. */
  public List<Integer> getDistributionKeys() {
    if (isRowStream()) {
      return List.of();
    }

    if (topK.isPresent() && !topK.get().partitionKeys().isEmpty()) {
      return topK.get().partitionKeys();
    }
    int joinKeyCount = findFanOut().map(FanOut::joinKeyCount).orElse(0);
    return IntStream.range(0, joinKeyCount > 0 ? joinKeyCount : groupKeys.size()).boxed().toList();
  }

  /**
   * Returns the outputs that form a row's Kafka key: the first one of each group key. It is empty
   * unless all group keys are outputs, since a reader must not see a value that the view hides.
   */
  public List<NamedExpression> listKeyOutputs() {
    List<NamedExpression> keyOutputs = new ArrayList<>();
    BitSet selectedKeys = new BitSet();
    findFanOut().ifPresent(fanOut -> fanOut.impliedKeys().forEach(selectedKeys::set));
    for (NamedExpression output : outputs) {
      if (output.expression() instanceof Expression.GroupKeyReference key
          && !selectedKeys.get(key.index())) {
        selectedKeys.set(key.index());
        keyOutputs.add(output);
      }
    }
    return selectedKeys.cardinality() == groupKeys.size() ? keyOutputs : List.of();
  }

  /** Returns the expressions that are evaluated before aggregation. */
  public List<Expression> listRecordExpressions() {
    List<Expression> expressions = new ArrayList<>(groupKeys);
    expressions.add(filter);
    if (unnest.isPresent()) {
      Collections.addAll(expressions, unnest.get().recordFilter(), unnest.get().collection());
    }
    aggregates.forEach(entry -> Collections.addAll(expressions, entry.argument(), entry.filter()));
    if (window.findTimeExpression().isPresent()) {
      expressions.add(window.findTimeExpression().get());
    }
    return expressions;
  }

  /** Returns the record expressions whose strings a group can store. */
  public List<Expression> listStoredExpressions() {
    List<Expression> expressions = new ArrayList<>(groupKeys);
    for (Aggregate aggregate : aggregates) {
      if (aggregate.storesString()) {
        expressions.add(aggregate.argument());
      }
    }
    return expressions;
  }

  /** Returns the expressions that are evaluated after aggregation. */
  public List<Expression> listGroupExpressions() {
    List<Expression> expressions = new ArrayList<>(List.of(having));
    outputs.forEach(output -> expressions.add(output.expression()));
    if (topK.isPresent()) {
      expressions.add(topK.get().filter());
      topK.get().sortKeys().forEach(key -> expressions.add(key.expression()));
    }
    return expressions;
  }

  /** Returns the group expressions that decide which groups are candidates for a row. */
  public List<Expression> listSelectionExpressions() {
    List<Expression> expressions = new ArrayList<>(List.of(having));
    topK.ifPresent(ranking -> ranking.sortKeys().forEach(key -> expressions.add(key.expression())));
    return expressions;
  }

  /** Returns a copy that selects at least the same candidates, and needs no joined table for it. */
  public ViewDefinition withoutJoinedSelection() {
    if (listSelectionExpressions().stream().noneMatch(Lookup::occursIn)) {
      return this;
    }
    return withSelection(Lookup.getLeadingCondition(having), Optional.empty(), List.of());
  }

  /** Returns its joins with keyed tables. */
  public List<Lookup> listLookups() {
    return Lookup.collect(listGroupExpressions());
  }

  /** Returns the index of each column that it reads, in the order of their first use. */
  public Stream<Integer> streamColumnIndexes() {
    return streamColumnIndexes(listRecordExpressions()).distinct();
  }

  private static Stream<Integer> streamColumnIndexes(List<Expression> roots) {
    return roots.stream()
        .flatMap(
            root ->
                root instanceof Expression.ColumnReference column
                    ? Stream.of(column.index())
                    : streamColumnIndexes(root.arguments()));
  }

  public boolean callsUdf() {
    for (Expression expression : listRecordExpressions()) {
      if (expression.containsMatch(Expression.UdfCall.class::isInstance)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the function of each UDF call, also of its inner views. */
  public Stream<FunctionDefinition> listFunctions() {
    return Stream.concat(
        listRecordExpressions().stream().flatMap(Expression::listFunctions),
        listInputs().stream().flatMap(ViewDefinition::listFunctions));
  }

  /** Returns a copy with {@code mapper} applied to each of {@link #listRecordExpressions}. */
  public ViewDefinition mapRecordExpressions(UnaryOperator<Expression> mapper) {
    return copy(id, sql, mapper);
  }

  /** Returns a copy with another id and statement, and the same plan. */
  public ViewDefinition withIdentity(int otherId, String otherSql) {
    return copy(otherId, otherSql, UnaryOperator.identity());
  }

  private ViewDefinition copy(int copyId, String copySql, UnaryOperator<Expression> mapper) {
    return new ViewDefinition(
        copyId,
        name,
        copySql,
        tableId,
        window.mapTimeExpression(mapper),
        unnest.map(
            entry ->
                new Unnest(
                    mapper.apply(entry.recordFilter()),
                    mapper.apply(entry.collection()),
                    entry.isOuter())),
        mapper.apply(filter),
        groupKeys.stream().map(mapper).toList(),
        aggregates.stream().map(entry -> entry.mapExpressions(mapper)).toList(),
        having,
        topK,
        outputs,
        shape);
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(id);
    writer.writeString(name);
    writer.writeString(sql);
    writer.writeVarInt(tableId);
    window.writeTo(writer);
    writer.writeBoolean(unnest.isPresent());
    if (unnest.isPresent()) {
      unnest.get().writeTo(writer);
    }
    filter.writeTo(writer);
    writer.writeList(groupKeys, Expression::writeTo);
    writer.writeList(aggregates, Aggregate::writeTo);
    having.writeTo(writer);
    writer.writeBoolean(topK.isPresent());
    if (topK.isPresent()) {
      topK.get().writeTo(writer);
    }
    writer.writeList(outputs, NamedExpression::writeTo);
    shape.writeTo(writer);
  }

  public static ViewDefinition readFrom(WireReader reader) {
    return new ViewDefinition(
        reader.readVarInt(),
        reader.readString(),
        reader.readString(),
        reader.readVarInt(),
        Window.readFrom(reader),
        reader.getVersion() > 1 && reader.readBoolean()
            ? Optional.of(Unnest.readFrom(reader))
            : Optional.empty(),
        Expression.readFrom(reader),
        reader.readList(Expression::readFrom),
        reader.readList(Aggregate::readFrom),
        Expression.readFrom(reader),
        reader.readBoolean() ? Optional.of(TopK.readFrom(reader)) : Optional.empty(),
        reader.readList(NamedExpression::readFrom),
        reader.getVersion() < SHAPE_VERSION
            ? new ViewShape.Aggregation()
            : ViewShape.readFrom(reader));
  }
}
