package dev.spillway.server.http.results;

import dev.spillway.server.api.ResultStreams.Window;
import dev.spillway.server.api.ResultStreams.WindowPage;
import dev.spillway.server.http.protocol.Quota;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each new window to the keyed subscribers that have read all earlier ones. One thread
 * decodes and indexes the window, and each event loop then looks up the rows of its own connections
 * and writes them, so a subscriber costs one look-up and one system call.
 *
 * <p>A subscriber's own thread is parked meanwhile. The broadcast releases the subscriber whenever
 * it cannot serve it at once: its socket is full, its rows are many, its token has expired, or a
 * read has failed. That thread then continues from the same position, reports any error, and joins
 * again once it is current. So a broadcast never waits for a client, and handles no error itself.
 */
final class WindowBroadcaster {
  private static final Logger LOGGER = LoggerFactory.getLogger(WindowBroadcaster.class);

  /** An event loop polls its sockets this often during a broadcast, because it also ingests. */
  private static final long SLICE_NANOS = 1_000_000;

  /** Subscribers of other columns have another broadcast, and do not wait for these indexes. */
  record Topic(int viewId, String viewName, Set<String> columns) {}

  /** Its methods run on its event loop, and return false or throw to be released. */
  interface Receiver {
    EventExecutor getEventLoop();

    /** Sends {@code window} without blocking, unless the receiver's position is past it. */
    boolean offerWindow(DecodedWindow window);

    /** Runs after each second without a window. */
    boolean offerHeartbeat();
  }

  private record Member(Receiver receiver, CountDownLatch isReleased) {}

  private final PublicationFeed feed;
  private final WindowCache cache;
  private final Executor virtualThreads;

  /** The pages that broadcasts hold, which the cache may have evicted. */
  private final Quota heldBytes;

  // Guarded by this.
  private final Map<Topic, Broadcast> broadcasts = new HashMap<>();

  WindowBroadcaster(PublicationFeed feed, WindowCache cache, Executor virtualThreads) {
    this.feed = feed;
    this.cache = cache;
    this.virtualThreads = virtualThreads;
    heldBytes = new Quota(cache.getMaxBytes());
  }

  /**
   * Blocks until {@code receiver} is released. Returns false at once if the broadcast has passed
   * {@code publishedMillis}, up to which the receiver has been sent every window.
   */
  boolean followTopic(Topic topic, long publishedMillis, Receiver receiver)
      throws InterruptedException {
    Member member = new Member(receiver, new CountDownLatch(1));
    synchronized (this) {
      Broadcast broadcast = broadcasts.get(topic);
      if (broadcast == null) {
        broadcast = new Broadcast(topic, publishedMillis);
        broadcasts.put(topic, broadcast);
        virtualThreads.execute(broadcast::run);
      } else if (publishedMillis < broadcast.nextStartMillis) {
        return false;
      }
      broadcast.joiningMembers.add(member);
    }
    member.isReleased.await();
    return true;
  }

  /** Runs while it has members. Only its thread writes the position, under the outer lock. */
  private final class Broadcast {
    private final Topic topic;
    private final List<Member> joiningMembers = new ArrayList<>();

    /** Each list belongs to its event loop during a round, and otherwise to the thread. */
    private final Map<EventExecutor, List<Member>> membersByLoop = new HashMap<>();

    private long nextStartMillis;

    Broadcast(Topic topic, long nextStartMillis) {
      this.topic = topic;
      this.nextStartMillis = nextStartMillis;
    }

    void run() {
      try {
        boolean isRunning = true;
        while (isRunning) {
          isRunning = sendNextWindow() && !closeIfEmpty();
        }
      } catch (InterruptedException | RuntimeException e) {
        LOGGER.debug("Releasing the keyed subscribers of view {}", topic.viewName, e);
      } finally {
        synchronized (WindowBroadcaster.this) {
          broadcasts.remove(topic, this);
        }
        joiningMembers.forEach(member -> member.isReleased.countDown());
        membersByLoop
            .values()
            .forEach(members -> members.forEach(member -> member.isReleased.countDown()));
      }
    }

