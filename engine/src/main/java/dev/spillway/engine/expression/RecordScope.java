package dev.spillway.engine.expression;

import dev.spillway.engine.json.CollectionIndex;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.ArrayList;
import java.util.List;

/**
 * What the rows of an UNNEST share with the other rows of their record: the built-in calls that
 * read no element, and the indexes of its collections. Computing those for each row would take a
 * time that is quadratic in the record's size.
 */
public final class RecordScope {
  private static final int NO_RECORD = -1;

  final CollectionIndex collections;

  /** Its rows are records. */
  private final ExpressionCompiler compiler;

  private final int[] recordByRow;
  private final Selection records;
  private final List<RecordValue> values = new ArrayList<>();

  /**
   * @param compiler compiles over the records, and has no other user
   * @param recordByRow ascends; the owner fills it before each evaluation of rows
   */
  public RecordScope(ExpressionCompiler compiler, ByteArena arena, int[] recordByRow) {
    this.compiler = compiler;
    this.recordByRow = recordByRow;
    collections = new CollectionIndex(arena);
    records = new Selection(recordByRow.length);
  }

  /** Returns whether {@code call} has the same value in all rows of a record, without any UDF. */
  static boolean isShared(Expression call) {
    return !call.containsMatch(
        node -> node instanceof Expression.ElementReference || node instanceof Expression.UdfCall);
  }

  /** Returns an evaluator over rows that computes {@code call} once per record. */
  Evaluator compileShared(Expression call, Demand demand) {
    RecordValue value = new RecordValue(compiler.compile(call, demand));
    values.add(value);
    return value;
  }

  /** Discards the values that are not retained. Call it whenever the arena is truncated. */
  public void startBatch() {
    compiler.startBatch();
  }

  /**
   * Computes the values that the rows of {@code record} have needed so far, for its further rows.
   * The arena must keep their strings until {@link #releaseValues}.
   */
  public void retainValues(int record) {
    for (RecordValue value : values) {
      value.retain(record);
    }
  }

  public void releaseValues() {
    for (RecordValue value : values) {
      value.lastRecord = NO_RECORD;
      value.retainedRecord = NO_RECORD;
    }
  }

  /** Call it before the text of the records changes. */
  public void releaseIndexes() {
    collections.clear();
  }

  /** Evaluates only the records of the selected rows, so that a guard still skips the call. */
  private final class RecordValue implements Evaluator {
    private final Evaluator source;
    private final ValueVector result;
    private final ValueVector retained;
    private int lastRecord = NO_RECORD;
    private int retainedRecord = NO_RECORD;

    RecordValue(Evaluator source) {
      this.source = source;
      ValueVector vector = source.getResult();
      result = new ValueVector(vector.type, vector.arena, recordByRow.length, vector.epochUnit);
      retained = new ValueVector(vector.type, vector.arena, 1);
    }

    @Override
    public ValueVector getResult() {
      return result;
    }

    @Override
    public ValueVector evaluate(Selection selection) {
      records.count = 0;
      for (int index = 0; index < selection.count; index++) {
        int record = recordByRow[selection.rows[index]];
        if (record != retainedRecord && (index == 0 || record != lastRecord)) {
          records.rows[records.count++] = record;
        }
        lastRecord = record;
      }
      ValueVector computed = source.evaluate(records);
      for (int index = 0; index < selection.count; index++) {
        int row = selection.rows[index];
        boolean isRetained = recordByRow[row] == retainedRecord;
        result.copyRow(row, isRetained ? retained : computed, isRetained ? 0 : recordByRow[row]);
      }
      return result;
    }

    void retain(int record) {
      if (lastRecord == record && retainedRecord != record) {
        records.rows[0] = record;
        records.count = 1;
        retained.copyRow(0, source.evaluate(records), record);
        retainedRecord = record;
      }
    }
  }
}
