package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.StepAssignment;
import dev.spillway.engine.vector.RadixSorter;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The index of a {@link dev.spillway.engine.plan.Collector}. A group is a step together with a key
 * of the view. It has the hash of that key alone, so it is in the view's key group, and groups sort
 * by step first.
 *
 * <p>The encoding is a prefix with the steps, and then that of the distinct keys. For the groups of
 * one step, the rest is therefore exactly what the view's own index reads.
 */
public final class StepKeyIndex implements KeyIndex {
  private final StepAssignment assignment;
  private final KeyIndex keys;
  private final LongKeyIndex steps = new LongKeyIndex();

  /** Its keys are the number of a step in the high half, and that of a key in the low half. */
  private final LongKeyIndex pairs = new LongKeyIndex();

  /** For {@link #listDistinct}. All elements are 0 between its calls. */
  private int[] positionByNumber = new int[0];

  StepKeyIndex(StepAssignment assignment, KeyIndex keys) {
    this.assignment = assignment;
    this.keys = keys;
  }

  /** Converts encoded groups of one step into those of a table of the collector's view. */
  public static ByteBuffer removeStep(ByteBuffer encodedGroups) {
    WireReader reader = new WireReader(encodedGroups);
    WireWriter writer = new WireWriter(encodedGroups.remaining()).writeVarInt(reader.readVarInt());
    reader.readBuffer();
    return writer.writeRaw(reader.peekRemaining()).toBuffer();
  }

  long getStepStart(int group) {
    return steps.getKey(getStepNumber(group));
  }

  @Override
  public int getSize() {
    return pairs.getSize();
  }

  @Override
  public long getMemoryBytes() {
    return keys.getMemoryBytes()
        + steps.getMemoryBytes()
        + pairs.getMemoryBytes()
        + 4L * positionByNumber.length;
  }

