package dev.spillway.simulator.cluster;

import dev.spillway.simulator.checker.History;
import dev.spillway.simulator.environment.Host;
import dev.spillway.simulator.environment.SimulatedClock;
import dev.spillway.simulator.environment.SimulatedNetwork;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.simulator.environment.VirtualTime;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all parts of one run share. */
public record World(
    Scenario scenario,
    VirtualTime time,
    RandomGenerator random,
    SimulatedNetwork network,
    History history) {
  private static final Logger LOG = LoggerFactory.getLogger(World.class);

  public static World create(Scenario scenario) {
    UnreliableFunction.setSeed(scenario.seed());
    VirtualTime time = new VirtualTime();
    RandomGenerator random = new SplittableRandom(scenario.seed()).split();
    History history =
        new History(
            scenario.schema(),
            scenario.nodeCount(),
            () -> TimeUnit.NANOSECONDS.toMillis(time.getNowNanos()));
    return new World(scenario, time, random, new SimulatedNetwork(time, random), history);
  }

  SimulatedProcess createProcess(String name) {
    return createProcess(name, new Host());
  }

  SimulatedProcess createProcess(String name, Host host) {
    return new SimulatedProcess(name, host, time, random);
  }

  /** Returns the time of a clock without skew. */
  public long getTrueWallMillis() {
    return SimulatedClock.EPOCH_MILLIS + TimeUnit.NANOSECONDS.toMillis(time.getNowNanos());
  }

  /** Runs {@code action} at {@code wallMillis} of {@link #getTrueWallMillis}. */
  public void runAt(long wallMillis, Runnable action) {
    time.schedule(TimeUnit.MILLISECONDS.toNanos(wallMillis - getTrueWallMillis()), action);
  }

  /** Runs {@code action} after a uniform delay of {@code minMillis} to {@code maxMillis}. */
  public void runAfter(long minMillis, long maxMillis, Runnable action) {
    long minNanos = TimeUnit.MILLISECONDS.toNanos(minMillis);
    long maxNanos = TimeUnit.MILLISECONDS.toNanos(maxMillis);
    time.schedule(random.nextLong(minNanos, maxNanos + 1), action);
  }

  public <T> T pick(List<T> choices) {
    return Scenario.pick(random, choices);
  }

  /** Adds a line to the trace of a replayed seed. */
  public void trace(String event, Object subject) {
    LOG.info("{} {}", event, subject);
  }
}
