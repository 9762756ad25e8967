package dev.spillway.engine.expression;

import dev.spillway.engine.json.RowText;
import dev.spillway.engine.mirror.KeyBatch;
import dev.spillway.engine.mirror.MirrorSource;
import dev.spillway.engine.mirror.MirrorVersion;
import dev.spillway.engine.mirror.PackedRow;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The joins before the aggregate of one executor, and the versions that its current task reads. The
 * value of such a lookup is a {@link PackedRow}. Without open versions, as in a warm-up, all tables
 * are empty.
 */
public final class JoinedTables {
  private final List<MirrorLookup> lookups = new ArrayList<>();
  private long maxRowBytes;

  private static final class MirrorLookup implements Evaluator, RowFunction {
    private final String mirrorName;
    private final ValueVector[] keyVectors;
    private final ValueVector result;

    /** Passes on the rows whose key is neither NULL nor failed, and decides the others. */
    private final Evaluator keyCollector;

    private final KeyBatch keys;
    private final int[] rowByKeyIndex;
    private @Nullable MirrorVersion version;

    MirrorLookup(String mirrorName, Evaluator[] keyEvaluators, ValueVector result) {
      this.mirrorName = mirrorName;
      this.result = result;
      keyVectors = CallEvaluator.getResults(keyEvaluators);
      keyCollector = new CallEvaluator(keyEvaluators, result, this, true);
      keys = new KeyBatch(result.values.length);
      rowByKeyIndex = new int[result.values.length];
    }

    @Override
    public ValueVector getResult() {
      return result;
    }

    @Override
    public void apply(int row) {
      RowText.appendKey(keys.getText(), keyVectors, row);
      rowByKeyIndex[keys.finishKey()] = row;
    }

    @Override
    public ValueVector evaluate(Selection selection) {
      keys.clear();
      keyCollector.evaluate(selection);
      if (version != null) {
        version.copyRows(keys, result.arena);
      }
      for (int index = 0; index < keys.getKeyCount(); index++) {
        long packedRow = keys.getRow(index);
        result.values[rowByKeyIndex[index]] = packedRow;
        result.states[rowByKeyIndex[index]] =
            packedRow < 0 ? ValueVector.NULL : ValueVector.PRESENT;
      }
      return result;
    }
  }

  private record FieldReader(ValueVector rows, int fieldIndex, ValueVector result)
      implements RowFunction {
    @Override
    public void apply(int row) {
      PackedRow.readField(rows.values[row], fieldIndex, result, row);
    }
  }

  Evaluator compileLookup(Expression call, Evaluator[] arguments, ValueVector result) {
    int keyStart = arguments.length - Lookup.fromCall(call).keys().size();
    Evaluator[] keys = Arrays.copyOfRange(arguments, keyStart, arguments.length);
    lookups.add(new MirrorLookup(Projection.fromCall(call).name(), keys, result));
    return lookups.getLast();
  }

  /** Binds ITEM of a lookup. */
  static RowFunction bindField(ValueVector[] arguments, ValueVector result) {
    List<DataType.Field> fields = arguments[0].type.fields();
    int index = 0;
    while (!fields.get(index).name().equals(arguments[1].getString(0))) {
      index++;
    }
    return new FieldReader(arguments[0], index, result);
  }

  public boolean isEmpty() {
    return lookups.isEmpty();
  }

  /**
   * Opens a version of each table. If {@code source} lacks one, it opens none and returns false.
   */
  public boolean tryOpenVersions(MirrorSource source, long versionMillis) {
    closeVersions();
    for (MirrorLookup lookup : lookups) {
      MirrorVersion version = source.openVersion(lookup.mirrorName, versionMillis);
      if (version == null) {
        closeVersions();
        return false;
      }
      lookup.version = version;
      maxRowBytes += version.getMaxRowBytes();
    }
    return true;
  }

  /** Returns a bound of the bytes that all lookups of one record add to the arena. */
  public long getMaxRowBytes() {
    return maxRowBytes;
  }

  /** Idempotent. */
  public void closeVersions() {
    maxRowBytes = 0;
    for (MirrorLookup lookup : lookups) {
      if (lookup.version != null) {
        lookup.version.close();
        lookup.version = null;
      }
    }
  }
}
