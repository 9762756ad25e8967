package dev.spillway.engine.plan;

import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The columns of a keyed table that a view joins before its aggregate.
 *
 * @param name identifies the table and the columns, and is a valid file name
 * @param rowType an ELEMENT_ROW with those columns
 */
public record Projection(String name, int tableId, DataType rowType) {
  /** {@code call} must satisfy {@link Lookup#isLookup}. */
  public static Projection fromCall(Expression call) {
    int tableId = Lookup.fromCall(call).tableId();
    WireWriter writer = new WireWriter();
    call.type().writeTo(writer);
    long hash = UUID.nameUUIDFromBytes(writer.toArray()).getLeastSignificantBits();
    // String concatenation would bootstrap method handles in a starting worker.
    String name = Integer.toString(tableId).concat("-").concat(Long.toHexString(hash));
    return new Projection(name, tableId, call.type());
  }

  /** Returns the distinct projections of {@code view}. */
  public static List<Projection> collect(ViewDefinition view) {
    List<Projection> projections = new ArrayList<>(0);
    view.listRecordExpressions().forEach(root -> addProjections(root, projections));
    return projections;
  }

  /** Returns whether a view of {@code plan} has a join before its aggregate. */
  public static boolean occursIn(TablePlan plan) {
    return plan.views().stream().anyMatch(view -> !collect(view).isEmpty());
  }

  private static void addProjections(Expression expression, List<Projection> projections) {
    for (Expression argument : expression.arguments()) {
      addProjections(argument, projections);
    }
    if (Lookup.isLookup(expression)) {
      Projection projection = fromCall(expression);
      if (!projections.contains(projection)) {
        projections.add(projection);
      }
    }
  }
}
