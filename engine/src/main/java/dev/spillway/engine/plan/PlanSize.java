package dev.spillway.engine.plan;

import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.function.Consumer;

/** Measures definitions, for the memory budgets of the processes that hold or compile them. */
public final class PlanSize {
  private PlanSize() {}

  /** Returns the expression nodes of {@code view}. */
  public static long countNodes(ViewDefinition view) {
    return countNodes(view.listRecordExpressions())
        + countNodes(view.listGroupExpressions())
        + view.listInputs().stream().mapToLong(PlanSize::countNodes).sum();
  }

  /** Returns the columns of {@code table} and the nodes of their types and expressions. */
  public static long countNodes(TableDefinition table) {
    long nodeCount = 0;
    for (Column column : table.columns()) {
      nodeCount += column.path().size() + countFields(column.type());
    }
    for (NamedExpression column : table.computedColumns()) {
      nodeCount += countNodes(List.of(column.expression()));
    }
    return nodeCount;
  }

  private static long countNodes(List<Expression> expressions) {
    long nodeCount = 0;
    for (Expression expression : expressions) {
      nodeCount += 1 + countFields(expression.type()) + countNodes(expression.arguments());
    }
    return nodeCount;
  }

  /** Bounds the vectors of compiled {@code expressions}. The values of an IN list have none. */
  public static long countVectors(List<Expression> expressions) {
    long vectorCount = 0;
    for (Expression expression : expressions) {
      boolean isList =
          expression instanceof Expression.Call call && call.function() == ScalarFunction.IN;
      vectorCount +=
          1 + countVectors(isList ? expression.arguments().subList(0, 1) : expression.arguments());
    }
    return vectorCount;
  }

  public static int measureEncoding(Consumer<WireWriter> encoder) {
    WireWriter writer = new WireWriter();
    encoder.accept(writer);
    return writer.toBuffer().remaining();
  }

  private static long countFields(DataType type) {
    long fieldCount = 0;
    for (DataType.Field field : type.fields()) {
      fieldCount += 1 + countFields(field.type());
    }
    return fieldCount;
  }
}
