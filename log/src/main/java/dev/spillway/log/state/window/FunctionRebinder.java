package dev.spillway.log.state.window;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;

/**
 * Gives earlier versions of a view the catalog's {@code functions}. A call changes only if the
 * function of its name has the same types, so the view's state keeps its layout.
 */
public record FunctionRebinder(List<FunctionDefinition> functions) {
  ViewDefinition rebindView(ViewDefinition view) {
    return view.mapRecordExpressions(this::rebindCalls);
  }

  public TablePlan rebindPlan(TablePlan plan, int viewId) {
    return plan.withViews(
        plan.views().stream().map(view -> view.id() == viewId ? rebindView(view) : view).toList());
  }

  private Expression rebindCalls(Expression root) {
    Expression copy = root.mapArguments(this::rebindCalls);
    if (copy instanceof Expression.UdfCall call) {
      for (FunctionDefinition function : functions) {
        if (function.canReplace(call)) {
          return new Expression.UdfCall(call.type(), function, call.arguments());
        }
      }
    }
    return copy;
  }
}
