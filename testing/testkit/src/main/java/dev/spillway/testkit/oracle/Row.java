package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.Column;
import dev.spillway.testkit.workload.View;
import java.util.List;
import java.util.StringJoiner;

/**
 * A result row without its window bounds: the key of {@link View#packKey}, and the values in the
 * order of {@link View#valueColumns}. A column that the view does not have is 0.
 */
public record Row(long key, long first, long second, long third) {
  /** The value of a NULL column. */
  public static final long NULL = Long.MIN_VALUE;

  /** Returns whether {@code actual} is a correct result for this exact row of the same key. */
  public boolean isSatisfiedBy(Row actual, View view) {
    List<Column> columns = view.valueColumns();
    return equals(actual)
        || (columns.get(0).isCorrectValue(first, actual.first)
            && columns.get(1).isCorrectValue(second, actual.second)
            && third == actual.third);
  }

  public String describe(View view) {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    appendColumns(text, view.keyColumns(), view.unpackKey(key));
    appendColumns(text, view.valueColumns(), first, second, third);
    return text.toString();
  }

  private static void appendColumns(StringJoiner text, List<Column> columns, long... values) {
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      text.add(
          column.name()
              + "="
              + (values[index] == NULL ? "null" : column.formatValue(values[index])));
    }
  }
}
