package dev.spillway.engine;

import dev.spillway.engine.result.RowBound;

/**
 * What one batch needs: its window state, and the parts of it that cannot be divided.
 *
 * @param recordBytes the state of its largest record
 * @param rowBytes the memory of its largest result row
 * @param reservedRowBytes what the largest rows of all views add to the state
 */
public record BatchSize(StateSize state, long recordBytes, long rowBytes, long reservedRowBytes) {
  public static final BatchSize ZERO = new BatchSize(StateSize.ZERO, 0, 0, 0);

  public static final int MAX_ROW_BYTES = RowBound.MAX_BYTES;

  /** Adds further records of the same batch. */
  public BatchSize addInput(BatchSize other) {
    return combine(state.addInput(other.state), other);
  }

  /** Returns a size that covers both this one and {@code other}. */
  public BatchSize computeMaximum(BatchSize other) {
    return combine(
        new StateSize(
            Math.max(state.totalBytes(), other.state.totalBytes()),
            Math.max(state.largestOutputBytes(), other.state.largestOutputBytes()),
            Math.max(state.resultBytes(), other.state.resultBytes())),
        other);
  }

  public BatchSize withState(StateSize otherState) {
    return combine(otherState, ZERO);
  }

  /** Returns the state together with the rows. */
  public StateSize getReservation() {
    return state.addInput(new StateSize(reservedRowBytes, 0, 0));
  }

  private BatchSize combine(StateSize combinedState, BatchSize other) {
    return new BatchSize(
        combinedState,
        Math.max(recordBytes, other.recordBytes),
        Math.max(rowBytes, other.rowBytes),
        Math.max(reservedRowBytes, other.reservedRowBytes));
  }
}
