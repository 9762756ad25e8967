package dev.spillway.simulator.cluster;

import dev.spillway.engine.mirror.HeapMirrors;
import dev.spillway.engine.mirror.MirrorFollower;
import dev.spillway.engine.mirror.MirrorRequest;
import dev.spillway.engine.mirror.MirrorResponse;
import dev.spillway.engine.mirror.MirrorSource;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.transport.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs the production {@link MirrorFollower} of a node or a launcher. */
final class SimulatedMirrors {
  private static final long POLL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(450);

  /** A node's follower sometimes misses a version, so that its scans must wait. */
  private static final DelayDistribution NODE_DELAY =
      DelayDistribution.uniform(0, 5_000_000).withStalls(0.01, TimeUnit.SECONDS.toNanos(2));

  /** A launcher's follower sometimes falls behind a compaction. */
  private static final DelayDistribution LAUNCHER_DELAY =
      DelayDistribution.uniform(0, 5_000_000).withStalls(0.02, TimeUnit.SECONDS.toNanos(8));

  private final HeapMirrors mirrors = new HeapMirrors();
  private final MirrorFollower follower = new MirrorFollower(mirrors);
  private final Scheduler thread;
  private final BiConsumer<MirrorRequest, Consumer<MirrorResponse>> feed;
  private final boolean hasTimeout;
  private long pollCount;

  private SimulatedMirrors(
      Scheduler thread,
      BiConsumer<MirrorRequest, Consumer<MirrorResponse>> feed,
      boolean hasTimeout) {
    this.thread = thread;
    this.feed = feed;
    this.hasTimeout = hasTimeout;
    thread.execute(this::sendRequest);
  }

  static MirrorSource startInNode(World world, NodeProcess node) {
    return world.scenario().schema().joinsBeforeAggregate()
        ? new SimulatedMirrors(
                node.getProcess().createScheduler(NODE_DELAY),
                (request, onAnswer) ->
                    node.call(_ -> node.getMirrorFeed().pollLocally(request), onAnswer),
                /* hasTimeout= */ false)
            .mirrors
        : MirrorSource.NONE;
  }

  /** Each request goes to a random one of {@code nodes}, which may lag. */
  static MirrorSource startInLauncher(
      World world, SimulatedProcess launcher, List<NodeProcess> nodes) {
    BiConsumer<MirrorRequest, Consumer<MirrorResponse>> feed =
        (request, onAnswer) -> {
          NodeProcess node = Scenario.pick(world.random(), nodes);
          MirrorRequest received = MirrorRequest.decode(request.encode());
          node.call(_ -> node.getMirrorFeed().pollWithTimeout(received), onAnswer);
        };
    return world.scenario().schema().joinsBeforeAggregate()
        ? new SimulatedMirrors(
                launcher.createScheduler(LAUNCHER_DELAY), feed, /* hasTimeout= */ true)
            .mirrors
        : MirrorSource.NONE;
  }

  private void sendRequest() {
    long pollNumber = ++pollCount;
    feed.accept(
        follower.createRequest(),
        response -> thread.execute(() -> applyResponse(pollNumber, response.encode())));
    if (hasTimeout) {
      thread.schedule(
          POLL_TIMEOUT_NANOS,
          () -> {
            if (pollNumber == pollCount) {
              sendRequest();
            }
          });
    }
  }

  private void applyResponse(long pollNumber, ByteBuffer response) {
    if (pollNumber != pollCount) {
      return;
    }
    try {
      follower.applyResponse(MirrorResponse.decode(response));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    sendRequest();
  }
}
