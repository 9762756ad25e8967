package dev.spillway.log.state.window;

import dev.spillway.engine.mirror.MirrorPosition;
import dev.spillway.engine.plan.Lookup;
import java.util.ArrayList;
import java.util.List;

/**
 * The next chunks of a {@link TableLog} for a mirror, and its position after them.
 *
 * <p>A mirror gets each segment that ends after its position, so one that keeps up reads each
 * change once and no result of a compaction. One that lags gets a compacted segment whole, which
 * repeats some changes and does no harm. But a compaction of the first segment drops deletions, so
 * a mirror that has not passed its end starts again.
 */
public record MirrorStep(boolean isRestart, List<Part> parts, MirrorPosition position) {
  private static final int MAX_BYTES = 4 << 20;
  private static final int MAX_PART_COUNT = 64;

  /** One chunk of the segment that ends at {@code endMillis}. */
  public record Part(long chunkId, int length, long endMillis) {}

  public long getByteCount() {
    return parts.stream().mapToLong(Part::length).sum();
  }

  /** Returns whether {@code table} has a version that a mirror at {@code position} lacks. */
  public static boolean isDue(TableLog table, MirrorPosition position) {
    return position.completeMillis() < getLatestVersionMillis(table);
  }

  private static long getLatestVersionMillis(TableLog table) {
    return Lookup.floorToVersion(table.getAppliedMillis());
  }

  /** Requires {@link #isDue}. */
  public static MirrorStep plan(TableLog table, MirrorPosition start) {
    long targetMillis = getLatestVersionMillis(table);
    List<StateSegment> segments =
        table.listSegments(targetMillis).stream()
            .filter(segment -> segment.endMillis() > start.completeMillis())
            .filter(segment -> segment.endMillis() <= targetMillis)
            .toList();
    boolean isResumed =
        !segments.isEmpty()
            && segments.getFirst().streamChunkIds().anyMatch(id -> id == start.nextChunkId());
    if (!isResumed
        && !start.equals(MirrorPosition.EMPTY)
        && start.completeMillis() < table.getBaseMillis()) {
      MirrorStep step = plan(table, MirrorPosition.EMPTY);
      return new MirrorStep(true, step.parts, step.position);
    }
    long minMillis = Math.max(start.minVersionMillis(), table.getMinVersionMillis());
    long completeMillis = start.completeMillis();
    List<Part> parts = new ArrayList<>();
    long byteCount = 0;
    boolean isSkipping = isResumed;
    for (StateSegment segment : segments) {
      for (StateSegment.Chunk chunk : segment.listChunks()) {
        isSkipping &= chunk.chunkId() != start.nextChunkId();
        if (byteCount >= MAX_BYTES || parts.size() == MAX_PART_COUNT) {
          return new MirrorStep(
              false, parts, new MirrorPosition(minMillis, completeMillis, chunk.chunkId()));
        }
        if (!isSkipping) {
          parts.add(new Part(chunk.chunkId(), chunk.length(), segment.endMillis()));
          byteCount += chunk.length();
        }
      }
      completeMillis = segment.endMillis();
    }
    return new MirrorStep(
        false, parts, new MirrorPosition(minMillis, targetMillis, MirrorPosition.NO_CHUNK));
  }
}
