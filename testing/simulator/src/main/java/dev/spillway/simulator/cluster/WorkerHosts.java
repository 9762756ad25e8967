package dev.spillway.simulator.cluster;

import dev.spillway.engine.mirror.MirrorSource;
import dev.spillway.simulator.environment.Host;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.worker.protocol.ExecutorRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Starts workers and resident executors, and lets the workers dial the nodes. */
public final class WorkerHosts {
  private final World world;
  private final List<Host> sharedHosts;
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final List<NodeProcess> nodes = new ArrayList<>();
  private final List<Host> blockedHosts = new ArrayList<>();
  private int startedCount;

  WorkerHosts(World world) {
    this.world = world;
    int hostCount = world.scenario().workers().hardware().workerHostCount();
    sharedHosts = Stream.generate(Host::new).limit(hostCount).toList();
  }

  /** Returns the hosts that all nodes launch on. Without any, each worker has its own. */
  public List<Host> getSharedHosts() {
    return sharedHosts;
  }

  /** Returns the workers on {@code host}, starting ones included. */
  public List<SimulatedProcess> listProcesses(Host host) {
    return processes.stream().filter(process -> process.getHost().equals(host)).toList();
  }

  /** Keeps all later workers from connecting to the nodes on {@code host}. */
  public void blockHost(Host host) {
    blockedHosts.add(host);
  }

  private boolean isUnreachable(NodeProcess node) {
    return blockedHosts.contains(node.getProcess().getHost());
  }

  /** Returns a view of the running nodes. */
  List<NodeProcess> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  /** Lets later workers offer themselves to {@code node}. */
  void addNode(NodeProcess node) {
    nodes.add(node);
    node.getProcess().addExitListener(_ -> nodes.remove(node));
  }

  /** Returns a process that dials {@code node} after its start delay, unless it has exited. */
  SimulatedProcess startWorker(NodeProcess node, long workerId, Host host, MirrorSource mirrors) {
    boolean isResident = host.equals(node.getProcess().getHost());
    SimulatedProcess process = world.createProcess("worker " + workerId, host);
    processes.add(process);
    process.addExitListener(_ -> processes.remove(process));
    startedCount += isResident ? 0 : 1;
    Supplier<ExecutorDefect> defect =
        isResident ? node::getExecutorDefect : () -> ExecutorDefect.NONE;
    SimulatedWorker worker =
        new SimulatedWorker(world, process, workerId, mirrors, defect, sharedHosts.contains(host));
    Runnable dial =
        () -> {
          if (!isResident && isUnreachable(node)) {
            process.kill();
            return;
          }
          worker.dial(node, isResident ? ExecutorRole.RESIDENT : ExecutorRole.OWNED);
          if (!isResident) {
            world.runAfter(50, 100, () -> dialBorrowers(worker, process, node));
          }
        };
    world.runAfter(
        100,
        300,
        () -> {
          if (defect.get() == ExecutorDefect.EXIT_AT_START) {
            process.kill();
          } else if (process.isAlive()) {
            worker.startJvm(dial);
          }
        });
    return process;
  }

  /** Returns the running workers and resident executors. */
  List<SimulatedProcess> getProcesses() {
    return processes;
  }

  int getStartedCount() {
    return startedCount;
  }

  private void dialBorrowers(SimulatedWorker worker, SimulatedProcess process, NodeProcess owner) {
    List<NodeProcess> borrowers = new ArrayList<>(nodes);
    borrowers.remove(owner);
    borrowers.removeIf(this::isUnreachable);
    Collections.rotate(borrowers, world.random().nextInt(borrowers.size() + 1));
    if (process.isAlive()) {
      borrowers.stream()
          .limit(ExecutorRole.MAX_ROUTERS_PER_WORKER - 1)
          .forEach(node -> worker.dial(node, ExecutorRole.BORROWED));
    }
  }
}
