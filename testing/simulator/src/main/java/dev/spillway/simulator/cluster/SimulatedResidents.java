package dev.spillway.simulator.cluster;

import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.worker.protocol.ExitCodes;
import dev.spillway.worker.protocol.ResidentControl;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Keeps a node's resident executors running, and spare ones on request. */
final class SimulatedResidents implements ResidentControl {
  private final NodeProcess node;
  private final WorkerHosts hosts;
  private final int residentCount;
  private final BiConsumer<SimulatedProcess, Runnable> restartOnExit;
  private final Map<Long, SimulatedProcess> processesByWorkerId = new TreeMap<>();
  private long lastWorkerId;
  private int spareCount;

  SimulatedResidents(
      NodeProcess node,
      WorkerHosts hosts,
      int residentCount,
      BiConsumer<SimulatedProcess, Runnable> restartOnExit) {
    this.node = node;
    this.hosts = hosts;
    this.residentCount = residentCount;
    this.restartOnExit = restartOnExit;
  }

  void startMissingExecutors() {
    while (processesByWorkerId.size() < residentCount + spareCount) {
      long workerId = --lastWorkerId;
      SimulatedProcess process =
          hosts.startWorker(node, workerId, node.getProcess().getHost(), node.getMirrors());
      processesByWorkerId.put(workerId, process);
      process.addExitListener(_ -> processesByWorkerId.remove(workerId));
      restartOnExit.accept(process, this::startMissingExecutors);
    }
  }

  @Override
  public void kill(long workerId) {
    SimulatedProcess process = processesByWorkerId.get(workerId);
    if (process != null) {
      process.kill();
    }
  }

  @Override
  public void setSpareCount(int count) {
    if (count != spareCount) {
      boolean isIncrease = count > spareCount;
      spareCount = count;
      if (isIncrease) {
        startMissingExecutors();
      }
    }
  }

  @Override
  public OptionalInt findExitCode(long workerId) {
    return processesByWorkerId.containsKey(workerId)
        ? OptionalInt.empty()
        : OptionalInt.of(ExitCodes.KILLED);
  }
}
