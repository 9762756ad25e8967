package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Contribution;
import dev.spillway.dataflow.exchange.Source;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Records which sources one merge still lacks, so that each record counts once. A unit is taken
 * whole or as all of its shards, whichever is complete first, never both.
 */
final class SourceTracker {
  private final Map<Source, Gap> gaps = new LinkedHashMap<>();

  /** The rows of all {@link Gap#stagedShards}. */
  private long stagedBytes;

  /** A whole unit, or the output of an earlier merge, that the merge lacks. */
  static final class Gap {
    final Source source;
    final long sliceEndMillis;
    private final BitSet missingShards = new BitSet();

    /** Shards wait here while the whole unit can still arrive first. */
    private final List<Contribution> stagedShards = new ArrayList<>();

    private boolean hasMergedShard;

    private Gap(Source source, long sliceEndMillis, int shardCount) {
      this.source = source;
      this.sliceEndMillis = sliceEndMillis;
      missingShards.set(0, shardCount);
    }

    boolean acceptsWholeUnit() {
      return !hasMergedShard;
    }

    IntStream streamMissingShards() {
      return missingShards.stream();
    }
  }

  /** {@code shardCount} is 0 for the output of a merge. */
  void expect(Source source, long sliceEndMillis, int shardCount) {
    gaps.put(source, new Gap(source, sliceEndMillis, shardCount));
  }

  Collection<Gap> getGaps() {
    return gaps.values();
  }

  /** Returns whether {@code source} is expected, and overlaps nothing that was accepted. */
  boolean isMissing(Source source) {
    Gap gap = gaps.get(getWholeSource(source));
    return gap != null
        && ((source instanceof Source.UnitPart part && part.isShard())
            ? gap.missingShards.get(part.shard())
            : gap.acceptsWholeUnit());
  }

  /**
   * Takes a contribution whose source {@link #isMissing}, and returns those to merge now.
   *
   * @param canWholeUnitArrive whether a shard should wait for the others of its unit
   */
  List<Contribution> accept(Contribution contribution, boolean canWholeUnitArrive) {
    Source source = contribution.id().source();
    if (!(source instanceof Source.UnitPart part) || part.isWhole()) {
      stagedBytes -=
          Contribution.sumRowBytes(Objects.requireNonNull(gaps.remove(source)).stagedShards);
      return List.of(contribution);
    }
    Gap gap = Objects.requireNonNull(gaps.get(getWholeSource(source)));
    gap.missingShards.clear(part.shard());
    gap.stagedShards.add(contribution);
    stagedBytes += contribution.rows().remaining();
    if (gap.missingShards.isEmpty()) {
      gaps.remove(gap.source);
    } else if (canWholeUnitArrive) {
      return List.of();
    }
    gap.hasMergedShard = true;
    List<Contribution> shards = List.copyOf(gap.stagedShards);
    gap.stagedShards.clear();
    stagedBytes -= Contribution.sumRowBytes(shards);
    return shards;
  }

  long getStagedBytes() {
    return stagedBytes;
  }

  private static Source getWholeSource(Source source) {
    return source instanceof Source.UnitPart part ? part.withShard(Source.UnitPart.WHOLE) : source;
  }
}
