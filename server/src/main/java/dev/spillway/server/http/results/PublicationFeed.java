package dev.spillway.server.http.results;

import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.ResultStreams.WindowPage;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Tells subscribers what is published. However many there are, a publication costs the node's main
 * loop one task submission and one listing per distinct position.
 */
final class PublicationFeed {
  private static final int PAGE_SIZE = 64;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final ResultStreams results;
  private final Map<Integer, Snapshot> snapshots = new ConcurrentHashMap<>();

  PublicationFeed(ResultStreams results, Executor notifier) {
    this.results = results;
    results.addPublishListener(
        streamId -> {
          Snapshot superseded = snapshots.remove(streamId);
          if (superseded != null) {
            notifier.execute(superseded.isSuperseded::countDown);
          }
        });
  }

  /** Take the snapshot before reading the stream, so that no publication can be missed. */
  Snapshot getSnapshot(int streamId) {
    return snapshots.computeIfAbsent(streamId, Snapshot::new);
  }

  /** A stream between two publications. */
  final class Snapshot {
    private final int streamId;
    private final CountDownLatch isSuperseded = new CountDownLatch(1);
    private final Map<Long, CompletableFuture<WindowPage>> pages = new ConcurrentHashMap<>();
    private volatile boolean isTimedOut;

    private Snapshot(int streamId) {
      this.streamId = streamId;
    }

    WindowPage listWindows(long fromMillis) {
      try {
        return Futures.await(
            pages.computeIfAbsent(
                fromMillis, from -> results.listWindows(streamId, from, PAGE_SIZE)));
      } catch (RuntimeException e) {
        discard();
        throw e;
      }
    }

    /**
     * Returns false after a timeout. That discards the snapshot, so that a drop, which publishes
     * nothing, is noticed too.
     */
    boolean awaitPublication() throws InterruptedException {
      if (!isSuperseded.await(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
        isTimedOut = true;
        discard();
      }
      return !isTimedOut;
    }

    private void discard() {
      snapshots.remove(streamId, this);
      isSuperseded.countDown();
    }
  }
}
