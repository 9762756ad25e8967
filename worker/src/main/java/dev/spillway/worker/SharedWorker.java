package dev.spillway.worker;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage.Hello;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A short-lived worker with connections to its owner and to the routers that may borrow it. One
 * thread reads each connection, and the thread that calls {@link #run} handles all messages.
 */
final class SharedWorker {
  /** Routers send a heartbeat every second. */
  static final int ROUTER_TIMEOUT_MILLIS = 3_000;

  private static final long REDIAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A worker dials its borrowers once it has been idle for this long. Until then it has nothing to
   * lend, and their handshakes and plans would delay its owner's backlog. See journal/onset.md.
   */
  private static final long IDLE_BEFORE_LENDING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final long workerId;
  private final NodeSelector selector;
  private final Watchdog watchdog;
  private final WorkerLease lease = new WorkerLease();

  /** Bounded by the routers' credits. */
  private final BlockingQueue<Delivery> inbox = new LinkedBlockingQueue<>();

  private boolean hasPlan;
  private boolean hasBorrowerThreads;

  /** Without a session, no node accepts the worker and it must exit. */
  private record Delivery(
      @Nullable WorkerSession session, RouterMessage message, long arrivalNanos) {}

  SharedWorker(long workerId, NodeSelector selector, Watchdog watchdog) {
    this.workerId = workerId;
    this.selector = selector;
    this.watchdog = watchdog;
  }

  /** Returns when the process must exit. */
  void run() throws InterruptedException {
    startReader(ExecutorRole.OWNED);
    while (true) {
      Delivery delivery = takeDelivery();
      WorkerSession session = delivery.session();
      if (session == null) {
        return;
      }
      watchdog.deliverMessage(session, delivery.message(), delivery.arrivalNanos());
      if (session.isFinished()) {
        return;
      }
      hasPlan |= session.hasPlan();
    }
  }

  /** One lambda serves both roles, because the AOT cache holds only those that training has run. */
  private void startReader(ExecutorRole role) {
    Thread.ofPlatform()
        .daemon()
        .name("router-reader")
        .start(
            () -> {
              if (role == ExecutorRole.OWNED) {
                serveOwners();
              } else {
                serveBorrowers();
              }
            });
  }

  private Delivery takeDelivery() throws InterruptedException {
    Delivery delivery = inbox.poll();
    if (delivery == null && hasPlan && !hasBorrowerThreads) {
      delivery = inbox.poll(IDLE_BEFORE_LENDING_NANOS, NANOSECONDS);
      if (delivery == null) {
        startBorrowerThreads();
      }
    }
    while (delivery == null) {
      long timeoutNanos = lease.reassign(System.nanoTime());
      delivery = timeoutNanos == 0 ? inbox.take() : inbox.poll(timeoutNanos, NANOSECONDS);
    }
    return delivery;
  }

  private void startBorrowerThreads() {
    hasBorrowerThreads = true;
    for (int index = 1; index < ExecutorRole.MAX_ROUTERS_PER_WORKER; index++) {
      startReader(ExecutorRole.BORROWED);
    }
  }

  private void serveOwners() {
    try {
      for (String node = selector.selectOwner(); node != null; node = selector.selectOwner()) {
        try {
          serveNode(node, ExecutorRole.OWNED);
        } catch (IOException e) {
          System.err.println("Worker " + workerId + " has no connection to " + node + ": " + e);
        }
      }
    } finally {
      inbox.add(new Delivery(null, new RouterMessage.Retire(), 0));
    }
  }

  private void serveBorrowers() {
    while (true) {
      String node = selector.claimBorrower();
      if (node != null) {
        try {
          serveNode(node, ExecutorRole.BORROWED);
        } catch (IOException e) {
          System.err.println("Worker " + workerId + " cannot be lent to " + node + ": " + e);
        }
        selector.releaseBorrower(node);
      }
      LockSupport.parkNanos(REDIAL_DELAY_NANOS);
    }
  }

  private void serveNode(String node, ExecutorRole role) throws IOException {
    try (BlockingConnection socket = WorkerMain.connect(node)) {
      socket.setReceiveTimeout(ROUTER_TIMEOUT_MILLIS);
      SocketConnection router = new SocketConnection(socket);
      WorkerSession session = watchdog.createSession(new Hello(workerId, role), lease, router);
      session.start();
      if (role == ExecutorRole.OWNED) {
        selector.setOwnerConnection(router);
        lease.setOwner(router);
      }
      for (ByteBuffer bytes = socket.receive(); bytes != null; bytes = socket.receive()) {
        if (role == ExecutorRole.OWNED) {
          selector.forgetFailures();
        }
        RouterMessage message = RouterMessage.decode(bytes);
        long arrivalNanos = System.nanoTime();
        lease.recordArrival(router, message, arrivalNanos);
        inbox.add(new Delivery(session, message, arrivalNanos));
      }
    }
  }
}
