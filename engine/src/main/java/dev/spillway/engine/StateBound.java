package dev.spillway.engine;

import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.batch.DecompressedSize;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.KeyEncoding;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the state that a batch can add to the outputs of a table, before it is aggregated: every
 * record may be a new group of every view, or a dead letter. A string expression is assumed to be
 * no longer than the string columns that it reads, plus {@link #COMPUTED_STRING_BYTES}.
 */
public final class StateBound {
  private static final int COMPUTED_STRING_BYTES = 64;

  /** The compressed members of a dead letter other than its payload. */
  private static final int DEAD_LETTER_BYTES = 16;

  /** The longest key encoding of a number, and the framing of a string. */
  private static final int MAX_SCALAR_BYTES = 17;

  private long bytesPerRecord = DEAD_LETTER_BYTES;

  /** How often the most used string column is stored. The columns share the record's bytes. */
  private int stringCopyCount;

  public StateBound(TablePlan plan) {
    Map<Integer, Integer> copyCountByColumn = new HashMap<>();
    for (ViewDefinition view : plan.views()) {
      bytesPerRecord += GroupTable.getBytesPerGroup(view);
      for (Expression key : view.groupKeys()) {
        bytesPerRecord +=
            view.groupKeys().size() == 1 && KeyEncoding.isFixedWidth(key.type())
                ? 0
                : MAX_SCALAR_BYTES;
        includeValue(key, copyCountByColumn);
      }
      for (Aggregate aggregate : view.aggregates()) {
        if (aggregate.type().kind() == TypeKind.STRING) {
          includeValue(aggregate.argument(), copyCountByColumn);
        }
      }
    }
  }

  /** {@code sizes} is used only if a view stores strings from the input. */
  public long computeBytes(ByteBuffer batch, int recordCount, DecompressedSize sizes) {
    long stringBytes = stringCopyCount == 0 ? 0 : stringCopyCount * sizes.computeUpperBound(batch);
    return bytesPerRecord * recordCount + Math.max(stringBytes, batch.remaining());
  }

  private void includeValue(Expression value, Map<Integer, Integer> copyCountByColumn) {
    if (value.type().kind() != TypeKind.STRING) {
      return;
    }
    if (value instanceof Expression.ColumnReference column) {
      int copyCount = copyCountByColumn.merge(column.index(), 1, Integer::sum);
      stringCopyCount = Math.max(stringCopyCount, copyCount);
    } else {
      bytesPerRecord += COMPUTED_STRING_BYTES;
      value.arguments().forEach(argument -> includeValue(argument, copyCountByColumn));
    }
  }
}
