package dev.spillway.worker;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.worker.jar.SharedProcess;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage.Hello;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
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

  /**
   * It dials none for this long after its first plan. At the onset of a burst it is idle because
   * its owner lacks CPU time, and so do the borrowers. See journal/worker-threads.md.
   */
  private static final long AGE_BEFORE_LENDING_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private final long workerId;
  private final NodeSelector selector;
  private final NodeDialer dialer;
  private final List<String> nodes;
  private final @Nullable SharedProcess sharedProcess;
  private final Set<BlockingConnection> sockets = ConcurrentHashMap.newKeySet();
  private final WorkerLease lease = new WorkerLease();

  private final WorkerInbox<Delivery> inbox = new WorkerInbox<>();

  /** Has one permit for each entry of the inbox, which is its own lock. */
  private final Semaphore deliveries = new Semaphore(0);

  private volatile boolean isStopped;
  private long lendingStartNanos;
  private boolean hasPlan;
  private boolean hasBorrowerThreads;

  /** Without a session, the worker is stopped or no node accepts it. */
  private record Delivery(
      @Nullable WorkerSession session, RouterMessage message, long arrivalNanos) {}

  /**
   * Creates a worker that belongs to the first of {@code nodes}.
   *
   * @param sharedProcess null if no other worker runs in this process
   */
  SharedWorker(
      long workerId, NodeDialer dialer, List<String> nodes, @Nullable SharedProcess sharedProcess) {
    this.workerId = workerId;
    this.dialer = dialer;
    this.nodes = nodes;
    this.sharedProcess = sharedProcess;
    selector = new NodeSelector(workerId, nodes);
  }

  /**
   * Returns when the worker has ended. The result is false if user code has crashed.
   *
   * @param warmUpMessages see {@link WarmUp}
   */
  boolean run(List<RouterMessage> warmUpMessages) throws InterruptedException {
    Watchdog watchdog = new Watchdog(dialer, nodes, sharedProcess, /* isTraining= */ false);
    startReader(watchdog, ExecutorRole.OWNED);
    watchdog.start();
    try {
      WarmUp warmUp = new WarmUp(warmUpMessages, watchdog);
      while (true) {
        while (warmUp.hasMandatoryStep()
            || (warmUp.hasStep() && deliveries.availablePermits() == 0)) {
          if (!warmUp.runStep()) {
            return false;
          }
        }
        Delivery delivery = takeDelivery(watchdog);
        if (delivery.message() instanceof RouterMessage.RunTask) {
          warmUp.stop();
        }
        WorkerSession session = delivery.session();
        if (session == null || isStopped) {
          return true;
        }
        watchdog.deliverMessage(session, delivery.message(), delivery.arrivalNanos());
        if (session.isFinished()) {
          return !session.hasCrashed();
        }
        if (!hasPlan && session.hasPlan()) {
          hasPlan = true;
          lendingStartNanos = System.nanoTime() + AGE_BEFORE_LENDING_NANOS;
        }
      }
    } finally {
      watchdog.stop();
      stop();
    }
  }

  /** Makes the worker leave a node that is not among {@code liveNodes}. Thread-safe. */
  void setLiveNodes(List<String> liveNodes) {
    selector.setLiveNodes(liveNodes);
  }

  /** Closes all connections, and ends {@link #run} after the current task. Thread-safe. */
  void stop() {
    isStopped = true;
    for (BlockingConnection socket : sockets) {
      socket.close();
    }
    addDelivery(new Delivery(null, new RouterMessage.Retire(), 0));
  }

  /** One lambda serves both roles, because the AOT cache holds only those that training has run. */
  private void startReader(Watchdog watchdog, ExecutorRole role) {
    Thread.ofPlatform()
        .daemon()
        .name("router-reader")
        .start(
            () -> {
              if (role == ExecutorRole.OWNED) {
                serveOwners(watchdog);
              } else {
                serveBorrowers(watchdog);
              }
            });
  }

  private void addDelivery(Delivery delivery) {
    synchronized (inbox) {
      inbox.add(Objects.requireNonNullElse(delivery.session(), this), delivery.message(), delivery);
    }
    deliveries.release();
  }

  private Delivery takeDelivery(Watchdog watchdog) throws InterruptedException {
    boolean hasDelivery = deliveries.tryAcquire();
    if (!hasDelivery && hasPlan && !hasBorrowerThreads) {
      long idleNanos = Math.max(IDLE_BEFORE_LENDING_NANOS, lendingStartNanos - System.nanoTime());
      hasDelivery = deliveries.tryAcquire(idleNanos, NANOSECONDS);
      if (!hasDelivery) {
        startBorrowerThreads(watchdog);
      }
    }
    while (!hasDelivery) {
      long timeoutNanos = lease.reassign(System.nanoTime());
      hasDelivery =
          deliveries.tryAcquire(timeoutNanos == 0 ? Long.MAX_VALUE : timeoutNanos, NANOSECONDS);
    }
    synchronized (inbox) {
      return Objects.requireNonNull(inbox.poll());
    }
  }

  private void startBorrowerThreads(Watchdog watchdog) {
    hasBorrowerThreads = true;
    for (int index = 1; index < ExecutorRole.MAX_ROUTERS_PER_WORKER; index++) {
      startReader(watchdog, ExecutorRole.BORROWED);
    }
  }

  private void serveOwners(Watchdog watchdog) {
    try {
      String node;
      while (!isStopped && (node = selector.selectOwner()) != null) {
        serveNode(watchdog, node, ExecutorRole.OWNED);
      }
    } finally {
      // The messages that have arrived are still handled.
      addDelivery(new Delivery(null, new RouterMessage.Retire(), 0));
    }
  }

  private void serveBorrowers(Watchdog watchdog) {
    while (!isStopped) {
      String node = selector.claimBorrower();
      if (node != null) {
        serveNode(watchdog, node, ExecutorRole.BORROWED);
        selector.releaseBorrower(node);
      }
      LockSupport.parkNanos(REDIAL_DELAY_NANOS);
    }
  }

  private void serveNode(Watchdog watchdog, String node, ExecutorRole role) {
    try (BlockingConnection socket = dialer.connect(node)) {
      sockets.add(socket);
      try {
        if (!isStopped) {
          readMessages(watchdog, socket, role);
        }
      } finally {
        sockets.remove(socket);
      }
    } catch (IOException e) {
      if (!isStopped) {
        String problem = role == ExecutorRole.OWNED ? "has no connection" : "cannot be lent";
        System.err.println("Worker " + workerId + " " + problem + " to " + node + ": " + e);
      }
    }
  }

  private void readMessages(Watchdog watchdog, BlockingConnection socket, ExecutorRole role)
      throws IOException {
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
        selector.clearFailures();
      }
      RouterMessage message = RouterMessage.decode(bytes);
      long arrivalNanos = System.nanoTime();
      lease.recordArrival(router, message, arrivalNanos);
      addDelivery(new Delivery(session, message, arrivalNanos));
      // A retired worker must not dial another owner.
      if (message instanceof RouterMessage.Retire) {
        selector.setLiveNodes(List.of());
      }
    }
  }
}
