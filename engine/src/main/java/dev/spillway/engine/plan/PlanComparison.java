package dev.spillway.engine.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Compares what two plans compute. Both must refer to the same definitions of their tables; see
 * {@link ColumnBindings}. The planner and the sequencer use it, so its results are part of feature
 * level 2.
 *
 * <p>It ignores what cannot change a value: the unread columns in the row type of a lookup, and the
 * names and order of the columns that pass from an inner view to its reader. Each distinct part of
 * the plans gets a number, so the time is linear in their size.
 */
public final class PlanComparison {
  private final Map<Object, Integer> idsByPart = new HashMap<>();
  private final IdentityHashMap<ViewDefinition, Member> members = new IdentityHashMap<>();

  private PlanComparison() {}

  /** Returns whether each long window of {@code next} can continue one of {@code previous}. */
  public static boolean canContinueState(ViewDefinition previous, ViewDefinition next) {
    return new PlanComparison().canContinueState(Optional.of(previous), next);
  }

  /** Returns whether both make the same groups of the same input, in the same layout. */
  public static boolean hasSameAggregate(ViewDefinition left, ViewDefinition right) {
    PlanComparison comparison = new PlanComparison();
    return comparison.getMember(left).getStateId() == comparison.getMember(right).getStateId();
  }

  /**
   * Returns the index in {@code wider} of each aggregate of {@code view}, if that has them all, and
   * the same groups.
   */
  public static Optional<List<Integer>> findAggregateIndexes(
      ViewDefinition view, ViewDefinition wider) {
    PlanComparison comparison = new PlanComparison();
    Member own = comparison.getMember(view);
    Member other = comparison.getMember(wider);
    return Optional.of(own.aggregateIds.stream().map(other.aggregateIds::indexOf).toList())
        .filter(indexes -> own.groupingId == other.groupingId && !indexes.contains(-1));
  }

  /** Returns whether both have the same rows and dead letters, apart from the columns' names. */
  public static boolean hasSameValues(ViewDefinition left, ViewDefinition right) {
    PlanComparison comparison = new PlanComparison();
    return comparison.describeValues(left).equals(comparison.describeValues(right));
  }

  /** Returns whether either can stand for the other. */
  public static boolean isEquivalent(ViewDefinition left, ViewDefinition right) {
    return listOutputNames(left).equals(listOutputNames(right))
        && hasSameValues(left, right)
        && canContinueState(left, right);
  }

  private static List<String> listOutputNames(ViewDefinition view) {
    return view.outputs().stream().map(NamedExpression::name).toList();
  }

  private boolean canContinueState(Optional<ViewDefinition> previous, ViewDefinition next) {
    if (next.window().hasRunningState()
        && previous
            .filter(view -> getMember(view).getStateId() == getMember(next).getStateId())
            .isEmpty()) {
      return false;
    }
    List<ViewDefinition> inputs = previous.map(ViewDefinition::listInputs).orElse(List.of());
    for (int index = 0; index < next.listInputs().size(); index++) {
      if (!canContinueState(
          inputs.stream().skip(index).findFirst(), next.listInputs().get(index))) {
        return false;
      }
    }
    return true;
  }

  /** An aggregate that nothing reads can still fail, and so make a dead letter. */
  private List<Object> describeValues(ViewDefinition view) {
    Member root = getMember(view);
    return List.of(
        root.selectionId,
        view.outputs().stream()
            .map(NamedExpression::expression)
            .map(value -> List.of(root.getId(value), value.type()))
            .toList(),
        view.listMembers().stream()
            .map(member -> getMember(member).aggregateIds.stream().sorted().toList())
            .toList());
  }

  private Member getMember(ViewDefinition view) {
    Member member = members.get(view);
    if (member == null) {
      member = new Member(view);
      members.put(view, member);
    }
    return member;
  }

  private int intern(Object... components) {
    return idsByPart.computeIfAbsent(List.of(components), _ -> idsByPart.size());
  }

