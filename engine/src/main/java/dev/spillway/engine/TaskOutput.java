package dev.spillway.engine;

import dev.spillway.engine.aggregate.GroupTables;
import dev.spillway.engine.plan.TablePlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one task has produced so far: the groups of each view, and the dead letters. */
final class TaskOutput {
  /** The view index of a dead letter that no view counts. */
  static final int ALL_VIEWS = -1;

  private final TablePlan plan;
  private final GroupTables tables;
  private final DeadLetterEncoder encoder;
  private final List<DeadLetter> pendingDeadLetters = new ArrayList<>();
  private final long[] viewDeadLetterCounts;
  private final long maxBytes;
  private long tableDeadLetterCount;
  private long memoryBytes;

  TaskOutput(TablePlan plan, long maxBytes) {
    this.maxBytes = maxBytes;
    this.plan = plan;
    tables = new GroupTables(plan.views());
    encoder = new DeadLetterEncoder(plan.table().name());
    viewDeadLetterCounts = new long[plan.views().size()];
  }

  GroupTables getTables() {
    return tables;
  }

  /** The {@code payload} must stay unchanged until {@link #finishVector}. */
  void rejectRecord(
      BatchRange range,
      int recordIndex,
      int viewIndex,
      String reason,
      @Nullable ByteBuffer payload) {
    pendingDeadLetters.add(new DeadLetter(range, recordIndex, 1, viewIndex, reason, payload));
    if (viewIndex == ALL_VIEWS) {
      tableDeadLetterCount++;
    } else {
      viewDeadLetterCounts[viewIndex]++;
    }
  }

  /** Every range of an invalid batch counts its own records; the first one reports the batch. */
  void rejectBatch(BatchRange range, String reason) {
    tableDeadLetterCount += range.recordCount();
    if (range.firstRecord() == 0 && range.recordCount() > 0) {
      pendingDeadLetters.add(
          new DeadLetter(range, 0, range.declaredCount(), ALL_VIEWS, reason, range.batch()));
    }
  }

  int getPendingDeadLetterCount() {
    return pendingDeadLetters.size();
  }

  /** Call it only when every view has seen every record up to the last rejected one. */
  void finishVector() {
    Collections.sort(pendingDeadLetters);
    for (DeadLetter letter : pendingDeadLetters) {
      String viewName =
          letter.viewIndex == ALL_VIEWS ? null : plan.views().get(letter.viewIndex).name();
      encoder.addRow(
          letter.range,
          letter.recordIndex,
          letter.recordCount,
          viewName,
          letter.reason,
          letter.payload);
    }
    pendingDeadLetters.clear();
    memoryBytes = encoder.getMemoryBytes();
    for (int index = 0; index < plan.views().size(); index++) {
      memoryBytes += tables.getTable(index).getMemoryBytes();
    }
  }

  boolean isOversized() {
    return memoryBytes > maxBytes;
  }

  ByteBuffer encodePartial(long recordCount) {
    List<Contribution> contributions = new ArrayList<>();
    long totalDeadLetterCount = tableDeadLetterCount;
    for (int index = 0; index < plan.views().size(); index++) {
      long deadLetterCount = tableDeadLetterCount + viewDeadLetterCounts[index];
      totalDeadLetterCount += viewDeadLetterCounts[index];
      int viewId = plan.views().get(index).id();
      contributions.add(
          new Contribution(viewId, recordCount, deadLetterCount, 0, tables.encodeSection(index)));
    }
    ByteBuffer blocks = encoder.finish().split(1)[0];
    contributions.add(
        new Contribution(-plan.table().id(), recordCount, totalDeadLetterCount, 0, blocks));
    return Partials.encode(recordCount, contributions);
  }

  private record DeadLetter(
      BatchRange range,
      int recordIndex,
      int recordCount,
      int viewIndex,
      String reason,
      @Nullable ByteBuffer payload)
      implements Comparable<DeadLetter> {
    /** Orders by partition and offset. The sort is stable, which keeps the order of views. */
    @Override
    public int compareTo(DeadLetter other) {
      return range.partition() != other.range.partition()
          ? Integer.compare(range.partition(), other.range.partition())
          : Long.compare(
              range.baseOffset() + recordIndex, other.range.baseOffset() + other.recordIndex);
    }
  }
}
