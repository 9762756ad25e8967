package dev.spillway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.transport.Connection;
import dev.spillway.worker.protocol.MessageParts;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.TaskTimes;
import dev.spillway.worker.protocol.WorkerMessage;
import dev.spillway.worker.protocol.WorkerMessage.LeaseChanged;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** At time 0, the owner's task with input from {@link #INPUT_MILLIS} is running. */
class WorkerLeaseTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long INPUT_MILLIS = 10_000;

  private final WorkerLease lease = new WorkerLease();
  private final Router owner = new Router();
  private final Router first = new Router();
  private final Router second = new Router();

  private static final class Router implements Connection {
    LeaseChanged lastChange = new LeaseChanged(false, 0);

    @Override
    public void send(ByteBuffer... parts) {
      lastChange = (LeaseChanged) WorkerMessage.decode(MessageParts.concatenate(parts));
    }

    @Override
    public void close() {}
  }

  @BeforeEach
  void startOwnersTask() {
    lease.setOwner(owner);
    sendTask(owner, 0);
  }

  @Test
  void lendsToTheOldestInputWhenIdleAndReportsItsSpeed() {
    request(first, INPUT_MILLIS + 50);
    request(second, INPUT_MILLIS - 50);
    assertThat(listBorrowers()).isEmpty();

    lease.recordTask(new TaskTimes(0, 30 * MILLISECOND, 10 * MILLISECOND, 0, 0), 30 * MILLISECOND);
    lease.reassign(30 * MILLISECOND);

    assertThat(listBorrowers()).containsExactly(second);
    assertThat(second.lastChange.slowdownPercent()).isEqualTo(300);
  }

  @Test
  void lendsToMuchOlderInputDuringATaskUntilTheOwnerSendsAnother() {
    request(first, INPUT_MILLIS - 300);
    assertThat(listBorrowers()).containsExactly(first);

    sendTask(owner, MILLISECOND);
    assertThat(listBorrowers()).isEmpty();
    assertThat(owner.lastChange.isGranted()).isTrue();
  }

  @Test
  void waitsForALateOwnerBeforeItLendsToMuchNewerInput() {
    request(first, INPUT_MILLIS + 300);

    long timeoutNanos = lease.reassign(0);
    assertThat(listBorrowers()).isEmpty();
    assertThat(timeoutNanos).isPositive();

    lease.reassign(timeoutNanos);
    assertThat(listBorrowers()).containsExactly(first);
  }

  @Test
  void movesAnUnusedLeaseToTheNextBorrowerAndThenToTheOwner() {
    request(first, INPUT_MILLIS);
    request(second, INPUT_MILLIS + 1);
    long nowNanos = lease.reassign(0);
    assertThat(listBorrowers()).containsExactly(first);

    long timeoutNanos = lease.reassign(nowNanos);
    assertThat(listBorrowers()).containsExactly(second);

    while (timeoutNanos > 0) {
      nowNanos += timeoutNanos;
      timeoutNanos = lease.reassign(nowNanos);
    }
    assertThat(listBorrowers()).isEmpty();
    assertThat(owner.lastChange.isGranted()).isTrue();
  }

  @Test
  void dropsARequestThatHasTimedOut() {
    request(first, INPUT_MILLIS);
    assertThat(lease.reassign(RouterMessage.RequestLease.TIMEOUT_NANOS)).isZero();
    assertThat(listBorrowers()).isEmpty();
  }

  private List<Router> listBorrowers() {
    return List.of(first, second).stream().filter(router -> router.lastChange.isGranted()).toList();
  }

  private void request(Router router, long inputMillis) {
    lease.recordArrival(router, new RouterMessage.RequestLease(inputMillis), 0);
  }

  private void sendTask(Router router, long nowNanos) {
    var range = new BatchRange(ByteBuffer.allocate(1), 0, 0, INPUT_MILLIS, 1, 0, 1, null);
    lease.recordArrival(
        router, new RouterMessage.RunTask(1, 1, 1_000, false, 1_000, List.of(range)), nowNanos);
  }
}
