package dev.spillway.testkit.oracle;

import dev.spillway.testkit.workload.View;
import java.math.BigDecimal;
import java.util.StringJoiner;

/**
 * A result row without its window bounds, in the order of {@link View#getColumns}. Decimals are in
 * cents, and a column that the view does not have is 0.
 */
public record Row(long key, long first, long second, long third) {
  /** The value of a NULL column. */
  public static final long NULL = Long.MIN_VALUE;

  public String describe(View view) {
    long[] values = {key, first, second, third};
    StringJoiner text = new StringJoiner(", ", "{", "}");
    for (int index = 0; index < view.getColumns().size(); index++) {
      String column = view.getColumns().get(index);
      BigDecimal value = BigDecimal.valueOf(values[index], View.isDecimal(column) ? 2 : 0);
      text.add(column + "=" + (values[index] == NULL ? "null" : value));
    }
    return text.toString();
  }
}
