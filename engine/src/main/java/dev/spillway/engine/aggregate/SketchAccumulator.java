package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.aggregate.sketch.DenseRegisters;
import dev.spillway.engine.aggregate.sketch.Registers;
import dev.spillway.engine.aggregate.sketch.SparseRegisters;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * APPROX_COUNT_DISTINCT. One instance either merges states or holds steps, but not both.
 *
 * <p>A stored state is the number of used registers and their entries, in ascending order. Each has
 * the number of unused registers since the previous one in place of its index, which makes it one
 * or two bytes. Stored states depend on {@link #hashValue}, so that cannot change.
 */
final class SketchAccumulator implements LargeAccumulator, SlidingAccumulator {
  /** More sparse entries would take as much memory as dense registers. */
  private static final int MAX_SPARSE_COUNT = 640;

  /** Null for a group without input. */
  private @Nullable Registers[] registersByGroup = {};

  private long registerBytes;

  @Override
  public SlidingAccumulator createSliding() {
    return new SketchAccumulator();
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
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      if (!input.isAbsent(row)) {
        Registers registers = prepareMerge(groupByRow[row], 1);
        registers.addEntry(Registers.toEntry(hashValue(input, row)));
        putRegisters(groupByRow[row], registers);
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

  /** As {@link #takeRegisters}, in the form that suits {@code addedCount} further entries. */
  private Registers prepareMerge(int group, int addedCount) {
    Registers registers = takeRegisters(group);
    if (registers instanceof SparseRegisters sparse) {
      if (sparse.getUsedCount() + addedCount > MAX_SPARSE_COUNT) {
        return new DenseRegisters(sparse);
      }
      sparse.reserve(addedCount);
    }
    return registers;
  }

  /** Returns the group's registers for a change, which must end with {@link #putRegisters}. */
  private Registers takeRegisters(int group) {
    Registers registers = registersByGroup[group];
    if (registers == null) {
      return new SparseRegisters();
    }
    registerBytes -= registers.getMemoryBytes();
    return registers;
  }

  private void putRegisters(int group, Registers registers) {
    boolean isEmpty = registers.getUsedCount() == 0;
    registersByGroup[group] = isEmpty ? null : registers;
    registerBytes += isEmpty ? 0 : registers.getMemoryBytes();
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
      Registers registers = registersByGroup[group];
      int[] entries = registers == null ? new int[0] : registers.listEntries();
      writer.writeVarInt(entries.length);
      int nextRegister = 0;
      for (int entry : entries) {
        writer.writeVarInt(entry - Registers.createEntry(nextRegister, 0));
        nextRegister = Registers.getEntryRegister(entry) + 1;
      }
    }
  }

  private static int[] readEntries(WireReader reader) {
    int[] entries = new int[reader.readCount()];
    int nextRegister = 0;
    for (int index = 0; index < entries.length; index++) {
      int relativeEntry = reader.readVarInt();
      int register = nextRegister + Registers.getEntryRegister(relativeEntry);
      int rank = Registers.getEntryRank(relativeEntry);
      if (register >= Registers.REGISTER_COUNT || rank == 0 || rank > Registers.MAX_RANK) {
        throw new FormatException("a sketch has the rank " + rank + " in register " + register);
      }
      entries[index] = Registers.createEntry(register, rank);
      nextRegister = register + 1;
    }
    return entries;
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    for (int group : groups) {
      int[] entries = readEntries(reader);
      Registers registers = prepareMerge(group, entries.length);
      for (int entry : entries) {
        registers.addEntry(entry);
      }
      putRegisters(group, registers);
    }
  }

  @Override
  public void addStep(WireReader states, int[] groups, int step) {
    for (int group : groups) {
      int[] entries = readEntries(states);
      SparseRegisters registers = (SparseRegisters) takeRegisters(group);
      registers.reserve(entries.length);
      for (int entry : entries) {
        registers.addStepEntry(entry, step);
      }
      putRegisters(group, registers);
    }
  }

  @Override
  public void expireStep(WireReader states, int[] groups, int step) {
    for (int group : groups) {
      SparseRegisters registers = (SparseRegisters) takeRegisters(group);
      int[] entries = readEntries(states);
      for (int entry : entries) {
        registers.removeStepEntry(entry, step);
      }
      registers.shrink();
      putRegisters(group, registers);
    }
  }

  @Override
  public void validate(WireReader reader, int groupCount, DataType type) {
    for (int index = 0; index < groupCount; index++) {
      var _ = readEntries(reader);
    }
  }

  @Override
  public void load(int group, ValueVector result, int row) {
    Registers registers = registersByGroup[group];
    result.setRaw(row, registers == null ? 0 : registers.estimateCount());
  }

  @Override
  public void loadWith(
      int group, Accumulator pending, int pendingGroup, ValueVector result, int row) {
    Registers registers = registersByGroup[group];
    Registers pendingRegisters = ((SketchAccumulator) pending).registersByGroup[pendingGroup];
    if (registers == null) {
      pending.load(pendingGroup, result, row);
    } else if (pendingRegisters == null) {
      load(group, result, row);
    } else {
      result.setRaw(row, registers.estimateUnion(pendingRegisters));
    }
  }

  @Override
  public void setHelperThreads(List<? extends Executor> threads) {
    // A group has at most 16,384 registers, which one thread merges in microseconds.
  }
}
