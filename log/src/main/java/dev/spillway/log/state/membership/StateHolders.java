package dev.spillway.log.state.membership;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.VirtualGroupRange;
import dev.spillway.log.state.command.FieldCodecs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the running state of one view to the nodes that should have it, without a pause.
 *
 * <p>Each key group is <em>assigned</em> to an owner and a standby by {@link
 * KeyGroupOwners#listAssignedHolders}. Those nodes load it from the {@code StateLog} in the
 * background, and report when they have caught up. The invariant: the {@link StatePlacement} lists
 * only nodes that have reported a group, and it changes to other key groups only when all of those
 * are loaded. A wrong report costs time, but never a result, because any node can load any group.
 *
 * <p>For example, a fourth node joins three. The steps keep three key groups while the nodes load
 * the two halves of the group that is divided. Then the next pane has four key groups, and the
 * undivided state is dropped.
 */
public final class StateHolders {
  private final int viewId;
  private final Map<Integer, List<VirtualGroupRange>> rangesByIncarnation = new TreeMap<>();
  private StatePlacement placement;

  /** The owners that {@link #placement} follows from, or null after a report. */
  private @Nullable KeyGroupOwners appliedOwners;

  private boolean isLoading;

  public StateHolders(int viewId, KeyGroups keyGroups) {
    this.viewId = viewId;
    placement = StatePlacement.withoutHolders(keyGroups.forRunningState());
  }

  /** Returns the placement of a pane or step that begins now. */
  public StatePlacement getPlacement() {
    return placement;
  }

  /** Returns what {@code incarnation} has reported last. */
  public List<VirtualGroupRange> getLoadedRanges(int incarnation) {
    return rangesByIncarnation.getOrDefault(incarnation, List.of());
  }

  /** Returns whether a node has not yet reported a key group that is assigned to it. */
  public boolean isLoading() {
    return isLoading;
  }

  /** Returns whether {@code incarnation} is the only holder of some key group. */
  public boolean isSoleHolder(int incarnation) {
    return placement.holdersByGroup().contains(List.of(incarnation));
  }

  public void setLoadedRanges(int incarnation, List<VirtualGroupRange> ranges) {
    rangesByIncarnation.put(incarnation, ranges);
    appliedOwners = null;
  }

  /** Follows the reports and the membership. Returns whether the placement has changed. */
  @SuppressWarnings("ReferenceEquality")
  public // each membership has its own instance
  boolean update(KeyGroupOwners owners, Membership membership, KeyGroups clusterGroups) {
    if (owners == appliedOwners) {
      return false;
    }
    appliedOwners = owners;
    KeyGroups targetGroups = clusterGroups.forRunningState();
    rangesByIncarnation.keySet().removeIf(id -> membership.findByIncarnation(id).isEmpty());
    isLoading =
        !IntStream.range(0, targetGroups.count())
            .allMatch(group -> isLoaded(owners, targetGroups, group));
    StatePlacement previous = placement;
    placement = createPlacement(owners, previous.keyGroups());
    if (!isLoading || placement.holdersByGroup().stream().allMatch(List::isEmpty)) {
      placement = createPlacement(owners, targetGroups);
    }
    return !placement.equals(previous);
  }

  private boolean isLoaded(KeyGroupOwners owners, KeyGroups keyGroups, int group) {
    VirtualGroupRange range = keyGroups.getRange(group);
    return owners.listAssignedHolders(viewId, group).stream()
        .allMatch(member -> getLoadedRanges(member.incarnation()).contains(range));
  }

  /** A group keeps its earlier holders until all those to which it is assigned have loaded it. */
  private StatePlacement createPlacement(KeyGroupOwners owners, KeyGroups keyGroups) {
    List<List<Integer>> holdersByGroup = new ArrayList<>();
    for (int group = 0; group < keyGroups.count(); group++) {
      List<Integer> candidates = new ArrayList<>();
      owners
          .listAssignedHolders(viewId, group)
          .forEach(member -> candidates.add(member.incarnation()));
      if (keyGroups.equals(placement.keyGroups())
          && (candidates.isEmpty() || !isLoaded(owners, keyGroups, group))) {
        candidates.addAll(placement.holdersByGroup().get(group));
      }
      VirtualGroupRange range = keyGroups.getRange(group);
      holdersByGroup.add(
          candidates.stream()
              .distinct()
              .filter(id -> getLoadedRanges(id).contains(range))
              .toList());
    }
    return new StatePlacement(keyGroups, List.copyOf(holdersByGroup));
  }

  public void restore(WireReader reader) {
    placement = StatePlacement.readFrom(reader);
    isLoading = reader.readBoolean();
    for (int count = reader.readCount(); count > 0; count--) {
      rangesByIncarnation.put(reader.readVarInt(), FieldCodecs.readRanges(reader));
    }
  }

  public void writeTo(WireWriter writer) {
    placement.writeTo(writer);
    writer.writeBoolean(isLoading).writeVarInt(rangesByIncarnation.size());
    rangesByIncarnation.forEach(
        (id, ranges) -> FieldCodecs.writeRanges(ranges, writer.writeVarInt(id)));
  }
}
