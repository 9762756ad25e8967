package dev.spillway.engine;

import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.SortedRuns;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.result.RowSource;
import dev.spillway.engine.result.ViewFinalizer;
import dev.spillway.engine.result.ViewFinalizer.Candidates;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Ends a merge whose groups are in {@link SortedRuns}, one key range at a time. The rows and their
 * order are those of one table with all groups.
 */
final class RangeFinalizer {
  private final ViewDefinition view;
  private final SortedRuns runs;

  RangeFinalizer(ViewDefinition view, SortedRuns runs) {
    this.view = view;
    this.runs = runs;
  }

  /** Each range competes with the candidates of the earlier ones. */
  List<Candidates> selectCandidates(
      Function<GroupTable, ViewFinalizer> createFinalizer, KeyGroups resultGroups) {
    List<Candidates> best = List.of();
    for (var ranges = runs.readRanges(); ranges.hasNext(); ) {
      SortedRuns.Range range = ranges.next();
      GroupTable table = copyGroups(range.table(), range.groups());
      best.forEach(candidates -> table.merge(candidates.groups()));
      List<Candidates> selected =
          new ArrayList<>(createFinalizer.apply(table).selectCandidates(resultGroups));
      for (int group = 0; group < best.size(); group++) {
        Candidates candidates = selected.get(group);
        long unlistedCount =
            candidates.unlistedOmissionCount() + best.get(group).unlistedOmissionCount();
        selected.set(group, new Candidates(candidates.groups(), unlistedCount));
      }
      best = selected;
    }
    return best;
  }

  ResultEncoder.Content encodePane(int viewId) {
    Iterator<SortedRuns.Range> ranges = runs.readRanges();
    return concatenate(
        new Iterator<>() {
          @Override
          public boolean hasNext() {
            return ranges.hasNext();
          }

          @Override
          public ResultEncoder.Content next() {
            SortedRuns.Range range = ranges.next();
            return new PaneEncoder(viewId, copyGroups(range.table(), range.groups()));
          }
        });
  }

  /** Requires a view without a top-k. It reads the runs once for each partition. */
  ResultEncoder.Content encodeRows(
      Function<GroupTable, ViewFinalizer> createFinalizer,
      Partitioning partitioning,
      long timestampMillis) {
    return concatenate(new RowContents(createFinalizer, partitioning, timestampMillis));
  }

  private GroupTable copyGroups(GroupTable source, int[] groups) {
    GroupTable table = new GroupTable(view);
    table.merge(source.encodeGroups(groups));
    return table;
  }

  private static ResultEncoder.Content concatenate(Iterator<ResultEncoder.Content> contents) {
    return new ResultEncoder.Content() {
      private ResultEncoder.@Nullable Content current;

      @Override
      public ResultEncoder.Piece encodeNext(int targetBytes) {
        ResultEncoder.Content content = current == null ? contents.next() : current;
        ResultEncoder.Piece piece = content.encodeNext(targetBytes);
        current = piece.isLast() ? null : content;
        boolean isLast = piece.isLast() && !contents.hasNext();
        return new ResultEncoder.Piece(piece.bytes(), piece.rowCount(), isLast, piece.partition());
      }
    };
  }

  /** Reads one table ahead, because no chunk may be empty, and the last one has the omissions. */
  private final class RowContents implements Iterator<ResultEncoder.Content> {
    private final Function<GroupTable, ViewFinalizer> createFinalizer;
    private final Partitioning partitioning;
    private final long timestampMillis;

    /** The lowest omitted group of each range. */
    private final List<ByteBuffer> omittedGroups = new ArrayList<>();

    private long unlistedOmissionCount;
    private Iterator<SortedRuns.Range> ranges = Collections.emptyIterator();
    private int partition = -1;
    private @Nullable GroupTable nextTable;

    RowContents(
        Function<GroupTable, ViewFinalizer> createFinalizer,
        Partitioning partitioning,
        long timestampMillis) {
      this.createFinalizer = createFinalizer;
      this.partitioning = partitioning;
      this.timestampMillis = timestampMillis;
      nextTable = readPassingGroups();
    }

    @Override
    public boolean hasNext() {
      return nextTable != null;
    }

    /** The first call is valid even without a passing group. */
    @Override
    public ResultEncoder.Content next() {
      GroupTable table = nextTable == null ? new GroupTable(view) : nextTable;
      nextTable = readPassingGroups();
      if (nextTable == null) {
        omittedGroups.forEach(table::merge);
      }
      RowSource rows =
          table.getGroupCount() == 0
              ? _ -> true
              : createFinalizer.apply(table).openRows(unlistedOmissionCount, partitioning);
      return ResultEncoder.createBatchContent(rows, timestampMillis);
    }

    /** Returns the next groups of one partition that pass HAVING, or null after the last. */
    private @Nullable GroupTable readPassingGroups() {
      int partitionCount = partitioning.splitsRows() ? partitioning.partitionCount() : 1;
      while (ranges.hasNext() || partition + 1 < partitionCount) {
        if (!ranges.hasNext()) {
          partition++;
          ranges = runs.readRanges();
        }
        GroupTable table = selectPartition(ranges.next());
        ViewFinalizer.FilteredGroups filtered = createFinalizer.apply(table).filterGroups();
        if (filtered.omittedCount() > 0) {
          omittedGroups.add(table.encodeGroups(new int[] {filtered.firstOmittedGroup()}));
          unlistedOmissionCount += filtered.omittedCount() - 1;
        }
        if (filtered.passingGroups().length > 0) {
          return filtered.omittedCount() > 0 ? copyGroups(table, filtered.passingGroups()) : table;
        }
      }
      return null;
    }

    private GroupTable selectPartition(SortedRuns.Range range) {
      IntUnaryOperator partitioner =
          partitioning.splitsRows() ? range.table().createPartitioner(partitioning) : _ -> 0;
      return copyGroups(
          range.table(),
          Arrays.stream(range.groups())
              .filter(group -> partitioner.applyAsInt(group) == partition)
              .toArray());
    }
  }
}
