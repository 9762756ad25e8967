package dev.spillway.engine.aggregate;

import dev.spillway.engine.plan.FanOut;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Relates the groups of one {@link GroupTable} of a {@link FanOut} to their partners. */
final class PartnerIndex {
  static final int NO_PARTNER = -1;

  private final FanOut fanOut;
  private final List<Integer> joinKeys;
  private final BytesKeyIndex keys;

  /** A group without a partner has itself, and so NULL for the partner's aggregates. */
  private int[] partnerByGroup = new int[0];

  PartnerIndex(FanOut fanOut, BytesKeyIndex keys) {
    this.fanOut = fanOut;
    this.keys = keys;
    joinKeys = IntStream.range(0, fanOut.joinKeyCount()).boxed().toList();
  }

  /** Returns the hash that selects the key group of {@code group}. */
  long computeHash(int group) {
    return joinKeys.isEmpty()
        ? keys.computeKeyHash(group)
        : keys.computePartitionHash(group, joinKeys);
  }

  /** Returns the group that belongs to all key groups, or {@link #NO_PARTNER}. */
  int findBroadcastGroup() {
    for (int group = 0; joinKeys.isEmpty() && group < keys.getSize(); group++) {
      if (keys.isKeyNull(group, 0)) {
        return group;
      }
    }
    return NO_PARTNER;
  }

  boolean isLinked() {
    return partnerByGroup.length == keys.getSize();
  }

  /**
   * Finds the partners of {@code sortedGroups}, and returns the last one.
   *
   * @param previousPartner the last partner that sorts before them, or {@link #NO_PARTNER}
   */
  int linkGroups(int[] sortedGroups, int previousPartner) {
    partnerByGroup = keys.listGroups();
    int partner = previousPartner;
    for (int group : sortedGroups) {
      if (keys.isKeyNull(group, joinKeys.size())) {
        partner = group;
      } else if (partner != NO_PARTNER && keys.hasSamePrefix(partner, group, joinKeys.size())) {
        partnerByGroup[group] = partner;
      }
    }
    return partner;
  }

  /** Returns whether the groups have the aggregate at {@code aggregateIndex} from a partner. */
  boolean suppliesAggregate(int aggregateIndex) {
    return partnerByGroup.length > 0 && fanOut.partnerAggregates().contains(aggregateIndex);
  }

  /** Returns the partners of {@code count} of the {@code groups}, from index {@code start}. */
  int[] listPartners(int[] groups, int start, int count) {
    int[] partners = new int[count];
    Arrays.setAll(partners, index -> partnerByGroup[groups[start + index]]);
    return partners;
  }
}
