package dev.spillway.log.state.window;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives earlier versions of a view the functions of its latest one. A call changes only if the
 * latest version calls a function of the same name and types, so the view's state keeps its layout.
 */
public final class FunctionRebinder {
  private record Signature(String name, DataType resultType, List<DataType> argumentTypes) {
    static Signature of(Expression.UdfCall call) {
      return new Signature(
          call.function().name(),
          call.type(),
          call.arguments().stream().map(Expression::type).toList());
    }
  }

  private final Map<Signature, FunctionDefinition> functionsBySignature = new HashMap<>();

  public FunctionRebinder(ViewDefinition latest) {
    latest.listRecordExpressions().forEach(this::addFunctions);
  }

  ViewDefinition rebindView(ViewDefinition view) {
    return view.mapRecordExpressions(this::rebindCalls);
  }

  public TablePlan rebindPlan(TablePlan plan, int viewId) {
    return plan.withViews(
        plan.views().stream().map(view -> view.id() == viewId ? rebindView(view) : view).toList());
  }

  private void addFunctions(Expression root) {
    if (root instanceof Expression.UdfCall call) {
      functionsBySignature.put(Signature.of(call), call.function());
    }
    root.arguments().forEach(this::addFunctions);
  }

  private Expression rebindCalls(Expression root) {
    Expression copy = root.mapArguments(this::rebindCalls);
    return copy instanceof Expression.UdfCall call
        ? new Expression.UdfCall(
            call.type(),
            functionsBySignature.getOrDefault(Signature.of(call), call.function()),
            call.arguments())
        : copy;
  }
}
