package dev.spillway.engine.plan;

import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.Expression.ColumnReference;
import dev.spillway.engine.plan.Expression.Literal;
import java.util.List;
import java.util.Optional;

/**
 * The columns that one change of the catalog adds to a table. They are NULL in all earlier input,
 * so a condition that is TRUE for NULL would have removed nothing from a view's running state.
 *
 * <p>It evaluates only the forms of such a condition that the manual names. Its results are part of
 * feature level 2.
 */
public record AddedColumns(TableDefinition current, TableDefinition next) {
  /** Returns {@code view} without the conditions that hold for all input before {@code next}. */
  public static ViewDefinition removeConditions(
      ViewDefinition view, Catalog current, Catalog next) {
    return view.mapScans(
        scan ->
            current
                .findTable(scan.tableId())
                .map(table -> new AddedColumns(table, next.findTable(table.id()).orElseThrow()))
                .map(columns -> scan.mapRecordExpressions(columns::removeTerms))
                .orElse(scan));
  }

  private Expression removeTerms(Expression root) {
    List<Expression> terms =
        root instanceof Call call && call.function() == ScalarFunction.AND
            ? call.arguments()
            : List.of(root);
    List<Expression> remaining =
        terms.stream().filter(term -> !term.containsMatch(this::isAdded) || !isTrue(term)).toList();
    return switch (remaining.size()) {
      case 0 -> Literal.TRUE;
      case 1 -> remaining.getFirst();
      default -> new Call(DataType.BOOLEAN, ScalarFunction.AND, remaining);
    };
  }

  private boolean isAdded(Expression expression) {
    return expression instanceof ColumnReference column
        && current.columns().stream()
            .noneMatch(other -> other.path().equals(next.columns().get(column.index()).path()));
  }

  private boolean isTrue(Expression condition) {
    return evaluate(condition).equals(Optional.of(Literal.TRUE));
  }

  /** Returns the value of {@code expression} for the earlier input, if that is known. */
  private Optional<Literal> evaluate(Expression expression) {
    if (expression instanceof Literal literal) {
      return Optional.of(literal);
    }
    if (!(expression instanceof Call call)) {
      return Optional.of(new Literal(expression.type(), null)).filter(_ -> isAdded(expression));
    }
    List<Literal> operands =
        call.arguments().stream().flatMap(operand -> evaluate(operand).stream()).toList();
    if (operands.size() < call.arguments().size()) {
      return Optional.empty();
    }
    List<Literal> present = operands.stream().filter(operand -> operand.value() != null).toList();
    return switch (call.function()) {
      case COALESCE -> present.stream().findFirst();
      case IS_NULL -> Optional.of(new Literal(DataType.BOOLEAN, present.isEmpty()));
      case EQUAL ->
          present.size() < 2
              ? Optional.of(new Literal(DataType.BOOLEAN, null))
              : Optional.of(Literal.TRUE).filter(_ -> present.getFirst().equals(present.getLast()));
      case OR, IS_TRUE_OR_FAILED -> Optional.of(Literal.TRUE).filter(operands::contains);
      default -> Optional.empty();
    };
  }
}
