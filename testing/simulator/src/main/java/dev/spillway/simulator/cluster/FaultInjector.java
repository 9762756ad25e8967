package dev.spillway.simulator.cluster;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.PlacementReport;
import dev.spillway.log.state.command.Command;
import dev.spillway.simulator.environment.NetworkConditions;
import dev.spillway.simulator.environment.SimulatedDisk;
import dev.spillway.simulator.environment.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects random faults inside the fault model. Any number of processes and links may fail at once.
 * At most one disk is old, empty or damaged, or two of five or those of one of three zones are
 * empty, until the cluster is ready again, and at most one clock is ever far off.
 */
public final class FaultInjector {
  private static final int MIN_REDUNDANT_NODE_COUNT = 3;
  private static final int MAX_ADDED_NODE_COUNT = 2;
  private static final int BOTH_DIRECTIONS = 3;
  private static final long HOUR_MILLIS = 3_600_000;

  private final World world;
  private final Cluster cluster;
  private final RandomGenerator random;
  private final List<Fault> faults;
  private final Machine wrongClockMachine;
  private final Map<Integer, SimulatedDisk> backups = new HashMap<>();

  /** The undo actions of the faults that are in effect. */
  private final List<Runnable> repairs = new ArrayList<>();

  private boolean isActive;
  private boolean isDiskRecovering;
  private boolean hasFilledDisk;
  private int addedCount;
  private int drainCount;
  private int faultCount;

  public FaultInjector(World world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
    random = world.random();
    faults = world.scenario().faults().stream().sorted().toList();
    wrongClockMachine = world.pick(cluster.getMachines());
  }

  public void start() {
    isActive = true;
    world.network().setConditions(world.scenario().network());
    cluster.getMachines().forEach(this::takeBackup);
    scheduleNextFault();
  }

  /** Ends every fault. Nodes that have exited restart by themselves. */
  public void heal() {
    world.trace("heal", "all");
    isActive = false;
    world.network().setConditions(NetworkConditions.RELIABLE);
    repairs.forEach(Runnable::run);
    repairs.clear();
  }

  public int getFaultCount() {
    return faultCount;
  }

  private void scheduleNextFault() {
    world.runAfter(
        0,
        2L * world.scenario().faultIntervalMillis(),
        () -> {
          if (isActive && !faults.isEmpty()) {
            inject(world.pick(faults), pickMachine());
            scheduleNextFault();
          }
        });
  }

  /** Half of the faults hit the leader, whose failure is the hardest. */
  private Machine pickMachine() {
    Machine machine = world.pick(cluster.getMachines());
    int leaderId = machine.findNode().map(node -> node.getLog().getLeaderId()).orElse(-1);
    boolean targetsLeader = random.nextBoolean();
    return cluster.getMachines().stream()
        .filter(candidate -> targetsLeader && candidate.getNodeId() == leaderId)
        .findAny()
        .orElse(machine);
  }

  private void inject(Fault fault, Machine machine) {
    world.trace(fault.name(), machine);
    faultCount++;
    world.history().record(checker -> checker.onFault(0));
    switch (fault) {
      case KILL_NODE -> machine.findNode().ifPresent(this::kill);
      case CUT_POWER -> cutPower(machine);
      case CUT_ALL_POWER -> cluster.getMachines().forEach(this::cutPower);
      case PAUSE_NODE -> applyToProcess(machine, this::pause);
      case ISOLATE_NODE -> isolate(machine, random.nextInt(1, 4));
      case PARTITION -> partition();
      case LOSE_PACKETS -> losePackets(machine.getNodeId());
      case FALSE_DISCONNECT -> world.network().sendDisconnectHint(pickNodeId(), pickNodeId());
      case STEP_CLOCK -> stepClock();
      case EMPTY_DISK, OLD_DISK, FLIP_BITS -> damageDisk(fault, machine);
      case EMPTY_TWO_DISKS -> emptyTwoDisks(machine);
      case FAIL_READS -> failReads(random.nextBoolean() ? List.of(machine) : cluster.getMachines());
      case STALE_QUORUM -> createStaleQuorum(machine);
      case FILL_DISK -> fillDisk(machine.getDisk());
      case KILL_WORKER -> applyToWorker(this::endProcess);
      case PAUSE_WORKER -> applyToWorker(this::pause);
      case KILL_LAUNCHER ->
          machine.findNode().map(NodeProcess::findLauncher).ifPresent(this::endProcess);
      case ADD_NODE -> addNode();
      case DRAIN_NODE -> drainNode(machine);
      case CHANGE_CATALOG -> cluster.advanceCatalog(Integer.MAX_VALUE);
      case ISOLATE_ZONE -> isolateZone(cluster.listZone(machine));
      case CUT_ZONE_POWER -> cluster.listZone(machine).forEach(this::cutPower);
      case EMPTY_ZONE_DISKS -> emptyZoneDisks(cluster.listZone(machine));
    }
  }

