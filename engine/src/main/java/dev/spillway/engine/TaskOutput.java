package dev.spillway.engine;

import dev.spillway.engine.aggregate.GroupTables;
import dev.spillway.engine.plan.TablePlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** What one task has produced so far: the groups of each view, and the dead letters. */
final class TaskOutput {
  /** The view index of a dead letter that no view counts. */
  static final int ALL_VIEWS = -1;

  private final TablePlan plan;
  private final GroupTables tables;
  private final List<DeadLetter> pendingDeadLetters = new ArrayList<>();

  /** By view index. A view is present once it has a dead letter. */
  private final Map<Integer, DeadLetterSection> deadLetters = new HashMap<>();

  private final long maxBytes;
  private long memoryBytes;

  TaskOutput(TablePlan plan, long maxBytes) {
    this.maxBytes = maxBytes;
    this.plan = plan;
    tables = new GroupTables(plan.views());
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
    DeadLetterSection section = getSection(viewIndex);
    section.recordCount++;
    if (viewIndex != ALL_VIEWS) {
      section.digest += hashPosition(range.partition(), range.baseOffset() + recordIndex);
    }
  }

  /** Every range of an invalid batch counts its own records; the first one reports the batch. */
  void rejectBatch(BatchRange range, String reason) {
    getSection(ALL_VIEWS).recordCount += range.recordCount();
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
      getSection(letter.viewIndex)
          .encoder
          .addRow(
              letter.range,
              letter.recordIndex,
              letter.recordCount,
              viewName,
              letter.reason,
              letter.payload);
    }
    pendingDeadLetters.clear();
    memoryBytes = 0;
    for (DeadLetterSection section : deadLetters.values()) {
      memoryBytes += section.encoder.getMemoryBytes();
    }
    for (int index = 0; index < plan.views().size(); index++) {
      memoryBytes += tables.getTable(index).getMemoryBytes();
    }
  }

  boolean isOversized() {
    return memoryBytes > maxBytes;
  }

  ByteBuffer encodePartial(long recordCount) {
    List<EncodedState> sections = new ArrayList<>();
    DeadLetterSection table = getSection(ALL_VIEWS);
    List<EncodedState> deadLetterSections = new ArrayList<>();
    deadLetterSections.add(table.encode(-plan.table().id(), recordCount));
    for (int index = 0; index < plan.views().size(); index++) {
      int viewId = plan.views().get(index).id();
      DeadLetterSection own = deadLetters.get(index);
      long deadLetterCount = table.recordCount + (own == null ? 0 : own.recordCount);
      long digest = own == null ? 0 : own.digest;
      sections.add(
          new EncodedState(
              viewId, recordCount, deadLetterCount, digest, 0, tables.encodeSection(index)));
      if (own != null) {
        deadLetterSections.add(own.encode(-viewId, recordCount));
      }
    }
    sections.addAll(deadLetterSections);
    return Partials.encode(recordCount, sections);
  }

  private DeadLetterSection getSection(int viewIndex) {
    DeadLetterSection section = deadLetters.get(viewIndex);
    if (section == null) {
      section = new DeadLetterSection(plan.table().name());
      deadLetters.put(viewIndex, section);
    }
    return section;
  }

  /** Hashes are summed, so that a digest does not depend on how records are split into tasks. */
  private static long hashPosition(int partition, long offset) {
    return new SplittableRandom(((long) partition << 48) + offset).nextLong();
  }

  /** The dead letters of the table, or those of one view only. */
  private static final class DeadLetterSection {
    final DeadLetterEncoder encoder;
    long recordCount;
    long digest;

    DeadLetterSection(String tableName) {
      encoder = new DeadLetterEncoder(tableName);
    }

    EncodedState encode(int outputId, long coveredCount) {
      return new EncodedState(
          outputId, coveredCount, recordCount, digest, 0, encoder.finish().split(1)[0]);
    }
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
