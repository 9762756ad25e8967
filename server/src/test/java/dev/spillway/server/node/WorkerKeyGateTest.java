package dev.spillway.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.transport.WorkerKeyId;
import dev.spillway.worker.protocol.RunningWorkers;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerKeyGateTest {
  private static final long ISSUER_ID = 3;
  private static final WorkerKeyId WORKER =
      new WorkerKeyId(ISSUER_ID, new WorkerIdentity(7, false));

  private final Set<WorkerKeyId> residents = new HashSet<>();
  private long nowNanos;
  private final WorkerKeyGate gate = new WorkerKeyGate(() -> nowNanos, residents::contains);
  private ConnectionListener launcher = connectLauncher();

  @Test
  void holdsTheFirstMessageUntilTheLauncherListsTheWorker() {
    Peer worker = connectWorker(WORKER);
    assertThat(worker.messageCount).isZero();

    listWorkers(7L);

    assertThat(worker.messageCount).isOne();
  }

  @Test
  void refusesTheKeyOfAnotherIssuerOrKind() {
    listWorkers(7L);

    assertRefused(new WorkerKeyId(ISSUER_ID + 1, WORKER.identity()));
    listWorkers(7L);
    assertRefused(new WorkerKeyId(ISSUER_ID, new WorkerIdentity(7, true)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokesTheKeyAndConnectionsOfAnEndedWorker(boolean hasLauncherReconnected) {
    listWorkers(7L);
    Peer worker = connectWorker(WORKER);
    if (hasLauncherReconnected) {
      launcher.onClose();
      launcher = connectLauncher();
    }

    listWorkers();

    assertRefused(WORKER);
    assertThat(worker.isClosed).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyOfASilentOrDeadLauncherLastsAsLongAsItsConnections(boolean isLauncherDead) {
    listWorkers(7L);
    Peer worker = connectWorker(WORKER);
    if (isLauncherDead) {
      launcher.onClose();
    }
    runChecks();
    Peer jarDownload = connectWorker(WORKER);
    assertThat(worker.isClosed).isFalse();
    assertThat(jarDownload.messageCount).isOne();

    worker.session.onClose();
    jarDownload.session.onClose();

    assertRefused(WORKER);
  }

  @Test
  void revokesTheKeyAndConnectionsOfAnEndedResidentExecutor() {
    WorkerKeyId keyId = new WorkerKeyId(5, new WorkerIdentity(1, true));
    residents.add(keyId);
    Peer resident = connectWorker(keyId);
    assertThat(resident.messageCount).isOne();

    residents.clear();

    assertRefused(keyId);
    assertThat(resident.isClosed).isTrue();
  }

  private void assertRefused(WorkerKeyId keyId) {
    Peer peer = connectWorker(keyId);
    runChecks();
    assertThat(peer.messageCount).isZero();
    assertThat(peer.isClosed).isTrue();
  }

  private void runChecks() {
    for (int count = 0; count < 10; count++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(WorkerKeyGate.CHECK_INTERVAL_MILLIS);
      gate.checkConnections();
    }
  }

  private void listWorkers(Long... workerIds) {
    launcher.onMessage(new RunningWorkers(ISSUER_ID, Set.of(workerIds)).encode());
  }

  private ConnectionListener connectLauncher() {
    Peer peer = new Peer();
    return gate.acceptLauncher(peer, peer);
  }

  private Peer connectWorker(WorkerKeyId keyId) {
    Peer peer = new Peer();
    peer.session = gate.acceptWorker(peer, keyId, peer);
    peer.session.onMessage(ByteBuffer.allocate(1));
    return peer;
  }

  /** Records what the gate does with a connection, and what it passes on. */
  private static final class Peer implements Connection, ConnectionListener {
    ConnectionListener session;
    int messageCount;
    boolean isClosed;

    @Override
    public void send(ByteBuffer... parts) {
      throw new AssertionError("the gate sends nothing");
    }

    @Override
    public void close() {
      isClosed = true;
    }

    @Override
    public void onMessage(ByteBuffer message) {
      messageCount++;
    }

    @Override
    public void onClose() {}
  }
}
