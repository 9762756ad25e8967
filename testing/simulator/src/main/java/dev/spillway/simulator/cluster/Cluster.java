package dev.spillway.simulator.cluster;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.SoleNodePolicy;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The machines of a run, their supervisor, and the operator's commands. */
public final class Cluster {
  public static final int PARTITION_COUNT = 2;
  static final long RESERVED_DISK_BYTES = 1 << 20;

  /**
   * Further nodes join once the cluster exists. All seeds query each other, which is slow to
   * simulate.
   */
  private static final int MAX_SEED_COUNT = 16;

  private final World world;
  private final WorkerHosts workerHosts;
  private final Map<Integer, Address> seeds = new TreeMap<>();
  private final List<Machine> machines = new ArrayList<>();
  private int nextNodeId;
  private int restartLimitMillis = Integer.MAX_VALUE;

  public Cluster(World world) {
    this.world = world;
    workerHosts = new WorkerHosts(world);
    world
        .history()
        .setChunkLookup(id -> listNodes().stream().anyMatch(node -> node.getLog().storesChunk(id)));
    for (int nodeId = 0;
        nodeId < Math.min(MAX_SEED_COUNT, world.scenario().nodeCount());
        nodeId++) {
      seeds.put(nodeId, getAddress(nodeId));
    }
    seeds.keySet().forEach(_ -> addMachine());
    requestInitUntilCreated();
  }

  /** Stands for an operator who repeats {@code spillway init}, on any seed, until it has worked. */
  private void requestInitUntilCreated() {
    if (listNodes().stream().allMatch(node -> node.getLog().getState().getClusterId() == 0)) {
      world
          .pick(machines)
          .findNode()
          .ifPresent(node -> node.call(ReplicatedLog::requestInit, _ -> {}));
      world.runAfter(100, 200, this::requestInitUntilCreated);
    } else {
      while (nextNodeId < world.scenario().nodeCount()) {
        addMachine();
      }
    }
  }

  /** Returns the machines that have not left the cluster. */
  public List<Machine> getMachines() {
    return machines;
  }

  /** Returns the processes that have not exited. */
  public List<NodeProcess> listNodes() {
    return machines.stream().flatMap(machine -> machine.findNode().stream()).toList();
  }

  /** Returns why some node's readiness probe fails. */
  public Optional<String> findUnreadyReason() {
    for (Machine machine : machines) {
      NodeProcess node = machine.findNode().orElse(null);
      Optional<String> reason =
          node == null || node.getProcess().isPaused()
              ? Optional.of("the process is not running")
              : node.getLog().getUnreadyReason();
      if (reason.isPresent()) {
        return Optional.of(machine + " is not ready: " + reason.get());
      }
    }
    return Optional.empty();
  }

  /** Returns the machine of the leader, or of a random follower, in a cluster that has a leader. */
  public Machine pickMachine(boolean isLeader) {
    int leaderId = listNodes().getFirst().getLog().getLeaderId();
    return world.pick(
        machines.stream()
            .filter(machine -> (machine.getNodeId() == leaderId) == isLeader)
            .toList());
  }

  /** Returns the machines in the zone of {@code machine}, or only itself if it has none. */
  public List<Machine> listZone(Machine machine) {
    return machine.getZone().isEmpty()
        ? List.of(machine)
        : machines.stream().filter(other -> other.getZone().equals(machine.getZone())).toList();
  }

  public int getStartedWorkerCount() {
    return workerHosts.getStartedCount();
  }

  /** Submits the catalog version that follows the one that a random node has. */
  public void advanceCatalog(int maxVersion) {
    world
        .pick(machines)
        .findNode()
        .ifPresent(
            node -> {
              List<Catalog> catalogs = world.scenario().schema().getCatalogVersions();
              int version = (int) node.getLog().getState().getCatalogVersion();
              if (version < Math.min(maxVersion, catalogs.size())) {
                submit(node, new Command.UpdateCatalog(version, catalogs.get(version)));
              }
            });
  }

  void submit(NodeProcess node, Command command) {
    node.call(log -> log.submit(command), _ -> {});
  }

  void addMachine() {
    Machine machine = new Machine(world, nextNodeId++);
    machines.add(machine);
    world.runAfter(0, 100, () -> startNode(machine));
  }

  public WorkerHosts getWorkerHosts() {
    return workerHosts;
  }

  private void startNode(Machine machine) {
    if (!machines.contains(machine)) {
      return;
    }
    world.trace("start", machine);
    NodeProcess node = new NodeProcess(world, machine, createConfig(machine), workerHosts);
    machine.setNode(node);
    node.getProcess()
        .addExitListener(
            _ -> {
              world.trace("exit", machine);
              world.runAfter(1, pickMaxRestartMillis(), () -> startNode(machine));
            });
    var _ =
        node.getLog()
            .getRemoval()
            .thenRun(
                () -> {
                  world.trace("leave", machine);
                  machines.remove(machine);
                  world.runAfter(0, 0, node.getProcess()::kill);
                });
    node.start();
  }

  /** Restarts each node within {@code millis} of its exit, instead of up to 15 s. */
  public void limitRestartMillis(int millis) {
    restartLimitMillis = millis;
  }

  /** A few outages last long enough for the node's replicas and vote to be replaced. */
  private int pickMaxRestartMillis() {
    int millis = world.random().nextInt(30) == 0 ? 15_000 : world.pick(List.of(50, 1000, 4000));
    return Math.min(millis, restartLimitMillis);
  }

  private LogConfig createConfig(Machine machine) {
    Scenario scenario = world.scenario();
    Address address = getAddress(machine.getNodeId());
    long retentionMillis = Duration.ofDays(1).toMillis();
    return new LogConfig(
        machine.getNodeId(),
        machine.getRelease(),
        new NodeAddresses(address, address, address, machine.getZone()),
        machine.getNodeId() < scenario.nodeCount() ? seeds : listJoinAddresses(machine),
        new ClusterSettings(scenario.keyGroupCount(), PARTITION_COUNT, retentionMillis, 1L << 30),
        world.scenario().timing(),
        RESERVED_DISK_BYTES,
        // All simulated chunks are small, so half of the seeds treat them as large.
        scenario.seed() % 2 == 0 ? LogConfig.DEFAULT_MAX_EAGER_COPY_BYTES : 0,
        scenario.segmentBytes(),
        scenario.snapshotInterval(),
        // A cluster of one node may grow here, and then never gets a disk from before that.
        seeds.size() == 1 ? SoleNodePolicy.RESUME_ALONE : SoleNodePolicy.FOLLOW_SEEDS,
        /* isAutoInitEnabled= */ false,
        /* isRecoveryForced= */ false);
  }

  /** An operator gives an added node the addresses of the nodes that are in the cluster now. */
  private Map<Integer, Address> listJoinAddresses(Machine added) {
    Map<Integer, Address> addresses = new TreeMap<>(seeds);
    for (Machine machine : machines) {
      if (!machine.equals(added)) {
        addresses.put(machine.getNodeId(), getAddress(machine.getNodeId()));
      }
    }
    return addresses;
  }

  private static Address getAddress(int nodeId) {
    return new Address("node-" + nodeId, 1);
  }
}
