package dev.spillway.sql.udf;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.UdfCall;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;

/**
 * Redirects the calls of a function to its new definition, and changes nothing else in a plan. A
 * call whose types do not match its signature stays as it is.
 */
public record FunctionReplacement(FunctionDefinition function) {
  public Catalog applyTo(Catalog catalog) {
    return new Catalog(
        catalog.nextId(),
        catalog.tables().stream().map(this::applyTo).toList(),
        catalog.views().stream().map(this::applyTo).toList(),
        catalog.functions().stream().map(this::applyTo).toList(),
        catalog.queries());
  }

  public FunctionDefinition applyTo(FunctionDefinition other) {
    return other.name().equals(function.name()) ? function : other;
  }

  public TableDefinition applyTo(TableDefinition table) {
    List<NamedExpression> computedColumns =
        table.computedColumns().stream()
            .map(column -> new NamedExpression(column.name(), replaceCalls(column.expression())))
            .toList();
    return table.withComputedColumns(computedColumns);
  }

  public ViewDefinition applyTo(ViewDefinition view) {
    return view.mapScans(scan -> scan.mapRecordExpressions(this::replaceCalls));
  }

  private Expression replaceCalls(Expression root) {
    Expression copy = root.mapArguments(this::replaceCalls);
    return copy instanceof UdfCall call && function.canReplace(call)
        ? new UdfCall(call.type(), function, call.arguments())
        : copy;
  }
}
