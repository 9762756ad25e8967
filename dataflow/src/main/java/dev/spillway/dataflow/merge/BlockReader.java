package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Backoff;
import dev.spillway.dataflow.exchange.BlockId;
import dev.spillway.dataflow.exchange.Contribution;
import dev.spillway.dataflow.exchange.Exchange;
import dev.spillway.dataflow.exchange.SpilledRows;
import dev.spillway.dataflow.memory.SpillFile;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.log.state.Member;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the {@link SpilledRows} of one merge's contributions, one block at a time, each once. */
final class BlockReader {
  private static final long FIRST_RETRY_MILLIS = 100;

  /** They take about 15 s. */
  private static final int MAX_RETRY_COUNT = 12;

  private final NodeContext context;
  private final Exchange exchange;
  private final MergeTable table;
  private final Deque<BlockId> unreadIds = new ArrayDeque<>();

  /** Null until the first unread block is requested. */
  private @Nullable Backoff backoff;

  /** Whether the first unread block waits for memory or is requested. */
  private boolean isReading;

  /** Frees the memory of that block once it is merged. */
  private Runnable onAdded = () -> {};

  private int retryCount;
  private boolean hasFailed;

  BlockReader(NodeContext context, Exchange exchange, MergeTable table) {
    this.context = context;
    this.exchange = exchange;
    this.table = table;
  }

  void addContribution(Contribution contribution) {
    if (contribution.spilledRows().isPresent()) {
      SpilledRows rows = contribution.spilledRows().get();
      for (SpillFile.Block block : rows.blocks()) {
        unreadIds.add(
            new BlockId(contribution.id().target(), rows.incarnation(), rows.fileId(), block));
      }
    }
  }

  boolean isFinished() {
    return unreadIds.isEmpty();
  }

  /** Returns whether a block is lost. Another computation has other blocks, so none can follow. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** Sends the request that is due. */
  void poll() {
    BlockId id = unreadIds.peekFirst();
    if (id == null) {
      return;
    }
    Optional<Member> holder = context.getMembership().findByIncarnation(id.incarnation());
    long nowMillis = context.getMonotonicMillis();
    if (holder.isEmpty() || retryCount > MAX_RETRY_COUNT) {
      hasFailed = true;
    } else if (!isReading) {
      if (table.canStartRead()) {
        isReading = true;
        table.startRead(id.block().length(), done -> requestBlock(holder.get(), id, done));
      }
    } else if (backoff != null && backoff.tryRetry(nowMillis)) {
      retryCount++;
      exchange.requestBlock(holder.get().nodeId(), id);
    }
  }

  private void requestBlock(Member holder, BlockId id, Runnable done) {
    onAdded = done;
    backoff = new Backoff(context.getMonotonicMillis(), FIRST_RETRY_MILLIS);
    exchange.requestBlock(holder.nodeId(), id);
  }

  /** {@code rows} is empty if the holder has lost the block. */
  void receiveBlock(BlockId id, ByteBuffer rows) {
    if (backoff == null || !id.equals(unreadIds.peekFirst())) {
      return;
    }
    if (!rows.hasRemaining()) {
      hasFailed = true;
      return;
    }
    unreadIds.removeFirst();
    backoff = null;
    retryCount = 0;
    isReading = false;
    table.add(rows, false);
    onAdded.run();
  }
}