    private boolean closeIfEmpty() {
      synchronized (WindowBroadcaster.this) {
        return joiningMembers.isEmpty()
            && membersByLoop.values().stream().allMatch(List::isEmpty)
            && broadcasts.remove(topic, this);
      }
    }

    /** Returns false if the next window has expired, or does not fit in memory as a whole. */
    private boolean sendNextWindow() throws InterruptedException {
      PublicationFeed.Snapshot snapshot = feed.getSnapshot(topic.viewId);
      WindowPage page = snapshot.listWindows(nextStartMillis);
      if (nextStartMillis < page.range().startMillis()) {
        return false;
      }
      if (!page.windows().isEmpty()) {
        return sendWindow(page.windows().getFirst());
      }
      if (!snapshot.awaitPublication()) {
        runRound(nextStartMillis, Receiver::offerHeartbeat);
      }
      return true;
    }

    private boolean sendWindow(Window window) throws InterruptedException {
      List<RowSet> pages = new ArrayList<>();
      try {
        for (long row = 0; row < window.rowCount(); row += pages.getLast().getScannedCount()) {
          RowSet page =
              cache.awaitRows(new WindowCache.Key(topic.viewId, window, row, RowQuery.ALL), true);
          if (!heldBytes.tryAcquire(page.getMemoryBytes())) {
            return false;
          }
          pages.add(page);
          topic.columns.forEach(page::getIndex);
        }
        DecodedWindow decoded = DecodedWindow.create(topic.viewName, window, pages);
        runRound(window.endMillis(), receiver -> receiver.offerWindow(decoded));
        return true;
      } finally {
        pages.forEach(page -> heldBytes.release(page.getMemoryBytes()));
      }
    }

    /** Applies {@code offer} to each member on its event loop, and waits for all loops. */
    private void runRound(long endMillis, Predicate<Receiver> offer) throws InterruptedException {
      synchronized (WindowBroadcaster.this) {
        nextStartMillis = endMillis;
        for (Member member : joiningMembers) {
          membersByLoop
              .computeIfAbsent(member.receiver.getEventLoop(), _ -> new ArrayList<>())
              .add(member);
        }
        joiningMembers.clear();
      }
      CountDownLatch remainingLoops = new CountDownLatch(membersByLoop.size());
      membersByLoop.forEach(
          (loop, members) -> loop.execute(new LoopRound(loop, members, offer, remainingLoops)));
      while (!remainingLoops.await(1, TimeUnit.SECONDS)) {
        if (membersByLoop.keySet().stream().allMatch(EventExecutor::isTerminated)) {
          throw new InterruptedException("the event loops have terminated");
        }
      }
    }
  }

  /** One event loop's part of a round. It removes the members that it releases. */
  private static final class LoopRound implements Runnable {
    private final EventExecutor loop;
    private final List<Member> members;
    private final Predicate<Receiver> offer;
    private final CountDownLatch remainingLoops;
    private int nextIndex;

    LoopRound(
        EventExecutor loop,
        List<Member> members,
        Predicate<Receiver> offer,
        CountDownLatch remainingLoops) {
      this.loop = loop;
      this.members = members;
      this.offer = offer;
      this.remainingLoops = remainingLoops;
    }

    @Override
    public void run() {
      long deadlineNanos = System.nanoTime() + SLICE_NANOS;
      while (nextIndex < members.size()) {
        if (System.nanoTime() - deadlineNanos > 0) {
          // A task that is submitted without a timer would run before the next poll.
          var _ = loop.schedule(this, 1, TimeUnit.NANOSECONDS);
          return;
        }
        Member member = members.get(nextIndex);
        if (isAccepted(member.receiver)) {
          nextIndex++;
        } else {
          members.set(nextIndex, members.getLast());
          members.removeLast();
          member.isReleased.countDown();
        }
      }
      remainingLoops.countDown();
    }

    private boolean isAccepted(Receiver receiver) {
      try {
        return offer.test(receiver);
      } catch (RuntimeException | OutOfMemoryError _) {
        // The subscriber's thread repeats the step, and reports the failure.
        return false;
      }
    }
  }
}
