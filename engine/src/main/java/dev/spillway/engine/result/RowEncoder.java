package dev.spillway.engine.result;

import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.expression.Evaluator;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.RowFailures;
import dev.spillway.engine.vector.ValueVector;
import java.util.ArrayList;
import java.util.List;

/**
 * Evaluates a view's output columns and writes one JSON object per row. A column that fails is
 * null, and the row then has an extra member {@code _error} with the column and the cause.
 */
final class RowEncoder implements RowSource {
  private final GroupCursor cursor;
  private final List<OutputColumn> columns = new ArrayList<>();

  /** The text after the last variable column, without the closing brace. */
  private final byte[] suffix;

  private final RowFailures failures;
  private final ByteArena text = new ByteArena(256);
  private int evaluatedCount;
  private int writtenCount;

  /** Renders the member names and the window bounds once, as the text between variable values. */
  RowEncoder(List<NamedExpression> outputs, GroupCursor cursor) {
    this.cursor = cursor;
    failures = new RowFailures(cursor.capacity);
    text.appendByte('{');
    String separator = "";
    for (NamedExpression output : outputs) {
      JsonOutput.appendSyntax(text, separator);
      separator = ",";
      JsonOutput.appendString(text, output.name());
      text.appendByte(':');
      Expression expression = output.expression();
      Evaluator evaluator = cursor.compiler.compileStored(expression);
      if (expression == Expression.Variable.WINDOW_START
          || expression == Expression.Variable.WINDOW_END) {
        JsonOutput.appendValue(text, evaluator.getResult(), 0);
      } else {
        columns.add(new OutputColumn("column " + output.name(), text.toArray(), evaluator));
        text.setSize(0);
      }
    }
    suffix = text.toArray();
  }

  /**
   * Evaluates the cursor's rows. They must stay loaded until {@link #writeRows} has written all.
   */
  void evaluateRows() {
    evaluatedCount = cursor.rows.count;
    writtenCount = 0;
    failures.clear();
    for (OutputColumn column : columns) {
      failures.collect(column.evaluator.evaluate(cursor.rows), cursor.rows, column.label);
    }
  }

  @Override
  public boolean writeRows(RecordBatchWriter writer) {
    while (writtenCount < evaluatedCount && !writer.isFull()) {
      int row = cursor.rows.rows[writtenCount++];
      text.setSize(0);
      for (OutputColumn column : columns) {
        text.append(column.prefix);
        JsonOutput.appendValue(text, column.values, row);
      }
      text.append(suffix);
      String reason = failures.getReason(row);
      if (reason != null) {
        JsonOutput.appendSyntax(text, ",\"_error\":");
        JsonOutput.appendString(text, reason);
      }
      text.appendByte('}');
      writer.appendRecord(text);
    }
    return writtenCount == evaluatedCount;
  }

  private static final class OutputColumn {
    final String label;
    final byte[] prefix;
    final Evaluator evaluator;
    final ValueVector values;

    OutputColumn(String label, byte[] prefix, Evaluator evaluator) {
      this.label = label;
      this.prefix = prefix;
      this.evaluator = evaluator;
      values = evaluator.getResult();
    }
  }
}
