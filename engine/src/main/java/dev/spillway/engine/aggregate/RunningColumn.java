package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One aggregate of a {@link RunningTable}. The methods are those of {@link SlidingAccumulator}. */
interface RunningColumn {
  /** The {@code groups} of an accumulator, which belong to consecutive rows of a result. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Operand(Accumulator accumulator, int[] groups) {}

  /** {@code phase} is from 0 to 1. Columns that differ in it do rare work at different steps. */
  static RunningColumn create(Aggregate aggregate, Window window, double phase) {
    Accumulator accumulator = Accumulator.create(aggregate);
    if (window.kind() != Window.Kind.HOP) {
      return new Total(aggregate, accumulator);
    }
    return switch (accumulator) {
      case LargeAccumulator large -> new Sliding(large.createSliding());
      case RetractableAccumulator retractable -> {
        retractable.enableRetraction();
        yield new Total(aggregate, retractable);
      }
      default -> new TwoStackColumn(aggregate, window.getStepCount(), phase);
    };
  }

  /** Returns the accumulator, if its state is a set of values for each group. */
  default Optional<ValueSetAccumulator> findSets() {
    Object accumulator =
        switch (this) {
          case Total total -> total.accumulator;
          case Sliding sliding -> sliding.accumulator;
          default -> this;
        };
    return accumulator instanceof ValueSetAccumulator sets ? Optional.of(sets) : Optional.empty();
  }

  /** Returns the parts of its state that grow with the window's length. */
  default List<RecordStack> listStacks() {
    return List.of();
  }

  void grow(int capacity);

  long getMemoryBytes();

  /** As {@link Accumulator#getMaxValueBytes}. */
  default int getMaxValueBytes() {
    return 0;
  }

  void addStep(WireReader states, int[] groups, int step);

  void expireStep(WireReader states, int[] groups, int step);

  /** Loads the results of {@code groups}, each merged with its part of {@code pending}. */
  void load(int[] groups, @Nullable Operand pending, ValueVector result);

  /** Merges the small states of {@code operands} in a temporary accumulator, and loads that. */
  static void loadMerged(Aggregate aggregate, List<Operand> operands, ValueVector result) {
    int[] rows = IntStream.range(0, operands.getFirst().groups.length).toArray();
    Accumulator merged = Accumulator.create(aggregate);
    merged.grow(rows.length);
    for (Operand operand : operands) {
      WireWriter writer = new WireWriter(4 * rows.length);
      operand.accumulator.write(writer, operand.groups);
      merged.merge(new WireReader(writer.toBuffer()), rows);
    }
    loadRows(rows.length, result, row -> merged.load(row, result, row));
  }

  private static void loadRows(int rowCount, ValueVector result, IntConsumer loadRow) {
    for (int row = 0; row < rowCount; row++) {
      try {
        loadRow.accept(row);
      } catch (DataException e) {
        result.setFailure(row, e.getReason());
      }
    }
  }

  /** One accumulator with all steps. Only a retractable one can expire them. */
  record Total(Aggregate aggregate, Accumulator accumulator) implements RunningColumn {
    @Override
    public void grow(int capacity) {
      accumulator.grow(capacity);
    }

    @Override
    public long getMemoryBytes() {
      return accumulator.getMemoryBytes();
    }

    @Override
    public int getMaxValueBytes() {
      return accumulator.getMaxValueBytes();
    }

    @Override
    public void addStep(WireReader states, int[] groups, int step) {
      accumulator.merge(states, groups);
    }

    @Override
    public void expireStep(WireReader states, int[] groups, int step) {
      ((RetractableAccumulator) accumulator).retract(states, groups);
    }

    @Override
    public void load(int[] groups, @Nullable Operand pending, ValueVector result) {
      if (pending == null) {
        loadRows(groups.length, result, row -> accumulator.load(groups[row], result, row));
      } else if (accumulator instanceof LargeAccumulator large) {
        loadRows(
            groups.length,
            result,
            row ->
                large.loadWith(groups[row], pending.accumulator, pending.groups[row], result, row));
      } else {
        loadMerged(aggregate, List.of(new Operand(accumulator, groups), pending), result);
      }
    }
  }

  /** The state that a {@link LargeAccumulator} provides for a HOP. */
  record Sliding(SlidingAccumulator accumulator) implements RunningColumn {
    @Override
    public void grow(int capacity) {
      accumulator.grow(capacity);
    }

    @Override
    public long getMemoryBytes() {
      return accumulator.getMemoryBytes();
    }

    @Override
    public void addStep(WireReader states, int[] groups, int step) {
      accumulator.addStep(states, groups, step);
    }

    @Override
    public void expireStep(WireReader states, int[] groups, int step) {
      accumulator.expireStep(states, groups, step);
    }

    @Override
    public void load(int[] groups, @Nullable Operand pending, ValueVector result) {
      loadRows(
          groups.length,
          result,
          pending == null
              ? row -> accumulator.load(groups[row], result, row)
              : row ->
                  accumulator.loadWith(
                      groups[row], pending.accumulator, pending.groups[row], result, row));
    }
  }
}
