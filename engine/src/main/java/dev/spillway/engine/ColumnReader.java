package dev.spillway.engine;

import dev.spillway.engine.expression.ExpressionCompiler;
import dev.spillway.engine.json.JsonDecoder;
import dev.spillway.engine.json.migration.EarlierInputRules;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes a vector of records by one list of columns, for the views that read those. */
final class ColumnReader {
  final ExpressionCompiler compiler;

  /** The rows that are valid with these columns. */
  final Selection rows;

  final EarlierInputRules earlierRules;

  private final JsonDecoder decoder;
  private final @Nullable String[] reasonByRow;

  /** {@code createCompiler} receives the function that binds the compiler's inputs. */
  ColumnReader(
      List<Column> columns,
      EpochUnit epochUnit,
      JsonDecoder decoder,
      RecordOrigins origins,
      Function<Function<Expression, ValueVector>, ExpressionCompiler> createCompiler) {
    this.decoder = decoder;
    earlierRules = new EarlierInputRules(decoder);
    int capacity = origins.getCapacity();
    rows = new Selection(capacity);
    reasonByRow = new String[capacity];
    decoder.declareColumns(columns);
    compiler =
        createCompiler.apply(
            reference ->
                reference instanceof Expression.ColumnReference column
                    ? decoder.bindColumn(columns.get(column.index()), capacity, epochUnit)
                    : origins.getVector(reference));
  }

  /** Returns whether the record is valid. */
  boolean decodeRecord(long text, int row) {
    try {
      decoder.decode(text, row);
      reasonByRow[row] = null;
      return true;
    } catch (DataException e) {
      reasonByRow[row] = e.getReason();
      return false;
    }
  }

  /** Returns why the record of {@code row} is invalid, or null. */
  @Nullable String getReason(int row) {
    return reasonByRow[row];
  }

  /** Selects the valid ones of the first {@code rowCount} rows, and discards cached results. */
  void startBatch(int rowCount) {
    rows.count = 0;
    for (int row = 0; row < rowCount; row++) {
      if (reasonByRow[row] == null) {
        rows.rows[rows.count++] = row;
      }
    }
    compiler.startBatch();
  }
}
