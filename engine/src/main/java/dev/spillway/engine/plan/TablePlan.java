package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/** A table with the views that share its scan: everything that a worker needs. */
public record TablePlan(TableDefinition table, List<ViewDefinition> views) {
  public TablePlan {
    views = List.copyOf(views);
  }

  public boolean callsUdf() {
    for (ViewDefinition view : views) {
      for (Expression expression : view.listRecordExpressions()) {
        if (expression.containsMatch(Expression.UdfCall.class::isInstance)) {
          return true;
        }
      }
    }
    return false;
  }

  public void writeTo(WireWriter writer) {
    writer.writeByte(PlanEncoding.VERSION);
    table.writeTo(writer);
    writer.writeList(views, ViewDefinition::writeTo);
  }

  public static TablePlan readFrom(WireReader reader) {
    return PlanEncoding.readVersioned(reader, TablePlan::readFields);
  }

  private static TablePlan readFields(WireReader reader) {
    return new TablePlan(
        TableDefinition.readFrom(reader), reader.readList(ViewDefinition::readFrom));
  }
}
