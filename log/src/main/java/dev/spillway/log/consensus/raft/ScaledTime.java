package dev.spillway.log.consensus.raft;

import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Clock;
import dev.spillway.transport.Scheduler;
import io.microraft.exception.RaftNodeFatalException;
import io.microraft.executor.RaftNodeExecutor;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * MicroRaft's executor, clock and jitter. Its periods are whole seconds, so its timers run faster
 * than real time: one of its seconds is the heartbeat period. Its clock, which it reads only to
 * detect failures, stands still until {@code FailureDetector} has detected one.
 */
final class ScaledTime implements RaftNodeExecutor {
  static final int TIMEOUT_SECONDS = 8;

  private static final Logger LOGGER = LoggerFactory.getLogger(ScaledTime.class);
  private static final long TIMEOUT_MILLIS = TIMEOUT_SECONDS * 1_000L;
  private static final int MAX_JITTER_TIMEOUTS = 16;

  private final Clock clock;
  private final Scheduler scheduler;
  private final long realNanosPerMilli;
  private final Map<Long, Cancellable> timersById = new HashMap<>();

  /** Starts past the timeout, because MicroRaft takes time 0 for the last heartbeat of a leader. */
  private long clockMillis = TIMEOUT_MILLIS;

  private long lastLeaderNanos;
  private int generation;
  private long nextTimerId;

  ScaledTime(Clock clock, Scheduler scheduler, long heartbeatPeriodMillis) {
    this.clock = clock;
    this.scheduler = scheduler;
    realNanosPerMilli = TimeUnit.MILLISECONDS.toNanos(heartbeatPeriodMillis) / 1_000;
    lastLeaderNanos = clock.getMonotonicNanos();
  }

  java.time.Clock createClock() {
    InstantSource source = () -> Instant.ofEpochMilli(clockMillis);
    return source.withZone(ZoneOffset.UTC);
  }

  /**
   * Returns the source of MicroRaft's election jitter, which it would otherwise keep below 100 of
   * its milliseconds. The range grows while no leader exists, so that an election also ends on slow
   * disks.
   */
  Random createJitter(RandomGenerator random) {
    return Random.from(
        new RandomGenerator() {
          @Override
          public long nextLong() {
            return random.nextLong();
          }

          @Override
          public int nextInt(int ignoredBound) {
            long rangeMillis =
                (clock.getMonotonicNanos() - lastLeaderNanos) / realNanosPerMilli / 4;
            return random.nextInt(
                Math.clamp(
                    rangeMillis,
                    (int) TIMEOUT_MILLIS / 4,
                    (int) TIMEOUT_MILLIS * MAX_JITTER_TIMEOUTS));
          }
        });
  }

  void recordLeaderSeen() {
    lastLeaderNanos = clock.getMonotonicNanos();
  }

  /** Makes the leader's last heartbeat count as timed out. */
  void skipTimeout() {
    clockMillis += TIMEOUT_MILLIS;
  }

  @Override
  public void execute(Runnable task) {
    scheduler.execute(wrapTask(task));
  }

  @Override
  public void submit(Runnable task) {
    execute(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    long timerId = nextTimerId++;
    Runnable wrapped = wrapTask(task);
    timersById.put(
        timerId,
        scheduler.schedule(
            unit.toMillis(delay) * realNanosPerMilli,
            () -> {
              timersById.remove(timerId);
              wrapped.run();
            }));
  }

  /** Cancels the tasks and timers submitted so far. Later ones run. */
  void cancelTasks() {
    generation++;
    // A pending timer would keep the node and its log in memory, for up to a day.
    timersById.values().forEach(Cancellable::cancel);
    timersById.clear();
  }

  private Runnable wrapTask(Runnable task) {
    int taskGeneration = generation;
    return () -> {
      if (taskGeneration == generation) {
        run(task);
      }
    };
  }

  private static void run(Runnable task) {
    try {
      task.run();
    } catch (RaftNodeFatalException e) {
      // MicroRaft has terminated itself. The node carries on without a vote.
      LOGGER.warn("Raft stopped: {}", String.valueOf(e.getCause()));
    }
  }
}
