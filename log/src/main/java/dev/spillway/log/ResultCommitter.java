package dev.spillway.log;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.StageMetrics.Stage;
import dev.spillway.log.replication.ChunkReplicator;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.storage.ChunkStore;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Clock;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Replicates a chunk of a result, and then proposes it. Main loop only. */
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

  /**
   * Returns whether the sequencer accepted the chunk. Requires that this node has an incarnation.
   */
  CompletableFuture<Boolean> commit(ResultHeader header, ByteBuffer batches) {
    if (header.rowCount() == 0) {
      return link.proposeCommand(new Command.CommitResult(header, Optional.empty()));
    }
    return commit(
        batches,
        isServedByLeader(header),
        chunk -> new Command.CommitResult(header, Optional.of(chunk)));
  }

  /** An estimate from one key group. The leader reads any other chunk on demand. */
  private boolean isServedByLeader(ResultHeader header) {
    long windowRowCount = (long) header.rowCount() * state.get().getKeyGroups().count();
    return header.intervalId() instanceof IntervalId.Window window
        && window.outputId() instanceof OutputId.Rows
        && header.chunkIndex() == 0
        && windowRowCount <= Leadership.MAX_SERVED_WINDOW_ROWS;
  }

  /** Replicates {@code content}, and proposes the {@code command} for its descriptor. */
  CompletableFuture<Boolean> commit(
      ByteBuffer content, boolean isSentToLeader, Function<ChunkDescriptor, Command> command) {
    ProposalQueue.Slot slot = link.getQueue(ProposalKind.RESULT).reserve();
    DiskRecord chunk = DiskRecord.create(slot.id, List.of(content));
    store.cacheResult(chunk);
    long startNanos = clock.getMonotonicNanos();
    CompletableFuture<ChunkDescriptor> durable = new CompletableFuture<>();
    replicator.replicate(
        chunk,
        descriptor -> {
          durable.complete(descriptor);
          long durableNanos = clock.getMonotonicNanos();
          stages.record(Stage.RESULT_REPLICATION, durableNanos - startNanos);
          var _ =
              slot.outcome.thenAccept(
                  _ ->
                      stages.record(Stage.RESULT_COMMIT, clock.getMonotonicNanos() - durableNanos));
          link.propose(slot, command.apply(descriptor));
        });
    if (isSentToLeader) {
      replicator.sendToReader(slot.id, link.getLeaderId());
    }
    return slot.outcome.thenCompose(
        isAccepted ->
            !isAccepted && state.get().getMembership().hasStaleReplica(durable.join())
                ? commit(chunk.getContent(), isSentToLeader, command)
                : CompletableFuture.completedFuture(isAccepted));
  }
}
