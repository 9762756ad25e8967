package dev.spillway.dataflow.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.ManualScheduler;
import dev.spillway.dataflow.memory.MemoryUsage.TableUsage;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final int MEGABYTE = 1_000_000;
  private static final int TABLE_ID = 1;
  private static final int OTHER_TABLE_ID = 2;

  private final ManualScheduler mainLoop = new ManualScheduler();
  private final MemoryPool pool = new MemoryPool(100 * MEGABYTE, mainLoop);
  private boolean isDiskFull;

  private final class State implements Spillable {
    final MemoryPool.Account account;
    int spillCount;

    State(int tableId, long megabytes) {
      account = pool.openAccount(tableId, Runnable::run, this);
      setMegabytes(megabytes);
    }

    void setMegabytes(long megabytes) {
      account.setMemoryBytes(megabytes * MEGABYTE);
    }

    @Override
    public boolean trySpill() {
      if (!isDiskFull) {
        spillCount++;
        account.setMemoryBytes(0);
      }
      return !isDiskFull;
    }
  }

  @Test
  void nothingIsSpilledWithinTheLimit() {
    State state = new State(TABLE_ID, 100);
    mainLoop.runTasks();

    assertThat(state.spillCount).isZero();
    assertThat(pool.canDispatch(TABLE_ID)).isTrue();
  }

  @Test
  void theLargestStateIsSpilledAndItsTablePausesUntilThen() {
    State largest = new State(TABLE_ID, 70);
    State smaller = new State(TABLE_ID, 25);
    State other = new State(OTHER_TABLE_ID, 10);
    assertThat(pool.canDispatch(TABLE_ID)).isFalse();
    assertThat(pool.canDispatch(OTHER_TABLE_ID)).isTrue();

    mainLoop.runTasks();

    assertThat(List.of(largest, smaller, other))
        .map(state -> state.spillCount)
        .containsExactly(1, 0, 0);
    assertThat(pool.canDispatch(TABLE_ID)).isTrue();
    assertThat(getUsage(TABLE_ID).memoryBytes()).isEqualTo(25 * MEGABYTE);
  }

  @Test
  void aTableWithinItsShareIsNotSpilledForThePinnedMemoryOfAnother() {
    pool.openAccount(OTHER_TABLE_ID).setMemoryBytes(200 * MEGABYTE);
    State state = new State(TABLE_ID, 50);
    mainLoop.runTasks();

    assertThat(state.spillCount).isZero();
    assertThat(pool.hasSpace(TABLE_ID, 0)).isTrue();
    assertThat(pool.hasSpace(TABLE_ID, 1)).isFalse();
    assertThat(getUsage(OTHER_TABLE_ID).pinnedBytes()).isEqualTo(200 * MEGABYTE);
  }

  @Test
  void aGrowingStateSpillsItselfIfTheLargestIsBusy() {
    State busy = new State(TABLE_ID, 90);
    State growing = new State(TABLE_ID, 20);
    assertThat(growing.spillCount).isZero();

    growing.setMegabytes(40);

    assertThat(growing.spillCount).isOne();
    assertThat(busy.spillCount).isZero();
  }

  /** Its tasks may be what the pinned memory waits for. */
  @Test
  void aTableWithOnlyPinnedMemoryIsNotPaused() {
    pool.openAccount(TABLE_ID).setMemoryBytes(200 * MEGABYTE);

    assertThat(pool.canDispatch(TABLE_ID)).isTrue();
  }

  @Test
  void aFailedSpillBlocksTheStateAboveOneAndAHalfLimitsUntilItsRetrySucceeds() {
    isDiskFull = true;
    State state = new State(TABLE_ID, 150);
    assertThat(state.account.isBlocked()).isFalse();
    assertThat(pool.canDispatch(TABLE_ID)).isTrue();
    assertThat(getUsage(TABLE_ID).pinnedBytes()).isEqualTo(150 * MEGABYTE);
    assertThat(getUsage(TABLE_ID).hasFailedSpill()).isTrue();

    state.setMegabytes(151);
    mainLoop.runTasks();
    assertThat(state.account.isBlocked()).isTrue();
    assertThat(pool.canDispatch(TABLE_ID)).isFalse();

    isDiskFull = false;
    mainLoop.runTasks();
    assertThat(state.spillCount).isOne();
    assertThat(state.account.isBlocked()).isFalse();
    assertThat(getUsage(TABLE_ID)).isEqualTo(TableUsage.EMPTY);
  }

  @Test
  void pinningCancelsARequestedSpillButNotOneThatHasRun() {
    State requested = new State(TABLE_ID, 70);
    State other = new State(TABLE_ID, 40);

    assertThat(requested.account.tryPinUnspilled()).isTrue();
    mainLoop.runTasks();

    assertThat(requested.spillCount).isZero();
    assertThat(other.spillCount).isOne();
    assertThat(other.account.tryPinUnspilled()).isFalse();
  }

  @Test
  void aClosedAccountNoLongerCounts() {
    State state = new State(TABLE_ID, 70);

    state.account.close();
    state.setMegabytes(500);
    state.account.pin();

    assertThat(state.spillCount).isZero();
    assertThat(getUsage(TABLE_ID)).isEqualTo(TableUsage.EMPTY);
    assertThat(pool.hasSpace(OTHER_TABLE_ID, 100 * MEGABYTE)).isTrue();
  }

  private TableUsage getUsage(int tableId) {
    MemoryUsage usage = new MemoryUsage();
    pool.addUsage(usage);
    return usage.getTableUsage(tableId);
  }
}
