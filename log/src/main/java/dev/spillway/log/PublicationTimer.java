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

/** Records the time from the end of each view's window to its publication. */
final class PublicationTimer implements LogListener {
  private final StageMetrics stages;

  PublicationTimer(StageMetrics stages) {
    this.stages = stages;
  }

    @Override
    public void onPublished(int streamId, PublishedWindows windows) {
      if (streamId > 0 && windows.acknowledgedCount() > 0) {
        stages.record(
            Stage.PUBLICATION,
            TimeUnit.MILLISECONDS.toNanos(windows.publishedMillis() - windows.getEndMillis()));
      }
    }
  }

