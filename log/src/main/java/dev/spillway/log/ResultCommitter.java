package dev.spillway.log;

import dev.spillway.log.StageMetrics.Stage;
import dev.spillway.log.replication.ChunkReplicator;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.ProposalKind;
import dev.spillway.log.state.ResultHeader;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.storage.ChunkStore;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Clock;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Replicates a result's rows, and then proposes its commit. Main loop only. */
final class ResultCommitter {
  private final Clock clock;
  private final LeaderLink link;
  private final ChunkStore store;
  private final ChunkReplicator replicator;
  private final StageMetrics stages;
  private final Supplier<SequencerState> state;

  ResultCommitter(
      Clock clock,
      LeaderLink link,
      ChunkStore store,
      ChunkReplicator replicator,
      StageMetrics stages,
      Supplier<SequencerState> state) {
    this.clock = clock;
    this.link = link;
    this.store = store;
    this.replicator = replicator;
    this.stages = stages;
    this.state = state;
  }

  /** Requires that this node has an incarnation. */
  void commit(WindowResult result) {
    ResultHeader header =
        new ResultHeader(
            result.outputId(),
            result.windowStartMillis(),
            result.group(),
            result.rowCount(),
            result.recordCount(),
            result.deadLetterCount());
    if (result.rowCount() == 0) {
      var _ = link.proposeCommand(new Command.CommitResult(header, Optional.empty()));
      return;
    }
    ProposalQueue.Slot slot = link.getQueue(ProposalKind.RESULT).reserve();
    DiskRecord chunk = DiskRecord.create(slot.id, List.of(result.batches()));
    store.cache(chunk);
    long startNanos = clock.getMonotonicNanos();
    replicator.replicate(
        chunk,
        descriptor -> {
          long durableNanos = clock.getMonotonicNanos();
          stages.record(Stage.RESULT_REPLICATION, durableNanos - startNanos);
          var _ =
              slot.outcome.thenAccept(
                  isAccepted -> {
                    stages.record(Stage.RESULT_COMMIT, clock.getMonotonicNanos() - durableNanos);
                    if (!isAccepted && descriptor.hasStaleReplica(state.get().getMembership())) {
                      commit(result);
                    }
                  });
          link.propose(slot, new Command.CommitResult(header, Optional.of(descriptor)));
        });
  }
}
