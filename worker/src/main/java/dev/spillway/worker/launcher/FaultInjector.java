package dev.spillway.worker.launcher;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a {@link FaultPlan} to the launcher's own children. */
final class FaultInjector {
  static final long INTERVAL_MILLIS = 5_000;

  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final long LATE_START_MILLIS = 5_000;

  private final FaultPlan plan;
  private List<Process> pausedWorkers = List.of();

  FaultInjector(FaultPlan plan) {
    this.plan = plan;
  }

  long drawExtraStartDelayMillis() {
    return ThreadLocalRandom.current().nextDouble() < plan.lateStartShare() ? LATE_START_MILLIS : 0;
  }

  /** Resumes the workers paused by the last call, then kills and pauses some of {@code workers}. */
  synchronized void injectFaults(List<Process> workers) {
    sendSignal("CONT", pausedWorkers);
    List<Process> shuffled = new ArrayList<>(workers);
    Collections.shuffle(shuffled);
    int killCount = drawCount(plan.killShare(), workers.size());
    int pauseCount =
        Math.min(drawCount(plan.pauseShare(), workers.size()), workers.size() - killCount);
    shuffled.subList(0, killCount).forEach(Process::destroyForcibly);
    pausedWorkers = shuffled.subList(killCount, killCount + pauseCount);
    sendSignal("STOP", pausedWorkers);
    if (killCount + pauseCount > 0) {
      LOG.info("Killed {} and paused {} of {} workers", killCount, pauseCount, workers.size());
    }
  }

  /** Rounds at random, so that the expected count is exact for small numbers of workers too. */
  private static int drawCount(double share, int workerCount) {
    return (int) (share * workerCount + ThreadLocalRandom.current().nextDouble());
  }

  private static void sendSignal(String signal, List<Process> workers) {
    List<String> pids =
        workers.stream().filter(Process::isAlive).map(worker -> "" + worker.pid()).toList();
    if (pids.isEmpty()) {
      return;
    }
    try {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + String.join(" ", pids))
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      LOG.warn("Cannot send SIG{}: {}", signal, e.getMessage());
    }
  }
}
