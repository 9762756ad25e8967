package dev.spillway.log.consensus;

import dev.spillway.log.consensus.ConsensusMessage.LogReply;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Recognizes the Raft logs that a restore has left behind on nodes without a copy. Keeps such a
 * log, or one that a forced recovery replaces, because it may hold commits that are lost.
 */
final class AbandonedLogs {
  private static final String FILE_PREFIX = "abandoned-";

  private AbandonedLogs() {}

  /**
   * Returns whether the cluster may have continued from an earlier point than {@code log}. A higher
   * log has every entry that a majority holds, so in one history its last entry is not older than
   * theirs. A voter that has not replied may still turn out to belong to that majority. A deposed
   * leader also has a lower log that ends later, but a majority knows the id of each node that was
   * added.
   *
   * @param replies by node id
   */
  static boolean mayBeAbandoned(LogSummary log, Map<Integer, LogReply> replies) {
    Predicate<LogSummary> isContinuation =
        other ->
            other.position().compareTo(log.position()) < 0
                && other.lastEntryMillis() > log.lastEntryMillis()
                && !other.voters().contains(log.id())
                && !other.learners().contains(log.id());
    Predicate<VoterId> mayHaveContinued =
        id ->
            !replies.containsKey(id.nodeId())
                || replies.get(id.nodeId()).log().filter(isContinuation).isPresent();
    return replies.values().stream()
        .flatMap(reply -> reply.log().stream())
        .filter(isContinuation)
        .map(LogSummary::voters)
        .filter(voters -> voters.stream().noneMatch(id -> id.nodeId() == log.id().nodeId()))
        .anyMatch(voters -> 2 * voters.stream().filter(mayHaveContinued).count() > voters.size());
  }

  /** Copies each file of {@code disk} to a name that starts with the branch of {@code identity}. */
  static void saveCopy(Disk disk, ClusterIdentity identity) throws IOException {
    for (String name : disk.listFiles()) {
      if (!name.startsWith(FILE_PREFIX)) {
        try (DiskFile source = disk.open(name);
            DiskFile target =
                disk.open(FILE_PREFIX + "%016x-".formatted(identity.branchId()) + name)) {
          target.write(0, source.read(0, Math.toIntExact(source.getSize())));
          target.sync();
        }
      }
    }
  }
}
