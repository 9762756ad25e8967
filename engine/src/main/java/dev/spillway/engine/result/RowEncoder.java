package dev.spillway.engine.result;

import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.expression.Evaluator;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.RowFailures;
import dev.spillway.engine.vector.ValueVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Evaluates a view's output columns and writes one JSON object per row. A column that fails is
 * null, and the row then has an extra member {@code _error} with the column and the cause. The
 * record's key is an object with {@link ViewDefinition#listKeyOutputs}, copied from the row.
 */
final class RowEncoder {
  /** Even thousands of such columns add little to the limit of a row. */
  private static final int MAX_UNCHECKED_BYTES = 1 << 10;

  private final GroupCursor cursor;
  private final OutputColumn[] columns;

  /** The text after the last variable column, without the closing brace. */
  private final byte[] suffix;

  /** The most bytes of a row whose values are all short integers. */
  private final int shortRowBytes;

  private final boolean hasTextColumn;
  private final RowFailures failures;
  private final ByteArena text = new ByteArena(256);
  private final ByteArena key = new ByteArena(64);
  private int evaluatedCount;
  private int writtenCount;

  /** Renders the member names and the window bounds once, as the text between variable values. */
  RowEncoder(ViewDefinition view, GroupCursor cursor) {
    this.cursor = cursor;
    failures = new RowFailures(cursor.capacity);
    text.appendByte('{');
    List<OutputColumn> variableColumns = new ArrayList<>();
    String separator = "";
    Set<String> keyNames =
        view.listKeyOutputs().stream().map(NamedExpression::name).collect(Collectors.toSet());
    for (NamedExpression output : view.outputs()) {
      JsonOutput.appendSyntax(text, separator);
      separator = ",";
      int nameStart = text.getSize();
      JsonOutput.appendString(text, output.name());
      text.appendByte(':');
      Expression expression = output.expression();
      Evaluator evaluator = cursor.compiler.compileStored(expression);
      if (expression == Expression.Variable.WINDOW_START
          || expression == Expression.Variable.WINDOW_END) {
        JsonOutput.appendValue(text, evaluator.getResult(), 0);
      } else {
        int keyStart = keyNames.contains(output.name()) ? nameStart : -1;
        variableColumns.add(
            new OutputColumn("column " + output.name(), text.toArray(), keyStart, evaluator));
        text.setSize(0);
      }
    }
    suffix = text.toArray();
    columns = variableColumns.toArray(OutputColumn[]::new);
    hasTextColumn = variableColumns.stream().anyMatch(column -> column.values.isText());
    shortRowBytes =
        suffix.length
            + variableColumns.stream().mapToInt(column -> column.prefix.length + Long.BYTES).sum();
  }

  /** Evaluates the cursor's rows. They must be loaded in each call of {@link #writeRows}. */
  void evaluateRows() {
    evaluatedCount = cursor.rows.count;
    writtenCount = 0;
    evaluateColumns();
  }

  boolean hasUnwrittenRows() {
    return writtenCount < evaluatedCount;
  }

  void releaseBuffers() {
    text.setSize(0);
    text.shrink(0);
    key.shrink(0);
  }

  /** As {@link #evaluateRows} after a reload of the same rows. Written rows are not repeated. */
  void evaluateColumns() {
    failures.clear();
    for (OutputColumn column : columns) {
      failures.collect(column.evaluator.evaluate(cursor.rows), cursor.rows, column.label);
    }
  }

  /**
   * Appends rows until {@code writer} is full or {@code canAppend} fails. Returns true if none
   * remains.
   */
  boolean writeRows(RecordBatchWriter writer, IntPredicate canAppend) {
    if (!hasTextColumn) {
      writer.preferNearMatches();
    }
    while (hasUnwrittenRows()
        && !writer.isFull()
        && canAppend.test(cursor.rows.rows[writtenCount])) {
      int row = cursor.rows.rows[writtenCount++];
      renderColumns(row);
      String reason = failures.getReason(row);
      if (reason != null) {
        JsonOutput.appendSyntax(text, ",\"_error\":");
        JsonOutput.appendString(text, reason);
      }
      text.appendByte('}');
      writer.appendRecord(key, text);
      text.clearAndTrim();
      key.clearAndTrim();
    }
    return !hasUnwrittenRows();
  }

  /** Fills {@link #text} up to the closing brace, and {@link #key}. */
  private void renderColumns(int row) {
    text.setSize(0);
    key.setSize(0);
    byte[] bytes = text.reserve(shortRowBytes);
    int position = 0;
    for (OutputColumn column : columns) {
      int memberStart = position + column.keyStart;
      System.arraycopy(column.prefix, 0, bytes, position, column.prefix.length);
      position += column.prefix.length;
      long value = column.values.values[row];
      if (column.isInteger
          && column.values.states[row] == ValueVector.PRESENT
          && value >= 0
          && value <= JsonOutput.MAX_SHORT_INTEGER) {
        position = JsonOutput.writeShortInteger(bytes, position, value);
      } else if (column.values.isAbsent(row)) {
        position = JsonOutput.writeNull(bytes, position);
      } else {
        text.setSize(position);
        appendColumn(column, row);
        position = text.getSize();
        bytes = text.reserve(shortRowBytes);
      }
      if (column.keyStart >= 0) {
        key.appendByte(key.getSize() == 0 ? '{' : ',');
        key.append(bytes, memberStart, position - memberStart);
      }
    }
    if (key.getSize() > 0) {
      key.appendByte('}');
    }
    System.arraycopy(suffix, 0, bytes, position, suffix.length);
    text.setSize(position + suffix.length);
  }

  private void appendColumn(OutputColumn column, int row) {
    ValueVector values = column.values;
    if (values.type.kind() == TypeKind.STRING
        && ByteArena.getLength(values.values[row]) > MAX_UNCHECKED_BYTES) {
      long byteCount = JsonOutput.countStringBytes(values.arena, values.values[row]);
      if (text.getSize() + byteCount > cursor.maxRowBytes) {
        failures.add(
            row,
            "%s: the row exceeds the limit of %d bytes"
                .formatted(column.label, cursor.maxRowBytes));
        JsonOutput.appendSyntax(text, "null");
        return;
      }
      text.reserve((int) byteCount);
    }
    int start = text.getSize();
    JsonOutput.appendValue(text, values, row);
    if (values.type.kind().isJsonText()) {
      JsonOutput.replaceLineEnds(text.getArray(), start, text.getSize());
    }
  }

  private static final class OutputColumn {
    final String label;
    final byte[] prefix;

    /** The index of the member name in {@link #prefix} for a column of the key, or -1. */
    final int keyStart;

    final Evaluator evaluator;
    final ValueVector values;
    final boolean isInteger;

    OutputColumn(String label, byte[] prefix, int keyStart, Evaluator evaluator) {
      this.keyStart = keyStart;
      this.label = label;
      this.prefix = prefix;
      this.evaluator = evaluator;
      values = evaluator.getResult();
      isInteger = values.type.kind() == TypeKind.INT || values.type.kind() == TypeKind.BIGINT;
    }
  }
}
