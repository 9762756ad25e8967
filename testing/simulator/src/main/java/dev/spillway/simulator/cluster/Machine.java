package dev.spillway.simulator.cluster;

import dev.spillway.codec.Release;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.simulator.environment.Host;
import dev.spillway.simulator.environment.SimulatedClock;
import dev.spillway.simulator.environment.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The host of one node: a clock and a disk, which outlive the node's process. */
public final class Machine {
  /** Not {@link Release#CURRENT}, whose version would change each run's fingerprint. */
  static final Release LATEST_RELEASE =
      new Release("new", Release.CURRENT.minLevel(), Release.CURRENT.maxLevel());

  private final World world;
  private final int nodeId;
  private final SimulatedClock clock;
  private final Host host = new Host();
  private SimulatedDisk disk;
  private @Nullable NodeProcess node;
  private ExecutorDefect executorDefect = ExecutorDefect.NONE;
  private Release release = LATEST_RELEASE;

  Machine(World world, int nodeId) {
    this.world = world;
    this.nodeId = nodeId;
    clock = new SimulatedClock(world.time(), world.random().nextLong(-(1L << 50), 1L << 50));
    clock.setSkewMillis(world.random().nextInt(-20, 21));
    disk = observe(new SimulatedDisk(world.random()));
  }

  public int getNodeId() {
    return nodeId;
  }

  /** Consecutive nodes share a zone in half of the seeds, and alternate in the others. */
  public String getZone() {
    Scenario scenario = world.scenario();
    if (scenario.zoneCount() == 0) {
      return NodeAddresses.NO_ZONE;
    }
    int index =
        scenario.seed() % 4 < 2 ? nodeId : nodeId * scenario.zoneCount() / scenario.nodeCount();
    return "zone-" + index % scenario.zoneCount();
  }

  /** Returns the node's process, unless it has exited. It may be paused. */
  public Optional<NodeProcess> findNode() {
    return Optional.ofNullable(node).filter(current -> current.getProcess().isAlive());
  }

  /** Applies to resident executors from their next start or task. */
  public void setExecutorDefect(ExecutorDefect defect) {
    executorDefect = defect;
  }

  ExecutorDefect getExecutorDefect() {
    return executorDefect;
  }

  /** Applies from the node's next start. */
  void setRelease(Release installed) {
    release = installed;
  }

  Release getRelease() {
    return release;
  }

  public Host getHost() {
    return host;
  }

  public SimulatedClock getClock() {
    return clock;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  void replaceDisk(SimulatedDisk replacement) {
    disk = observe(replacement);
  }

  void setNode(NodeProcess started) {
    node = started;
  }

  @Override
  public String toString() {
    return "node " + nodeId;
  }

  private SimulatedDisk observe(SimulatedDisk observed) {
    observed.setObserver(
        new SimulatedDisk.Observer() {
          @Override
          public void onSynced(String path, ByteBuffer bytes) {
            world.history().record(checker -> checker.onSynced(nodeId, path, bytes));
          }

          @Override
          public void onDeleted(String path) {
            world.history().record(checker -> checker.onDeleted(nodeId, path));
          }
        });
    return observed;
  }
}
