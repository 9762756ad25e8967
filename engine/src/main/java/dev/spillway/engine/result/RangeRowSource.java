package dev.spillway.engine.result;

import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.SortedRuns;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.spill.Iterators;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a spilled table, with one range of its groups in memory at a time. The rows and their
 * order are those of one table with all groups. It reads the ranges once for each partition.
 */
public final class RangeRowSource implements RowSource {
  private final Function<GroupTable, ViewFinalizer> createFinalizer;
  private final Supplier<Iterator<Range>> rangeReader;
  private final OmittedGroups omissions;
  private final Partitioning partitioning;
  private Iterator<Range> ranges = Collections.emptyIterator();

  /** The partition whose rows are taken from {@link #ranges}. */
  private int readPartition = -1;

  private int writtenPartition;
  private @Nullable OpenRange current;

  /**
   * Consecutive groups of the result, with their complete aggregates.
   *
   * @param rowNumberByGroup the rank of each group of {@code table}; null without a top-k
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Range(GroupTable table, int[] groups, int @Nullable [] rowNumberByGroup) {}

  private record OpenRange(ViewFinalizer finalizer, RowSource rows) {}

  RangeRowSource(
      Function<GroupTable, ViewFinalizer> createFinalizer,
      Supplier<Iterator<Range>> rangeReader,
      OmittedGroups omissions,
      Partitioning partitioning) {
    this.createFinalizer = createFinalizer;
    this.rangeReader = rangeReader;
    this.omissions = omissions;
    this.partitioning = partitioning;
  }

  /** Returns the rows of a view without a top-k, in key order. */
  public static RowSource openKeyedRows(
      ViewDefinition view,
      Function<GroupTable, ViewFinalizer> createFinalizer,
      SortedRuns runs,
      Partitioning partitioning) {
    Supplier<Iterator<Range>> rangeReader =
        () ->
            Iterators.transform(
                runs.readRanges(), range -> new Range(range.table(), range.groups(), null));
    return new RangeRowSource(
        createFinalizer, rangeReader, new OmittedGroups(view, 0), partitioning);
  }

  @Override
  public boolean writeRows(RecordBatchWriter writer) {
    while (current != null || tryOpenRange()) {
      OpenRange range = Objects.requireNonNull(current);
      boolean isFinished = range.rows.writeRows(writer);
      writtenPartition = range.rows.getPartition();
      if (!isFinished) {
        return false;
      }
      range.finalizer.addOmissionsTo(omissions);
      current = null;
    }
    if (omissions.isEmpty()) {
      return true;
    }
    if (writer.isFull()) {
      return false;
    }
    createFinalizer
        .apply(omissions.createFirstGroupTable())
        .writeOmissionRow(writer, omissions.getCount(), 0, omissions.getFirstReason());
    return true;
  }

  @Override
  public int getPartition() {
    return writtenPartition;
  }

  /** Sets {@link #current} to the next range, and returns false after the last. */
  private boolean tryOpenRange() {
    int partitionCount = partitioning.splitsRows() ? partitioning.partitionCount() : 1;
    while (!ranges.hasNext()) {
      if (readPartition + 1 == partitionCount) {
        return false;
      }
      readPartition++;
      ranges = rangeReader.get();
    }
    Range range = ranges.next();
    IntUnaryOperator partitioner =
        partitioning.splitsRows() ? range.table.createPartitioner(partitioning) : _ -> 0;
    int[] groups =
        Arrays.stream(range.groups)
            .filter(group -> partitioner.applyAsInt(group) == readPartition)
            .toArray();
    ViewFinalizer finalizer = createFinalizer.apply(range.table);
    RowSource rows =
        finalizer.openRangeRows(groups, range.rowNumberByGroup, partitioning, writtenPartition);
    current = new OpenRange(finalizer, rows);
    return true;
  }
}
