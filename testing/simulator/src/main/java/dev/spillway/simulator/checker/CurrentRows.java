package dev.spillway.simulator.checker;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.window.TableLog;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.workload.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Checks that reads of a keyed table are linearizable. A read returns a state of its row that is at
 * least as late as each change that was acknowledged, and each state of that row that was read,
 * before it began. Also checks that no segment has a deleted chunk.
 */
final class CurrentRows implements Checker {
  private final Schema schema;

  /** By product, the amount of each acknowledged change by its offset. */
  private final Map<Integer, NavigableMap<Long, Long>> changesByProduct = new HashMap<>();

  private final Map<Integer, Start> startsByReadId = new HashMap<>();
  private final Map<Long, Long> arrivalMillisByOffset = new HashMap<>(Map.of(-1L, 0L));
  private final List<Read> reads = new ArrayList<>();
  private long maxAcknowledgedOffset = -1;

  /** What had happened before a read began. */
  private record Start(long maxAcknowledgedOffset, int finishedReadCount) {}

  private record Read(Start start, int product, Optional<String> row) {}

  CurrentRows(Schema schema) {
    this.schema = schema;
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (answer.isAcknowledged() && schema.isKeyed(batch.getTableId())) {
      long offset = answer.baseOffset();
      for (Batch.Event change : batch.events()) {
        maxAcknowledgedOffset = Math.max(maxAcknowledgedOffset, offset);
        arrivalMillisByOffset.put(offset, answer.arrivalMillis());
        getChanges(change.product()).put(offset++, change.amount());
      }
    }
  }

  /**
   * Returns the amount of {@code product} that a join of the window ending at {@code endMillis}
   * sees.
   */
  Optional<Long> findJoinedAmount(int product, long endMillis) {
    long limitMillis = (endMillis - 1) / 1000 * 1000 - 1000;
    return getChanges(product).reversed().entrySet().stream()
        .filter(
            change ->
                Objects.requireNonNull(arrivalMillisByOffset.get(change.getKey())) < limitMillis)
        .findFirst()
        .map(Map.Entry::getValue)
        .filter(amount -> amount != Batch.Event.DELETED);
  }

  private NavigableMap<Long, Long> getChanges(int product) {
    return changesByProduct.computeIfAbsent(
        product, _ -> new TreeMap<>(Map.of(-1L, Batch.Event.DELETED)));
  }

  @Override
  public void onRowRequested(int readId) {
    startsByReadId.put(readId, new Start(maxAcknowledgedOffset, reads.size()));
  }

  @Override
  public void onRowRead(int readId, int product, Optional<String> row) {
    reads.add(new Read(Objects.requireNonNull(startsByReadId.get(readId)), product, row));
  }

  @Override
  public void onNewState(SequencerState state) {
    for (TableLog log : state.getWindows().listTableLogs()) {
      if (!log.streamChunkIds().allMatch(state.getChunks()::contains)) {
        throw new InvariantViolation(
            CurrentRows.class, "table %s has a deleted chunk", log.getName());
      }
    }
  }

  @Override
  public void checkAtEnd() {
    long[] offsetByRead = new long[reads.size()];
    for (int index = 0; index < reads.size(); index++) {
      Read read = reads.get(index);
      NavigableMap<Long, Long> changes = getChanges(read.product);
      long minOffset = Objects.requireNonNull(changes.floorKey(read.start.maxAcknowledgedOffset));
      for (int earlier = 0; earlier < read.start.finishedReadCount; earlier++) {
        minOffset =
            Math.max(
                minOffset, reads.get(earlier).product == read.product ? offsetByRead[earlier] : -1);
      }
      Map<Long, Long> allowed = changes.tailMap(minOffset);
      offsetByRead[index] =
          allowed.entrySet().stream()
              .filter(change -> formatRow(read.product, change.getValue()).equals(read.row))
              .findFirst()
              .orElseThrow(
                  () ->
                      new InvariantViolation(
                          CurrentRows.class, "%s, expected one of the amounts %s", read, allowed))
              .getKey();
    }
  }

  private static Optional<String> formatRow(int product, long amount) {
    return Optional.of("{\"product\":%d,\"amount\":%d}".formatted(product, amount))
        .filter(_ -> amount != Batch.Event.DELETED);
  }
}
