package dev.spillway.engine.result;

import dev.spillway.engine.expression.Evaluator;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.RowFailures;
import java.util.List;

/** Encodes the ORDER BY values of a cursor's rows as bytes whose unsigned order is their rank. */
final class SortKeyEncoder {
  private final List<SortKey> sortKeys;
  private final GroupCursor cursor;
  private final Evaluator[] evaluators;
  private final ByteArena groupKey = new ByteArena(64);

  SortKeyEncoder(List<SortKey> sortKeys, GroupCursor cursor) {
    this.sortKeys = sortKeys;
    this.cursor = cursor;
    evaluators =
        sortKeys.stream()
            .map(key -> cursor.compiler.compileStored(key.expression()))
            .toArray(Evaluator[]::new);
  }

  /** Evaluates the cursor's rows, and removes those that fail. */
  void evaluateRows(RowFailures failures) {
    for (Evaluator evaluator : evaluators) {
      failures.collect(evaluator.evaluate(cursor.rows), cursor.rows, "ORDER BY");
    }
    failures.removeFailedRows(cursor.rows);
  }

  /** Appends the value of the sort key at {@code keyIndex} of an evaluated row. */
  void appendValue(ByteArena output, int keyIndex, int row) {
    SortKey key = sortKeys.get(keyIndex);
    KeyEncoding.appendSortKey(
        output, evaluators[keyIndex].getResult(), row, key.descending(), key.nullsFirst());
  }

  /** Loads {@code group}, whose sort keys must not fail, and returns all of them. */
  byte[] encodeGroup(int group) {
    cursor.load(new int[] {group}, 0);
    groupKey.setSize(0);
    for (int keyIndex = 0; keyIndex < evaluators.length; keyIndex++) {
      evaluators[keyIndex].evaluate(cursor.rows);
      appendValue(groupKey, keyIndex, 0);
    }
    return groupKey.toArray();
  }
}