  /** The numbers of the parts of one view or inner view. */
  private final class Member {
    /** For a derived view, the values of each of its input columns. */
    private final List<Integer> columnIds = new ArrayList<>();

    private final List<Integer> aggregateIds = new ArrayList<>();

    /** The input, the window, the filters and the group keys. */
    private final int groupingId;

    /** {@link #groupingId} with HAVING and the top-k. */
    private final int selectionId;

    private final boolean isDerived;

    Member(ViewDefinition view) {
      isDerived = view.isDerived();
      if (view.shape() instanceof ViewShape.Derived derived) {
        derived.columns().forEach(column -> columnIds.add(getColumnId(derived, column)));
      }
      for (Aggregate aggregate : view.aggregates()) {
        aggregateIds.add(
            intern(
                aggregate.function(),
                getId(aggregate.argument()),
                getId(aggregate.filter()),
                aggregate.type(),
                aggregate.fractions()));
      }
      groupingId =
          intern(
              view.tableId(),
              view.isRowStream(),
              view.listInputs().stream().map(input -> getMember(input).getInputId(input)).toList(),
              view.findFanOut().map(fanOut -> List.of(fanOut.joinKeyCount(), fanOut.impliedKeys())),
              view.window().withEventTime(Optional.empty()),
              view.window().eventTime().map(this::getId),
              view.unnest().map(this::getUnnestId),
              getId(view.filter()),
              listIds(view.groupKeys()));
      selectionId = intern(groupingId, getId(view.having()), view.topK().map(this::getTopKId));
    }

    /** Any output that fails makes its row a dead letter of the reader. */
    int getInputId(ViewDefinition view) {
      List<Expression> values = view.outputs().stream().map(NamedExpression::expression).toList();
      return intern(selectionId, Set.copyOf(listIds(values)));
    }

    int getStateId() {
      return intern(groupingId, aggregateIds);
    }

    private int getColumnId(ViewShape.Derived derived, Column column) {
      return intern(
          column.type(),
          derived.inputs().stream()
              .map(
                  input ->
                      input.outputs().stream()
                          .filter(output -> output.name().equals(column.getName()))
                          .map(output -> getMember(input).getId(output.expression()))
                          .toList())
              .toList());
    }

    private int getUnnestId(Unnest unnest) {
      return intern(getId(unnest.recordFilter()), getId(unnest.collection()), unnest.isOuter());
    }

    private int getTopKId(TopK topK) {
      return intern(
          topK.partitionKeys(),
          topK.sortKeys().stream()
              .map(key -> List.of(getId(key.expression()), key.descending(), key.nullsFirst()))
              .toList(),
          topK.limit(),
          getId(topK.filter()),
          topK.function(),
          topK.orderKeyCount());
    }

    private List<Integer> listIds(List<Expression> expressions) {
      List<Integer> ids = new ArrayList<>();
      for (Expression expression : expressions) {
        ids.add(getId(expression));
      }
      return ids;
    }

    int getId(Expression expression) {
      return switch (expression) {
        case Expression.ColumnReference column when isDerived -> columnIds.get(column.index());
        case Expression.AggregateReference aggregate -> aggregateIds.get(aggregate.index());
        case Expression.Call call ->
            intern(describeType(call), call.function(), listIds(call.arguments()));
        case Expression.UdfCall call ->
            intern(call.type(), call.function(), listIds(call.arguments()));
        case Expression.Literal literal ->
            intern(describeType(literal), Optional.ofNullable(literal.value()));
        default -> intern(expression);
      };
    }
  }

  /** A row is only passed on, unless a function publishes all its members. */
  private static Object describeType(Expression expression) {
    boolean isPublished =
        expression instanceof Expression.Call call
            && (call.function() == ScalarFunction.FORMAT_NESTED
                || call.function() == ScalarFunction.CREATE_ROW);
    return expression.type().kind() == TypeKind.ELEMENT_ROW && !isPublished
        ? TypeKind.ELEMENT_ROW
        : expression.type();
  }
}
