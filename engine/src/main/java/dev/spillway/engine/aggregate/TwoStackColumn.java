package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Slides an aggregate that has no inverse, such as MAX, with three merges for each group of a step,
 * whatever the window's length. See journal/running-state.md.
 *
 * <p>The invariant: the window is the older steps of the <em>front</em>, followed by the newer ones
 * of the <em>back</em>. Each has an accumulator with all its steps, and a result merges the two. A
 * new step joins the back. When the front is empty, a <em>flip</em> moves the back's steps to it,
 * the newest first, and saves for each step the states that its groups had before. Expiring that
 * step restores those states.
 *
 * <p>For example, the back has the steps 5, 9 and 2 of one group's MAX. The flip merges 2, 9 and 5,
 * and saves NULL, 2 and 9. The front is then 9. It becomes 9, 2 and NULL as the steps expire.
 */
final class TwoStackColumn implements RunningColumn {
  private final Aggregate aggregate;
  private final Accumulator front;
  private final Accumulator back;

  /** For each step: the length of its own states, and the saved states. */
  private final RecordStack frontSteps = new RecordStack();

  /** For each step: its groups and their states. */
  private final RecordStack backSteps = new RecordStack();

  /** A flip is due at each multiple of {@code stepCount} after this step. */
  private final int firstFlipStep;

  private final int stepCount;
  private int backPeriod;

  TwoStackColumn(Aggregate aggregate, int stepCount, double phase) {
    this.aggregate = aggregate;
    this.stepCount = stepCount;
    firstFlipStep = (int) (phase * stepCount);
    front = Accumulator.create(aggregate);
    back = Accumulator.create(aggregate);
  }

  @Override
  public void grow(int capacity) {
    front.grow(capacity);
    back.grow(capacity);
  }

  @Override
  public long getMemoryBytes() {
    return front.getMemoryBytes()
        + back.getMemoryBytes()
        + frontSteps.getMemoryBytes()
        + backSteps.getMemoryBytes();
  }

  @Override
  public int getMaxValueBytes() {
    return Math.max(front.getMaxValueBytes(), back.getMaxValueBytes());
  }

  @Override
  public void addStep(WireReader states, int[] groups, int step) {
    // If only expiry caused flips, all tables of a view would have theirs in the same step.
    int period = Math.floorDiv(step - firstFlipStep, stepCount);
    if (period != backPeriod && frontSteps.isEmpty()) {
      flip();
    }
    backPeriod = period;
    ByteBuffer unread = states.peekRemaining();
    back.merge(states, groups);
    ByteBuffer added = unread.limit(unread.remaining() - states.remaining());
    backSteps.push(writeGroups(groups).writeRaw(added).toBuffer());
  }

  @Override
  public void expireStep(WireReader states, int[] groups, int step) {
    if (frontSteps.isEmpty()) {
      flip();
    }
    WireReader saved = new WireReader(frontSteps.pop());
    states.readRaw(saved.readVarInt());
    for (int group : groups) {
      front.clear(group);
    }
    front.merge(saved, groups);
  }

  @Override
  public void load(int[] groups, @Nullable Operand pending, ValueVector result) {
    Operand older = new Operand(front, groups);
    Operand newer = new Operand(back, groups);
    RunningColumn.loadMerged(
        aggregate,
        pending == null ? List.of(older, newer) : List.of(older, newer, pending),
        result);
  }

  @Override
  public List<RecordStack> listStacks() {
    return List.of(frontSteps, backSteps);
  }

  private void flip() {
    while (!backSteps.isEmpty()) {
      WireReader step = new WireReader(backSteps.pop());
      int[] groups = new int[step.readVarInt()];
      for (int index = 0; index < groups.length; index++) {
        groups[index] = step.readVarInt();
        back.clear(groups[index]);
      }
      WireWriter saved = new WireWriter(step.remaining() + 16).writeVarInt(step.remaining());
      front.write(saved, groups);
      frontSteps.push(saved.toBuffer());
      front.merge(step, groups);
    }
  }

  private static WireWriter writeGroups(int[] groups) {
    WireWriter writer = new WireWriter(16 + 8 * groups.length).writeVarInt(groups.length);
    for (int group : groups) {
      writer.writeVarInt(group);
    }
    return writer;
  }
}
