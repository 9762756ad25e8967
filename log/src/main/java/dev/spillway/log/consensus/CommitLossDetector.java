package dev.spillway.log.consensus;

import dev.spillway.log.consensus.raft.RaftReplica;
import dev.spillway.log.consensus.store.LogPosition;
import dev.spillway.log.consensus.store.RaftImage;
import dev.spillway.log.state.LostCommits;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the {@link LostCommits} that a {@link LogComparison} cannot exclude. A node that resumes
 * while a voter is silent stores the end of the best log under that voter's id. The voter compares
 * it with its own log when it returns.
 */
public final class CommitLossDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitLossDetector.class);

  /** Followed by the silent voter's node id, a slash, and the term in which the others resumed. */
  private static final String PREFIX = "resumed-without/";

  /** The entries in flight, the first entry of a term, and a change of the voters. */
  private static final int MAX_UNCOMMITTED_COUNT = RaftReplica.MAX_IN_FLIGHT_COUNT + 2;

  private record LogEnd(LogPosition position, long timeMillis) {
    static LogEnd parse(String value) {
      String[] fields = value.split(" ", -1);
      return new LogEnd(
          new LogPosition(Integer.parseInt(fields[0]), Long.parseLong(fields[1])),
          Long.parseLong(fields[2]));
    }

    String format() {
      return position.term() + " " + position.index() + " " + timeMillis;
    }
  }

  private final int nodeId;
  private final String ownPrefix;
  private final Map<String, String> unsavedValues = new ConcurrentHashMap<>();
  private volatile LogEnd ownEnd = new LogEnd(LogPosition.EMPTY, 0);
  private boolean isSubmitting;

  CommitLossDetector(int nodeId) {
    this.nodeId = nodeId;
    ownPrefix = PREFIX + nodeId + "/";
  }

  /** Called on the consensus loop while this node has no leader that could replace {@code log}. */
  void recordOwnLog(RaftImage log) {
    if (!log.getLastPosition().equals(ownEnd.position)) {
      ownEnd = new LogEnd(log.getLastPosition(), log.getLastEntryMillis());
    }
  }

  /** Called on the consensus loop. {@code log} is this node's, which is not above {@code floor}. */
  void recordResumption(List<Integer> silentIds, int term, LogPosition floor, RaftImage log) {
    for (int silentId : silentIds) {
      unsavedValues.put(
          PREFIX + silentId + "/" + term, new LogEnd(floor, log.getLastEntryMillis()).format());
    }
  }

  /** Called on the main loop while the node is serving. */
  public void submitFindings(
      SequencerState state, Function<Command, CompletableFuture<Boolean>> submitter) {
    Map<String, String> resumptions = state.getValues().getByPrefix(ownPrefix);
    if (isSubmitting || (resumptions.isEmpty() && unsavedValues.isEmpty())) {
      return;
    }
    Map<String, String> values = new HashMap<>(unsavedValues);
    resumptions.forEach(
        (key, value) -> {
          values.put(key, "");
          findLoss(Integer.parseInt(key.substring(ownPrefix.length())), LogEnd.parse(value))
              .ifPresent(
                  loss -> {
                    LOGGER.error("{}", loss.describe());
                    values.put(loss.toEntry().getKey(), loss.toEntry().getValue());
                  });
        });
    isSubmitting = true;
    var _ =
        submitter
            .apply(new Command.PutSystemValues(values))
            .whenComplete(
                (_, failure) -> {
                  isSubmitting = false;
                  if (failure == null) {
                    values.keySet().forEach(unsavedValues::remove);
                  }
                });
  }

  private Optional<LostCommits> findLoss(int resumedTerm, LogEnd floor) {
    LogEnd own = ownEnd;
    boolean hasLostCommits =
        own.position.term() < resumedTerm
            && own.position.compareTo(floor.position) > 0
            && own.position.index() - floor.position.index() > MAX_UNCOMMITTED_COUNT;
    return hasLostCommits
        ? Optional.of(new LostCommits(nodeId, floor.timeMillis, own.timeMillis))
        : Optional.empty();
  }
}