  /** The last of {@code vectors} has the event times, which must be in the assignment's span. */
  @Override
  public void addRows(ValueVector[] vectors, Selection selection, int[] groupByRow) {
    keys.addRows(Arrays.copyOf(vectors, vectors.length - 1), selection, groupByRow);
    long[] times = vectors[vectors.length - 1].values;
    long startMillis = 0;
    long endMillis = 0;
    int step = 0;
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      if (times[row] < startMillis || times[row] >= endMillis) {
        startMillis = assignment.getStepStart(times[row]);
        endMillis = assignment.window().getStepEnd(startMillis);
        step = steps.findOrAdd(startMillis);
      }
      groupByRow[row] = findOrAdd(step, groupByRow[row]);
    }
  }

  @Override
  public int countKeyBytes(int[] groups) {
    return keys.countKeyBytes(listKeyNumbers(groups));
  }

  @Override
  public int getMaxKeyBytes() {
    return keys.getMaxKeyBytes();
  }

  @Override
  public void write(WireWriter writer, int[] groups) {
    int[] stepPositions = listStepNumbers(groups);
    int[] distinctSteps = listDistinct(stepPositions, steps.getSize());
    int[] keyPositions = listKeyNumbers(groups);
    int[] distinctKeys =
        distinctSteps.length <= 1 ? keyPositions : listDistinct(keyPositions, keys.getSize());
    WireWriter prefix = new WireWriter().writeVarInt(distinctSteps.length);
    for (int step : distinctSteps) {
      prefix.writeVarLong(steps.getKey(step));
    }
    if (distinctSteps.length > 1) {
      prefix.writeVarInt(distinctKeys.length);
      for (int index = 0; index < groups.length; index++) {
        prefix.writeVarInt(stepPositions[index]).writeVarInt(keyPositions[index]);
      }
    }
    keys.write(writer.writeBytes(prefix.toBuffer()), distinctKeys);
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    WireReader prefix = new WireReader(reader.readBuffer());
    int[] stepNumbers = new int[prefix.readCount()];
    for (int index = 0; index < stepNumbers.length; index++) {
      stepNumbers[index] = steps.findOrAdd(prefix.readVarLong());
    }
    boolean hasOneStep = stepNumbers.length <= 1;
    int[] keyNumbers = new int[hasOneStep ? groups.length : prefix.readCount()];
    keys.merge(reader, keyNumbers);
    for (int index = 0; index < groups.length; index++) {
      groups[index] =
          hasOneStep
              ? findOrAdd(stepNumbers[0], keyNumbers[index])
              : findOrAdd(stepNumbers[prefix.readVarInt()], keyNumbers[prefix.readVarInt()]);
    }
  }

  @Override
  public void remove(int group) {
    throw new UnsupportedOperationException("a collector has no running state");
  }

  @Override
  public void validate(WireReader reader, int groupCount, List<DataType> types) {
    WireReader prefix = new WireReader(reader.readBuffer());
    int stepCount = prefix.readCount();
    for (int index = 0; index < stepCount; index++) {
      long startMillis = prefix.readVarLong();
      if (!assignment.contains(startMillis)
          || assignment.getStepStart(startMillis) != startMillis) {
        throw new FormatException("no step starts at " + startMillis);
      }
    }
    if (stepCount == 0 && groupCount > 0) {
      throw new FormatException(groupCount + " groups have no step");
    }
    int keyCount = stepCount <= 1 ? groupCount : prefix.readCount();
    for (int index = 0; stepCount > 1 && index < groupCount; index++) {
      if (Integer.compareUnsigned(prefix.readVarInt(), stepCount) >= 0
          || Integer.compareUnsigned(prefix.readVarInt(), keyCount) >= 0) {
        throw new FormatException("group " + index + " has an unknown step or key");
      }
    }
    keys.validate(reader, keyCount, types);
  }

  @Override
  public void load(int[] groups, int start, int count, ValueVector[] vectors) {
    keys.load(listKeyNumbers(Arrays.copyOfRange(groups, start, start + count)), 0, count, vectors);
  }

  @Override
  public long computeKeyHash(int group) {
    return keys.computeKeyHash(getKeyNumber(group));
  }

  @Override
  public int compareGroups(int left, int right) {
    int order = Long.compare(getStepStart(left), getStepStart(right));
    return order != 0 ? order : keys.compareGroups(getKeyNumber(left), getKeyNumber(right));
  }

  @Override
  public void sortGroups(int[] groups) {
    sortByStep(groups);
    int[] groupByKey = new int[keys.getSize()];
    for (int start = 0, end; start < groups.length; start = end) {
      end = findStepEnd(groups, start);
      int[] keyNumbers = listKeyNumbers(Arrays.copyOfRange(groups, start, end));
      for (int index = start; index < end; index++) {
        groupByKey[keyNumbers[index - start]] = groups[index];
      }
      keys.sortGroups(keyNumbers);
      for (int index = start; index < end; index++) {
        groups[index] = groupByKey[keyNumbers[index - start]];
      }
    }
  }

  /** Returns {@code groups} by step, in time order. */
  List<int[]> splitBySteps(int[] groups) {
    int[] sorted = groups.clone();
    sortByStep(sorted);
    List<int[]> parts = new ArrayList<>();
    for (int start = 0; start < sorted.length; start += parts.getLast().length) {
      parts.add(Arrays.copyOfRange(sorted, start, findStepEnd(sorted, start)));
    }
    return parts;
  }

  private void sortByStep(int[] groups) {
    long[] starts = new long[groups.length];
    for (int index = 0; index < groups.length; index++) {
      starts[index] = getStepStart(groups[index]);
    }
    new RadixSorter(starts, groups).sort(0, groups.length);
  }

  /** Returns the first index after {@code start} whose group has another step, or the length. */
  private int findStepEnd(int[] groups, int start) {
    int end = start + 1;
    while (end < groups.length && getStepNumber(groups[end]) == getStepNumber(groups[start])) {
      end++;
    }
    return end;
  }

  /** Returns the distinct {@code numbers}, and replaces each by its index among those. */
  private int[] listDistinct(int[] numbers, int bound) {
    if (positionByNumber.length < bound) {
      positionByNumber = new int[Math.max(bound, 2 * positionByNumber.length)];
    }
    int[] distinct = new int[numbers.length];
    int count = 0;
    for (int index = 0; index < numbers.length; index++) {
      if (positionByNumber[numbers[index]] == 0) {
        distinct[count++] = numbers[index];
        positionByNumber[numbers[index]] = count;
      }
      numbers[index] = positionByNumber[numbers[index]] - 1;
    }
    for (int index = 0; index < count; index++) {
      positionByNumber[distinct[index]] = 0;
    }
    return Arrays.copyOf(distinct, count);
  }

  private int[] listStepNumbers(int[] groups) {
    int[] numbers = new int[groups.length];
    for (int index = 0; index < groups.length; index++) {
      numbers[index] = getStepNumber(groups[index]);
    }
    return numbers;
  }

  private int[] listKeyNumbers(int[] groups) {
    int[] numbers = new int[groups.length];
    for (int index = 0; index < groups.length; index++) {
      numbers[index] = getKeyNumber(groups[index]);
    }
    return numbers;
  }

  private int findOrAdd(int stepNumber, int keyNumber) {
    return pairs.findOrAdd((long) stepNumber << Integer.SIZE | keyNumber);
  }

  private int getStepNumber(int group) {
    return (int) (pairs.getKey(group) >>> Integer.SIZE);
  }

  private int getKeyNumber(int group) {
    return (int) pairs.getKey(group);
  }
}
