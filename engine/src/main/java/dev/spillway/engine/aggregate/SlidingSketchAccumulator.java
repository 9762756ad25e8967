package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.engine.aggregate.sketch.SketchCodec;
import dev.spillway.engine.aggregate.sketch.SlidingRegisters;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** APPROX_COUNT_DISTINCT in a sliding window. */
final class SlidingSketchAccumulator implements SlidingAccumulator {
  /** Null for a group without input. */
  private @Nullable SlidingRegisters[] registersByGroup = {};

  private long registerBytes;

  private interface StepChange {
    void apply(SlidingRegisters registers, int[] entries, int count, int step);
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
  public void addStep(WireReader states, int[] groups, int step) {
    applyStep(states, groups, step, SlidingRegisters::addStep);
  }

  @Override
  public void expireStep(WireReader states, int[] groups, int step) {
    applyStep(states, groups, step, SlidingRegisters::expireStep);
  }

  private void applyStep(WireReader states, int[] groups, int step, StepChange change) {
    SketchCodec codec = new SketchCodec();
    for (int group : groups) {
      int count = codec.readEntries(states);
      SlidingRegisters registers = registersByGroup[group];
      registerBytes -= registers == null ? 0 : registers.getMemoryBytes();
      registers = registers == null ? new SlidingRegisters() : registers;
      change.apply(registers, codec.getEntries(), count, step);
      boolean isEmpty = registers.getUsedCount() == 0;
      registersByGroup[group] = isEmpty ? null : registers;
      registerBytes += isEmpty ? 0 : registers.getMemoryBytes();
    }
  }

  @Override
  public void load(int group, ValueVector result, int row) {
    SlidingRegisters registers = registersByGroup[group];
    result.setRaw(row, registers == null ? 0 : registers.estimateCount());
  }

  @Override
  public void loadWith(
      int group, Accumulator pending, int pendingGroup, ValueVector result, int row) {
    result.setRaw(
        row, ((SketchAccumulator) pending).estimateUnion(pendingGroup, registersByGroup[group]));
  }
}
