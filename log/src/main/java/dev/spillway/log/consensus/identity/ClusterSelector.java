package dev.spillway.log.consensus.identity;

import dev.spillway.log.config.LogConfig;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Chooses the cluster that a node with an empty disk joins. */
final class ClusterSelector {
  /** The time that an empty node gives all seeds to answer, so that one wrong seed is outvoted. */
  private static final long SEED_TIMEOUT_MILLIS = 1_000;

  private ClusterSelector() {}

  /** Returns the cluster that most contacts belong to, apart from one that has a successor. */
  static Optional<ClusterIdentity> selectCluster(
      LogConfig config, Collection<Contact> contacts, long listeningMillis) {
    long otherSeedCount =
        config.seeds().values().stream()
            .filter(seed -> !seed.equals(config.addresses().internal()))
            .count();
    if (listeningMillis < SEED_TIMEOUT_MILLIS
        && contacts.stream().filter(Contact::isSeed).count() < otherSeedCount) {
      return Optional.empty();
    }
    // This runs for each announcement, so no contact is compared with all others.
    List<ClusterIdentity> identities =
        contacts.stream().map(Contact::getIdentity).distinct().toList();
    List<Contact> candidates =
        contacts.stream()
            .filter(contact -> contact.announcement().isJoinable() && contact.isConfiguredPeer())
            .filter(contact -> contact.hasLeader() || !hasSuccessor(contact, identities))
            .toList();
    Map<ClusterIdentity, Long> seedCounts = new HashMap<>();
    return candidates.stream()
        .max(
            Comparator.comparingLong(
                    (Contact contact) ->
                        seedCounts.computeIfAbsent(
                            contact.getIdentity(), identity -> countSeeds(identity, candidates)))
                .thenComparing(contact -> contact.announcement().isReceiverMember())
                .thenComparing(Contact::hasLeader))
        .map(Contact::getIdentity);
  }

  private static boolean hasSuccessor(Contact contact, List<ClusterIdentity> identities) {
    return identities.stream().anyMatch(other -> other.isSuccessorOf(contact.getIdentity()));
  }

  private static long countSeeds(ClusterIdentity identity, List<Contact> candidates) {
    return candidates.stream().filter(other -> other.isSeed() && other.belongsTo(identity)).count();
  }
}
