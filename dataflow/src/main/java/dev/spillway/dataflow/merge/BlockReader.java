package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Backoff;
import dev.spillway.dataflow.exchange.BlockId;
import dev.spillway.dataflow.exchange.Contribution;
import dev.spillway.dataflow.exchange.Exchange;
import dev.spillway.dataflow.exchange.SpilledRows;
import dev.spillway.dataflow.memory.SpillFile;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.log.state.command.Member;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link SpilledRows} of one merge's contributions, each block once. One batch of blocks
 * is in flight at a time. Each spill writes a block for every view of its scan, so a small view can
 * have hundreds of tiny blocks, which must not cost a round trip each.
 */
final class BlockReader {
  private static final long FIRST_RETRY_MILLIS = 100;

  /** They take about 15 s. */
  private static final int MAX_RETRY_COUNT = 12;

  /** A batch takes further blocks while it is below both limits. */
  private static final int MAX_BATCH_BYTES = 64 << 10;

  private static final int MAX_BATCH_BLOCK_COUNT = 256;

  private final NodeContext context;
  private final Exchange exchange;
  private final MergeTable table;
  private final Deque<BlockId> unreadIds = new ArrayDeque<>();

  /** The blocks that wait for memory or are requested. */
  private final Set<BlockId> batchIds = new LinkedHashSet<>();

  /** Null until the batch is requested. */
  private @Nullable Backoff backoff;

  /** Frees the memory of the batch once it is merged. */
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
    return unreadIds.isEmpty() && batchIds.isEmpty();
  }

  /** Returns whether a block is lost. Another computation has other blocks, so none can follow. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** Sends the requests that are due. */
  void poll() {
    if (batchIds.isEmpty() && !unreadIds.isEmpty() && table.canStartRead()) {
      table.startRead(fillBatch(), this::requestBatch);
    }

    if (retryCount > MAX_RETRY_COUNT
        || batchIds.stream().anyMatch(id -> findHolder(id).isEmpty())) {
      hasFailed = true;
    } else if (backoff != null && backoff.tryRetry(context.getMonotonicMillis())) {
      retryCount++;
      sendRequests();
    }
  }

  /** Returns the size of the batch in bytes. */
  private long fillBatch() {
    long byteCount = 0;
    while (!unreadIds.isEmpty()
        && byteCount < MAX_BATCH_BYTES
        && batchIds.size() < MAX_BATCH_BLOCK_COUNT) {
      BlockId id = unreadIds.removeFirst();
      batchIds.add(id);
      byteCount += id.block().length();
    }
    return byteCount;
  }

  private void requestBatch(Runnable done) {
    onAdded = done;
    backoff = new Backoff(context.getMonotonicMillis(), FIRST_RETRY_MILLIS);
    sendRequests();
  }

  private void sendRequests() {
    for (BlockId id : batchIds) {
      findHolder(id).ifPresent(holder -> exchange.requestBlock(holder.nodeId(), id));
    }
  }

  private Optional<Member> findHolder(BlockId id) {
    return context.getMembership().findByIncarnation(id.incarnation());
  }

  /** {@code rows} is empty if the holder has lost the block. */
  void receiveBlock(BlockId id, ByteBuffer rows) {
    if (backoff == null || !batchIds.contains(id)) {
      return;
    }
    if (!rows.hasRemaining()) {
      hasFailed = true;
      return;
    }

    batchIds.remove(id);
    retryCount = 0;
    table.add(rows, false);
    if (batchIds.isEmpty()) {
      backoff = null;
      onAdded.run();
    }
  }
}