  /** One in four is a SIGTERM, on which the node first has its work moved. */
  private void kill(NodeProcess node) {
    if (random.nextInt(4) == 0) {
      node.call(ReplicatedLog::shutDown, _ -> {});
      world.runAfter(0, 100, node.getProcess()::kill);
    } else {
      node.getProcess().kill();
    }
  }

  private void cutPower(Machine machine) {
    SimulatedDisk disk = machine.getDisk();
    if (machine.findNode().isEmpty()) {
      disk.losePower();
    } else if (random.nextBoolean()) {
      applyToProcess(machine, SimulatedProcess::cutPower);
    } else {
      disk.cutPowerAfterOperations(random.nextInt(8));
      repairs.add(disk::cancelPowerCut);
    }
  }

  private void endProcess(SimulatedProcess process) {
    if (random.nextBoolean()) {
      process.kill();
    } else {
      process.cutPower();
    }
  }

  private void pause(SimulatedProcess process) {
    process.pause();
    repairLater(process::resume);
  }

  /** Bit 0 of {@code directions} blocks what the node sends, and bit 1 what it receives. */
  private void isolate(Machine machine, int directions) {
    int nodeId = machine.getNodeId();
    for (Machine peer : cluster.getMachines()) {
      if (peer.getNodeId() != nodeId && (directions & 1) != 0) {
        world.network().blockLink(nodeId, peer.getNodeId());
      }
      if (peer.getNodeId() != nodeId && (directions & 2) != 0) {
        world.network().blockLink(peer.getNodeId(), nodeId);
      }
    }
    repairLater(world.network()::healPartitions);
  }

  private void isolateZone(List<Machine> zone) {
    for (Machine inside : zone) {
      for (Machine outside : cluster.getMachines()) {
        if (!zone.contains(outside)) {
          world.network().blockLink(inside.getNodeId(), outside.getNodeId());
          world.network().blockLink(outside.getNodeId(), inside.getNodeId());
        }
      }
    }
    repairLater(world.network()::healPartitions);
  }

  private void losePackets(int nodeId) {
    world.network().setPacketLoss(nodeId, random.nextDouble(0.05, 0.4));
    repairLater(() -> world.network().setPacketLoss(nodeId, 0));
  }

  private void partition() {
    double blockedShare = random.nextDouble(0.1, 0.7);
    for (Machine sender : cluster.getMachines()) {
      for (Machine receiver : cluster.getMachines()) {
        if (!sender.equals(receiver) && random.nextDouble() < blockedShare) {
          world.network().blockLink(sender.getNodeId(), receiver.getNodeId());
        }
      }
    }
    repairLater(world.network()::healPartitions);
  }

  /** With fewer than three clocks no majority can outvote a wrong one, so the step is small. */
  private void stepClock() {
    boolean isLarge =
        world.scenario().nodeCount() >= MIN_REDUNDANT_NODE_COUNT && random.nextBoolean();
    long maxSkewMillis = isLarge ? HOUR_MILLIS : 2000;
    wrongClockMachine.getClock().setSkewMillis(random.nextLong(-maxSkewMillis, maxSkewMillis));
    repairs.add(() -> wrongClockMachine.getClock().setSkewMillis(0));
  }

  private void damageDisk(Fault fault, Machine machine) {
    isDiskRecovering &= cluster.findUnreadyReason().isPresent();
    if (isDiskRecovering || world.scenario().nodeCount() < MIN_REDUNDANT_NODE_COUNT) {
      return;
    }
    world.trace("disk fault takes effect on", machine);
    isDiskRecovering = true;
    applyToProcess(machine, this::endProcess);
    SimulatedDisk backup = backups.get(machine.getNodeId());
    takeBackup(machine);
    if (fault == Fault.FLIP_BITS) {
      random.ints(random.nextInt(1, 20)).forEach(_ -> machine.getDisk().flipBit());
    } else {
      machine.replaceDisk(
          fault == Fault.OLD_DISK && backup != null ? backup : new SimulatedDisk(random));
    }
  }

