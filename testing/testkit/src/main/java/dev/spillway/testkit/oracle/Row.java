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
