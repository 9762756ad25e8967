package dev.spillway.log.state;

import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.state.catalog.TableInput;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.input.InputBatch;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.membership.Incarnation;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Applies {@link Command.CommitInput}: decides the outcome of each batch of a chunk, and gives the
 * new ones their offsets, their arrival time and their slice.
 *
 * <p>The invariant is that a batch is reported as committed exactly if a slice refers to it. For
 * example, of a chunk with a new batch, a retry and a batch of a dropped table, only the first
 * joins a slice. The chunk is retained once for each table that has a committed batch in it.
 */
final class InputSequencer {
  private final SequencerState state;
  private long eventCount;

  InputSequencer(SequencerState state) {
    this.state = state;
  }

  long getEventCount() {
    return eventCount;
  }

  void restoreEventCount(long count) {
    eventCount = count;
  }

  boolean commitInput(Command.CommitInput command, StateListener listener) {
    long chunkId = command.chunk().chunkId();
    List<AppendResult> outcomes = new ArrayList<>(command.batches().size());
    Map<Integer, List<InputBatch>> batchesByTable = new TreeMap<>();
    boolean isStale = state.getMembership().hasStaleReplica(command.chunk());
    int byteOffset = 0;
    for (BatchDescriptor batch : command.batches()) {
      boolean isOutdated = InputPlans.hasChanged(state, batch.tableId(), command.catalogVersion());
      AppendResult outcome =
          sequenceBatch(
              isStale || isOutdated || state.isImportingDeadLetters() ? batch.toRefused() : batch,
              ProposalId.getIncarnation(chunkId));
      outcomes.add(outcome);
      if (outcome.status() == Status.COMMITTED) {
        batchesByTable
            .computeIfAbsent(batch.tableId(), _ -> new ArrayList<>())
            .add(
                new InputBatch(
                    byteOffset,
                    batch.length(),
                    batch.partition(),
                    outcome.baseOffset(),
                    batch.recordCount()));
      }
      byteOffset += batch.length();
    }
    if (!batchesByTable.isEmpty()) {
      state.getChunks().add(command.chunk(), batchesByTable.size());
    }
    Incarnation origin =
        state.getNodes().findLive(ProposalId.getIncarnation(chunkId)).orElseThrow();
    batchesByTable.forEach(
        (tableId, batches) -> {
          InputChunk chunk = InputChunk.create(chunkId, state.getTimeMillis(), batches);
          origin.addEvents(chunk.recordCount());
          eventCount += chunk.recordCount();
          state
              .getWindows()
              .slices
              .addInput(tableId, chunk, state.getCatalog(), state.isReplayingVersion3(), listener);
        });
    listener.onBatchesSequenced(chunkId, command.batches(), outcomes);
    return true;
  }

  private AppendResult sequenceBatch(BatchDescriptor batch, int incarnation) {
    TableInput table = state.getWindows().findTable(batch.tableId());
    if (table == null || !table.hasPartition(batch.partition())) {
      return AppendResult.reject(
          Status.UNKNOWN_TABLE,
          "table "
              + batch.tableId()
              + " or its partition "
              + batch.partition()
              + " does not exist");
    }
    table.skipTo(batch.partition(), state.getResults().getLostHistory().minOffset());
    if (state.getWindows().findTableLog(batch.tableId()).isPresent()) {
      // Offsets order the changes of a keyed table, whichever partitions they are in.
      table.skipTo(batch.partition(), table.getMaxEndOffset());
    }
    AppendResult outcome =
        state
            .getDeduplication()
            .sequence(
                batch,
                incarnation,
                table.getEndOffset(batch.partition()),
                state.getTimeMillis(),
                state.getEntryVersion());
    if (outcome.status() == Status.COMMITTED) {
      table.advance(batch.partition(), batch.recordCount());
    }
    if (state
        .getCatalog()
        .findTable(batch.tableId())
        .flatMap(TableDefinition::watermark)
        .isPresent()) {
      int nodeId =
          state.getMembership().findByIncarnation(incarnation).map(Member::nodeId).orElse(0);
      table.getWatermark().addBatch(batch, outcome.status(), nodeId, state.getTimeMillis());
    }
    return outcome;
  }
}
