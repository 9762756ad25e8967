package dev.spillway.engine;

import dev.spillway.engine.aggregate.GroupTables;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.vector.ByteArena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** What one task has produced so far: the groups of each view, and the dead letters. */
final class TaskOutput {
  /** The view index of a dead letter that no view counts. */
  static final int ALL_VIEWS = -1;

  private final TablePlan plan;
  private final GroupTables tables;
  private final @Nullable RowStreamEncoder[] rowEncoders;
  private final List<DeadLetter> pendingDeadLetters = new ArrayList<>();

  /** By view index. A view is present once it has a dead letter. */
  private final Map<Integer, DeadLetterSection> deadLetters = new HashMap<>();

  private final ByteArena rowText = new ByteArena(0);
  private final ByteArena payloadBytes = new ByteArena(0);
  private final long[] tableBytesByView;
  private final TaskLimits limits;
  private long tableBytes;
  private long deadLetterBytes;

  /** {@code rowEncoders} has an element for each view, which is null unless it is a row stream. */
  TaskOutput(TablePlan plan, TaskLimits limits, @Nullable RowStreamEncoder[] rowEncoders) {
    this.rowEncoders = rowEncoders;
    this.limits = limits;
    this.plan = plan;
    tables = new GroupTables(plan);
    tableBytesByView = new long[plan.views().size()];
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
    if (!reason.equals(BatchRange.PUBLISHED_REASON)) {
      pendingDeadLetters.add(new DeadLetter(range, recordIndex, 1, viewIndex, reason, payload));
    }
    DeadLetterSection section = getSection(viewIndex);
    section.recordCount++;
    if (viewIndex != ALL_VIEWS) {
      section.digest += hashPosition(range.partition(), range.baseOffset() + recordIndex);
    }
  }

  /** Every range of an invalid batch counts its own records; the first one reports the batch. */
  void rejectBatch(BatchRange range, String reason) {
    getSection(ALL_VIEWS).recordCount += range.recordCount();
    if (range.firstRecord() == 0 && range.recordCount() > 0 && !range.hasPublishedDeadLetter()) {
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
    int start = 0;
    while (start < pendingDeadLetters.size() && !isOversized()) {
      int end = start + 1;
      while (end < pendingDeadLetters.size()
          && pendingDeadLetters.get(end).compareTo(pendingDeadLetters.get(start)) == 0) {
        end++;
      }
      encodeDeadLetters(pendingDeadLetters.subList(start, end));
      start = end;
    }
    pendingDeadLetters.clear();
  }

  /** Encodes the dead letters of one record. */
  private void encodeDeadLetters(List<DeadLetter> letters) {
    for (int index = 0; index < letters.size(); index++) {
      DeadLetter letter = letters.get(index);
      String viewName =
          letter.viewIndex == ALL_VIEWS ? null : plan.views().get(letter.viewIndex).name();
      int length = letter.payload == null ? 0 : letter.payload.remaining();
      DeadLetterEncoder encoder = getSection(letter.viewIndex).encoder;
      deadLetterBytes -= encoder.getMemoryBytes();
      encoder.addRow(
          letter.range,
          letter.recordIndex,
          letter.recordCount,
          viewName,
          letter.reason,
          letter.payload,
          DeadLetterEncoder.getKeptLength(length, index, letters.size()));
      deadLetterBytes += encoder.getMemoryBytes();
    }
  }

  /** Counts what a view's table has gained since the last call. */
  void updateTableBytes(int viewIndex) {
    long byteCount = tables.getOwnMemoryBytes(viewIndex) + getRowBytes(viewIndex);
    tableBytes += byteCount - tableBytesByView[viewIndex];
    tableBytesByView[viewIndex] = byteCount;
  }

  /** Returns the views outside {@code excludedIds} that have at least half the largest table. */
  List<Integer> listLargestViewIds(Set<Integer> excludedIds) {
    Map<Integer, Long> bytesByViewId = new HashMap<>();
    for (int index = 0; index < plan.views().size(); index++) {
      bytesByViewId.put(
          plan.views().get(index).id(),
          tables.getTable(index).getMemoryBytes() + getRowBytes(index));
    }
    bytesByViewId.keySet().removeAll(excludedIds);
    long largestBytes = bytesByViewId.values().stream().reduce(0L, Math::max);
    bytesByViewId.values().removeIf(byteCount -> byteCount < largestBytes / 2);
    return bytesByViewId.keySet().stream().sorted().toList();
  }

  boolean isOversized() {
    return tableBytes > limits.tableBytes() || deadLetterBytes > limits.deadLetterBytes();
  }

  /** Returns an empty buffer if the sections exceed their limits. */
  ByteBuffer encodePartial(long recordCount, EventTimes[] eventTimesByView, EventTimes tableTimes) {
    List<EncodedState> sections = new ArrayList<>();
    DeadLetterSection table = getSection(ALL_VIEWS);
    List<EncodedState> deadLetterSections = new ArrayList<>();
    deadLetterSections.add(table.encode(-plan.table().id(), recordCount, tableTimes));
    long byteCount = deadLetterSections.getFirst().getMaxEncodedBytes();
    long groupBytes = 0;
    for (int index = 0; index < plan.views().size(); index++) {
      int viewId = plan.views().get(index).id();
      DeadLetterSection own = deadLetters.get(index);
      long deadLetterCount = table.recordCount + (own == null ? 0 : own.recordCount);
      long digest = own == null ? 0 : own.digest;
      sections.add(
          new EncodedState(
              viewId,
              recordCount,
              deadLetterCount,
              digest,
              0,
              encodeSection(index),
              eventTimesByView[index]));
      groupBytes += sections.getLast().getMaxEncodedBytes();
      if (own != null) {
        deadLetterSections.add(
            own.encode(OutputId.encodeDeadLetters(viewId), recordCount, EventTimes.NONE));
        byteCount += deadLetterSections.getLast().getMaxEncodedBytes();
      }
      if (groupBytes > limits.groupBytes() || groupBytes + byteCount > limits.partialBytes()) {
        return ByteBuffer.allocate(0);
      }
    }
    sections.addAll(deadLetterSections);
    return byteCount > limits.partialBytes()
        ? ByteBuffer.allocate(0)
        : Partials.encode(plan.featureLevel(), recordCount, sections);
  }

  private long getRowBytes(int viewIndex) {
    RowStreamEncoder encoder = rowEncoders[viewIndex];
    return encoder == null ? 0 : encoder.getMemoryBytes();
  }

  private ByteBuffer encodeSection(int viewIndex) {
    RowStreamEncoder encoder = rowEncoders[viewIndex];
    return encoder == null
        ? tables.encodeSection(viewIndex)
        : encoder.finish().split(KeyGroups.SINGLE)[0];
  }

  private DeadLetterSection getSection(int viewIndex) {
    DeadLetterSection section = deadLetters.get(viewIndex);
    if (section == null) {
      section =
          new DeadLetterSection(new DeadLetterEncoder(plan.table().name(), rowText, payloadBytes));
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

    DeadLetterSection(DeadLetterEncoder encoder) {
      this.encoder = encoder;
    }

    EncodedState encode(int outputId, long coveredCount, EventTimes eventTimes) {
      return new EncodedState(
          outputId,
          coveredCount,
          recordCount,
          digest,
          0,
          encoder.finish().split(KeyGroups.SINGLE)[0],
          eventTimes);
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
