package dev.spillway.log;

import dev.spillway.log.StageMetrics.Stage;
import dev.spillway.log.consensus.Consensus;
import dev.spillway.log.consensus.FeedEnvelope;
import dev.spillway.log.consensus.FeedMessage;
import dev.spillway.log.consensus.PeerDirectory;
import dev.spillway.log.consensus.VoterStatus;
import dev.spillway.log.replication.ChunkFetcher;
import dev.spillway.log.replication.ChunkProtocol;
import dev.spillway.log.replication.ChunkRepair;
import dev.spillway.log.replication.ChunkReplicator;
import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.Membership;
import dev.spillway.log.state.NodeReport;
import dev.spillway.log.state.ProposalId;
import dev.spillway.log.state.ProposalKind;
import dev.spillway.log.state.PublishedWindows;
import dev.spillway.log.state.ResultHeader;
import dev.spillway.log.state.SequencerEntry;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.storage.ChunkStore;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.Scheduler;
import dev.spillway.transport.Clock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replicates a result's rows, and then proposes its commit. Main loop only. */
final class ResultCommitter {
  private final Clock clock;
  private final LeaderLink link;
  private final ChunkStore store;
  private final ChunkReplicator replicator;
  private final StageMetrics stages;

  ResultCommitter(Clock clock, LeaderLink link, ChunkStore store, ChunkReplicator replicator, StageMetrics stages) {
    this.clock = clock;
    this.link = link;
    this.store = store;
    this.replicator = replicator;
    this.stages = stages;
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
              slot.outcome.thenRun(
                  () -> stages.record(Stage.RESULT_COMMIT, clock.getMonotonicNanos() - durableNanos));
          link.propose(slot, new Command.CommitResult(header, Optional.of(descriptor)));
        });
  }

}
