package dev.spillway.engine.running;

import dev.spillway.engine.plan.RankFunction;
import dev.spillway.engine.plan.TopK;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The best rank prefixes that one top-k partition has been offered. A group with a worse prefix
 * than all of them cannot be in the result. One with an equal prefix can, so all ties are kept.
 */
final class RankBound {
  private final int limit;

  /** For DENSE_RANK, which counts equal prefixes once: those that were admitted. */
  private final @Nullable Set<Prefix> distinctPrefixes;

  /** The head is the worst one. */
  private final PriorityQueue<Prefix> prefixes = new PriorityQueue<>(Comparator.reverseOrder());

  /** The first 16 bytes of a sort key. */
  record Prefix(long high, long low) implements Comparable<Prefix> {
    @Override
    public int compareTo(Prefix other) {
      return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
    }
  }

  RankBound(TopK topK) {
    this(topK, topK.limit());
  }

  /** Creates the bound that {@code topK} would have with another {@code limit}. */
  RankBound(TopK topK, int limit) {
    this.limit = limit;
    distinctPrefixes = topK.function() == RankFunction.DENSE_RANK ? new HashSet<>() : null;
  }

  boolean admits(Prefix prefix) {
    return prefixes.size() < limit || prefix.compareTo(prefixes.element()) <= 0;
  }

  /** Counts a further group, and returns whether it can be in the result. */
  boolean offer(Prefix prefix) {
    if (!admits(prefix)) {
      return false;
    }
    if (distinctPrefixes == null || distinctPrefixes.add(prefix)) {
      prefixes.add(prefix);
    }
    if (prefixes.size() > limit) {
      prefixes.remove();
    }
    return true;
  }
}
