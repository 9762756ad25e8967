package dev.spillway.simulator.log;

import dev.spillway.simulator.environment.SimulatedDisk;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random sequences of an operator's actions and mistakes, none of which may lose a commit. {@code
 * -Doperator.firstSeed} and {@code -Doperator.seedCount} select more.
 */
class OperatorFaultTest {
  private enum Action {
    EMPTY_DISK,
    OLD_DISK,
    FOREIGN_DISK,
    MOVE_NODE,
    DUPLICATE_NODE,
    RUN_COPY,
    RESTART_ALL,
    FORCE_RECOVERY
  }

  private final Map<Integer, SimulatedDisk> backups = new HashMap<>();

  /** The nodes that still have the option of their forced recovery. */
  private final Set<Integer> forcedNodeIds = new HashSet<>();

  private LogCluster cluster;
  private int nodeCount;
  private int lastHostId;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("operator.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("operator.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void nothingIsLost(long seed) {
    int seedCount = seed % 2 == 0 ? 1 : 3;
    cluster = new LogCluster(seedCount, seed);
    nodeCount = cluster.random.nextInt(3, 6);
    backups.put(0, cluster.disks.get(0).copyDurableContent());
    cluster.allowGrowth();
    IntStream.range(seedCount, nodeCount).forEach(this::startNode);
    StringBuilder history = new StringBuilder("seed %d, %d nodes".formatted(seed, nodeCount));
    try {
      for (int round = 0; round < 5; round++) {
        cluster.waitUntilReady();
        cluster.append(3);
        int nodeId = cluster.random.nextBoolean() ? 0 : cluster.random.nextInt(nodeCount);
        Action action = Action.values()[cluster.random.nextInt(Action.values().length)];
        history.append(", %s of node %d".formatted(action, nodeId));
        cluster.disks.forEach((id, disk) -> backups.putIfAbsent(id, disk.copyDurableContent()));
        runAction(action, nodeId);
        cluster.assertNothingLost();
      }
    } catch (AssertionError e) {
      throw new AssertionError(history + ": " + e.getMessage(), e);
    }
  }

  private void runAction(Action action, int nodeId) {
    switch (action) {
      case EMPTY_DISK -> replaceDisk(nodeId, new SimulatedDisk(cluster.random.split()));
      case OLD_DISK -> replaceDisk(nodeId, backups.remove(nodeId));
      case FOREIGN_DISK -> {
        LogCluster foreign = new LogCluster(3, cluster.random.nextLong());
        SimulatedDisk ownDisk = cluster.disks.get(nodeId);
        replaceDisk(nodeId, foreign.disks.get(nodeId % 3).copyDurableContent());
        cluster.runForMillis(4_000);
        replaceDisk(nodeId, ownDisk);
      }
      case MOVE_NODE -> moveNode(Math.max(1, nodeId));
      case DUPLICATE_NODE -> {
        LogCluster duplicate = new LogCluster(cluster, allocateHostIds());
        duplicate.seeds.putAll(cluster.seeds);
        duplicate.disks.put(nodeId, cluster.disks.get(nodeId).copyDurableContent());
        duplicate.start(nodeId);
        runBeside(duplicate);
      }
      case RUN_COPY -> {
        LogCluster copy = new LogCluster(cluster, allocateHostIds());
        cluster.seeds.keySet().forEach(id -> copy.seeds.put(id, copy.getAddress(id)));
        cluster.disks.forEach((id, disk) -> copy.disks.put(id, disk.copyDurableContent()));
        IntStream.range(0, cluster.random.nextInt(3, nodeCount + 1)).forEach(copy::start);
        runBeside(copy);
      }
      case RESTART_ALL -> restartAll();
      case FORCE_RECOVERY -> forceRecovery();
    }
  }

  /** Half of the replacements happen during a stop of the whole cluster. */
  private void replaceDisk(int nodeId, SimulatedDisk disk) {
    cluster.cutPower(nodeId);
    cluster.disks.put(nodeId, disk);
    if (cluster.random.nextBoolean()) {
      cluster.cutAllPower();
    }
    // The option would be new to this disk.
    forcedNodeIds.remove(nodeId);
    startStoppedNodes();
  }

  private void moveNode(int nodeId) {
    cluster.kill(nodeId);
    cluster.hostIds.put(nodeId, allocateHostIds());
    if (cluster.random.nextBoolean()) {
      cluster.cutAllPower();
    }
    startStoppedNodes();
  }

  private void runBeside(LogCluster other) {
    for (int second = 0; second < 6; second++) {
      cluster.runForMillis(1_000);
      cluster.append(1);
    }
    other.cutAllPower();
  }

  /** The leader's log has every commit, and the other disks return afterwards with their chunks. */
  private void forceRecovery() {
    // The option works again only after a start without it.
    forcedNodeIds.clear();
    restartAll();
    cluster.waitUntilReady();
    int leaderId = cluster.getAnyLog().getLeaderId();
    cluster.cutAllPower();
    // These belong to the previous cluster now, which makes them foreign disks.
    backups.clear();
    IntStream.range(0, nodeCount).forEach(forcedNodeIds::add);
    startNode(leaderId);
    cluster.runForMillis(7_000);
    startStoppedNodes();
  }

  private void restartAll() {
    cluster.cutAllPower();
    startStoppedNodes();
  }

  private void startStoppedNodes() {
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      if (!cluster.logs.containsKey(nodeId)) {
        cluster.runForMillis(cluster.random.nextInt(500));
        startNode(nodeId);
      }
    }
  }

  private void startNode(int nodeId) {
    cluster.start(nodeId, forcedNodeIds.contains(nodeId));
  }

  private int allocateHostIds() {
    lastHostId += 10;
    return lastHostId;
  }
}
