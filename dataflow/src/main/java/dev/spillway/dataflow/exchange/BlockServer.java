package dev.spillway.dataflow.exchange;

import dev.spillway.dataflow.memory.SpillFile;
import dev.spillway.dataflow.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the blocks of this node's {@link SpilledRows} to the merges that ask for them. */
public final class BlockServer {
  private static final Logger LOG = LoggerFactory.getLogger(BlockServer.class);

  private final NodeContext context;
  private final Exchange exchange;
  private final Outbox outbox;

  /** A request that is repeated during its read is answered once. */
  private final Set<Read> runningReads = new HashSet<>();

  private record Read(int requesterId, BlockId id) {}

  public BlockServer(NodeContext context, Exchange exchange, Outbox outbox) {
    this.context = context;
    this.exchange = exchange;
    this.outbox = outbox;
  }

  public void answerRequest(int requesterId, BlockId id) {
    Read read = new Read(requesterId, id);
    if (id.incarnation() != context.incarnation() || !runningReads.add(read)) {
      return;
    }
    context
        .memory()
        .spillArea()
        .findFile(id.fileId())
        .ifPresentOrElse(
            file ->
                context
                    .computeQueue()
                    .createSequence(file.getThread(), () -> 0)
                    .submit(0, () -> readBlock(file, id), rows -> finishRead(read, rows)),
            () -> finishRead(read, ByteBuffer.allocate(0)));
  }

  /** The contributions of a lost file are computed again when they are requested. */
  private void finishRead(Read read, ByteBuffer rows) {
    runningReads.remove(read);
    if (!rows.hasRemaining()) {
      outbox.removeSpilledContributions(read.id.fileId());
    }
    exchange.sendBlock(read.requesterId, read.id, rows);
  }

  private static ByteBuffer readBlock(SpillFile file, BlockId id) {
    try {
      return file.readBlock(id.block());
    } catch (UncheckedIOException e) {
      LOG.warn(
          "Computing a contribution again: {} ({})", e.getMessage(), String.valueOf(e.getCause()));
      file.delete();
      return ByteBuffer.allocate(0);
    }
  }
}
