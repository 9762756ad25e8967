package dev.spillway.dataflow.routing;

import dev.spillway.dataflow.routing.scaling.WorkerLauncher;
import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.worker.protocol.CpuSet;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.StartTimeouts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Connects each worker 200 to 400 ms after the request, plus {@link #extraDelayMillis}. */
final class FakeLauncher implements WorkerLauncher {
  /** The time of the request of each launched worker. */
  final List<Long> launchMillis = new ArrayList<>();

  long id;
  int coreCount = 1_000;
  int slotCount = 1_000;
  long extraDelayMillis;
  boolean lacksMirror;
  boolean lacksJar;

  /** It may only rise, so that messages stay in order. */
  long extraRoundTripNanos;

  CpuSet cpus = CpuSet.UNKNOWN;
  String zone = "";
  StartTimeouts startTimeouts = StartTimeouts.DEFAULT;

  private final RouterFixture fixture;
  private final Set<Long> workerIds = new HashSet<>();

  FakeLauncher(RouterFixture fixture) {
    this.fixture = fixture;
  }

  int getWorkerCount() {
    return workerIds.size();
  }

  @Override
  public String getZone() {
    return zone;
  }

  @Override
  public StartTimeouts getStartTimeouts() {
    return startTimeouts;
  }

  @Override
  public CpuSet getCpus() {
    return cpus;
  }

  @Override
  public long getId() {
    return id;
  }

  @Override
  public int getCoreCount() {
    return coreCount;
  }

  @Override
  public int getFreeSlotCount() {
    return slotCount - workerIds.size();
  }

  @Override
  public void launchWorkers(List<Long> launchedIds) {
    for (long workerId : launchedIds) {
      workerIds.add(workerId);
      launchMillis.add(fixture.time.getWallMillis());
      fixture.time.schedule(
          (fixture.random.nextLong(200, 400) + extraDelayMillis) * Nanos.MILLISECOND,
          () -> {
            if (workerIds.contains(workerId)) {
              fixture.connectExecutor(workerId, ExecutorRole.OWNED).launcher = this;
            }
          });
    }
  }

  @Override
  public void killWorker(long workerId) {
    workerIds.remove(workerId);
  }
}
