package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.aggregate.sketch.MergedRegisters;
import dev.spillway.engine.aggregate.sketch.Registers;
import dev.spillway.engine.aggregate.sketch.SketchCodec;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** APPROX_COUNT_DISTINCT. Stored states depend on {@link #hashValue}, so that cannot change. */
final class SketchAccumulator implements LargeAccumulator {
  private static final MergedRegisters NO_INPUT = new MergedRegisters();

  /** Null for a group without input. */
  private @Nullable MergedRegisters[] registersByGroup = {};

  private long registerBytes;

  @Override
  public SlidingAccumulator createSliding() {
    return new SlidingSketchAccumulator();
  }

  @Override
  public void grow(int capacity) {
    registersByGroup = Arrays.copyOf(registersByGroup, capacity);
  }

  @Override
  public long getMemoryBytes() {
    return 4L * registersByGroup.length + registerBytes;
  }

  @Override
  public void addRows(ValueVector input, Selection selection, int[] groupByRow) {
    int[] entry = new int[1];
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      if (!input.isAbsent(row)) {
        entry[0] = Registers.toEntry(hashValue(input, row));
        addEntries(groupByRow[row], entry, 1);
      }
    }
  }

  /** Ends with the finalizer of SplitMix64, which makes consecutive integers independent. */
  private static long hashValue(ValueVector input, int row) {
    long value = input.values[row];
    long hash =
        input.isSlice(row)
            ? Bytes.computeHash(
                input.arena.getArray(), ByteArena.getOffset(value), ByteArena.getLength(value), 0)
            : KeyEncoding.toSortable(input.type, value);
    hash = (hash + 1) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 31);
  }

  private void addEntries(int group, int[] entries, int count) {
    MergedRegisters registers = registersByGroup[group];
    if (registers == null) {
      registers = new MergedRegisters();
      registersByGroup[group] = registers;
    } else {
      registerBytes -= registers.getMemoryBytes();
    }
    registers.addEntries(entries, count);
    registerBytes += registers.getMemoryBytes();
  }

  @Override
  public int countValueBytes(int[] groups) {
    long byteCount = 0;
    for (int group : groups) {
      Registers registers = registersByGroup[group];
      byteCount += registers == null ? 0 : 2L * registers.getUsedCount();
    }
    return Math.clamp(byteCount, 0, Integer.MAX_VALUE);
  }

  @Override
  public void write(WireWriter writer, int[] groups) {
    for (int group : groups) {
      MergedRegisters registers = Objects.requireNonNullElse(registersByGroup[group], NO_INPUT);
      SketchCodec.writeEntries(writer, registers.listEntries(), registers.getUsedCount());
    }
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    SketchCodec codec = new SketchCodec();
    for (int group : groups) {
      int count = codec.readEntries(reader);
      if (count > 0) {
        addEntries(group, codec.getEntries(), count);
      }
    }
  }

  @Override
  public void validate(WireReader reader, int groupCount, DataType type) {
    SketchCodec codec = new SketchCodec();
    for (int index = 0; index < groupCount; index++) {
      var _ = codec.readEntries(reader);
    }
  }

  @Override
  public void load(int group, ValueVector result, int row) {
    result.setRaw(row, estimateUnion(group, null));
  }

  @Override
  public void loadWith(
      int group, Accumulator pending, int pendingGroup, ValueVector result, int row) {
    result.setRaw(
        row, ((SketchAccumulator) pending).estimateUnion(pendingGroup, registersByGroup[group]));
  }

  /**
   * Returns the estimate of {@code group} after a merge with {@code other}, and changes neither.
   */
  long estimateUnion(int group, @Nullable Registers other) {
    MergedRegisters own = Objects.requireNonNullElse(registersByGroup[group], NO_INPUT);
    return other == null ? own.estimateCount() : other.estimateUnion(own);
  }
}