  /**
   * Neighbors hold the first copies of the same chunks. A voter whose disk was full can be a third
   * failure, which its readiness does not show.
   */
  private void emptyTwoDisks(Machine first) {
    if (world.scenario().nodeCount() >= 5 && canLoseSeveralDisks()) {
      List<Machine> machines = cluster.getMachines();
      emptyDisks(List.of(first, machines.get((machines.indexOf(first) + 1) % machines.size())));
    }
  }

  /** After an outage, the cluster promises this only once its status shows no shortfall. */
  private void emptyZoneDisks(List<Machine> zone) {
    if (world.scenario().zoneCount() == 3
        && canLoseSeveralDisks()
        && cluster.listNodes().stream()
            .map(NodeProcess::getLog)
            .allMatch(FaultInjector::survivesZoneLoss)) {
      emptyDisks(zone);
    }
  }

  private static boolean survivesZoneLoss(ReplicatedLog log) {
    return PlacementReport.create(log.getState(), log.getVoterIds()).warnings().stream()
        .noneMatch(warning -> warning.contains("one zone") || warning.contains("would stop"));
  }

  private boolean canLoseSeveralDisks() {
    return drainCount == 0 && !hasFilledDisk && cluster.findUnreadyReason().isEmpty();
  }

  private void emptyDisks(List<Machine> machines) {
    isDiskRecovering = true;
    for (Machine machine : machines) {
      world.trace("disk fault takes effect on", machine);
      applyToProcess(machine, SimulatedProcess::cutPower);
      machine.replaceDisk(new SimulatedDisk(random));
    }
  }

  private void failReads(List<Machine> machines) {
    List<SimulatedDisk> disks = machines.stream().map(Machine::getDisk).toList();
    disks.forEach(disk -> disk.setUnreadablePaths(path -> path.startsWith("chunks/")));
    repairLater(() -> disks.forEach(disk -> disk.setUnreadablePaths(_ -> false)));
  }

  private void createStaleQuorum(Machine leader) {
    Machine rolledBack = world.pick(cluster.getMachines());
    isolate(world.pick(cluster.getMachines()), BOTH_DIRECTIONS);
    takeBackup(rolledBack);
    world.runAfter(
        50,
        500,
        () -> {
          if (isActive) {
            world.network().healPartitions();
            isolate(leader, BOTH_DIRECTIONS);
            damageDisk(Fault.OLD_DISK, rolledBack);
          }
        });
  }

  private void takeBackup(Machine machine) {
    if (faults.contains(Fault.OLD_DISK) || faults.contains(Fault.STALE_QUORUM)) {
      backups.put(machine.getNodeId(), machine.getDisk().copyDurableContent());
    }
  }

  /** Leaves either nothing, or less than the space that is reserved for results and Raft. */
  private void fillDisk(SimulatedDisk disk) {
    hasFilledDisk = true;
    long freeBytes = random.nextBoolean() ? 0 : random.nextLong(Cluster.RESERVED_DISK_BYTES);
    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
    repairLater(() -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
  }

  private void addNode() {
    if (addedCount < MAX_ADDED_NODE_COUNT) {
      addedCount++;
      cluster.addMachine();
    }
  }

  /** Never leaves fewer nodes than the cluster's promised copies and the disk faults need. */
  private void drainNode(Machine machine) {
    int nodeCount = world.scenario().nodeCount();
    int minNodeCount = Math.min(nodeCount, MIN_REDUNDANT_NODE_COUNT);
    long joinedCount =
        cluster.listNodes().stream()
            .filter(node -> node.getLog().getNodeId() >= nodeCount && node.isServing())
            .count();
    if (nodeCount + joinedCount - drainCount > minNodeCount) {
      drainCount++;
      world
          .pick(cluster.getMachines())
          .findNode()
          .ifPresent(node -> cluster.submit(node, new Command.Drain(machine.getNodeId())));
    }
  }

  private int pickNodeId() {
    return pickMachine().getNodeId();
  }

  private static void applyToProcess(Machine machine, Consumer<SimulatedProcess> action) {
    machine.findNode().map(NodeProcess::getProcess).ifPresent(action);
  }

  private void applyToWorker(Consumer<SimulatedProcess> action) {
    List<SimulatedProcess> workers = cluster.getWorkerHosts().getProcesses();
    if (!workers.isEmpty()) {
      action.accept(world.pick(workers));
    }
  }

  private void repairLater(Runnable repair) {
    repairs.add(repair);
    int maxMillis = world.pick(List.of(300, 1500, 5000));
    world.history().record(checker -> checker.onFault(maxMillis));
    world.runAfter(10, maxMillis, repair);
  }
}
