package dev.spillway.server.kafka.group;

import dev.spillway.server.kafka.group.GroupStore.StreamPartition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The values of {@code group.remote.assignor}. Each sets the target of every member. */
enum ServerAssignor {
  /** Balances the members' partition counts, and moves only the partitions that this needs. */
  UNIFORM,

  /** Gives each subscriber a consecutive range of each topic, in the order of their ids. */
  RANGE;

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  static Optional<ServerAssignor> findByName(String name) {
    return Arrays.stream(values()).filter(value -> value.getName().equals(name)).findFirst();
  }

  void assignTargets(Collection<AssignedMember> members) {
    Map<Integer, List<AssignedMember>> subscribersByStream = new TreeMap<>();
    Map<Integer, Integer> partitionCounts = new TreeMap<>();
    for (AssignedMember member : members) {
      partitionCounts.putAll(member.partitionCounts);
      for (int streamId : member.partitionCounts.keySet()) {
        subscribersByStream.computeIfAbsent(streamId, _ -> new ArrayList<>()).add(member);
      }
      member.target.removeIf(
          partition -> this == RANGE || !member.partitionCounts.containsKey(partition.streamId()));
    }
    Set<StreamPartition> keptPartitions = new HashSet<>();
    members.forEach(member -> keptPartitions.addAll(member.target));
    subscribersByStream.forEach(
        (streamId, subscribers) -> {
          subscribers.sort(Comparator.comparing(AssignedMember::getStableId));
          int partitionCount = partitionCounts.getOrDefault(streamId, 0);
          for (int index = 0; index < partitionCount; index++) {
            StreamPartition partition = new StreamPartition(streamId, index);
            if (this == RANGE) {
              subscribers.get(index * subscribers.size() / partitionCount).target.add(partition);
            } else if (!keptPartitions.contains(partition)) {
              findLeastLoaded(subscribers).target.add(partition);
            }
          }
        });
    boolean hasMoved = this == UNIFORM;
    while (hasMoved) {
      hasMoved = false;
      for (AssignedMember member : members) {
        hasMoved |= moveSurplusPartition(member, subscribersByStream);
      }
    }
  }

  /** Each move lowers the sum of the squared counts, so the balancing ends. */
  private static boolean moveSurplusPartition(
      AssignedMember member, Map<Integer, List<AssignedMember>> subscribersByStream) {
    Set<Integer> balancedStreamIds = new HashSet<>();
    for (StreamPartition partition : member.target) {
      if (balancedStreamIds.add(partition.streamId())) {
        AssignedMember receiver =
            findLeastLoaded(subscribersByStream.getOrDefault(partition.streamId(), List.of()));
        if (receiver.target.size() + 1 < member.target.size()) {
          member.target.remove(partition);
          receiver.target.add(partition);
          return true;
        }
      }
    }
    return false;
  }

  private static AssignedMember findLeastLoaded(List<AssignedMember> subscribers) {
    return subscribers.stream()
        .min(Comparator.comparingInt(member -> member.target.size()))
        .orElseThrow();
  }
}
