package dev.spillway.worker.process;

import dev.spillway.transport.Address;
import dev.spillway.transport.WorkerKeyId;
import dev.spillway.worker.protocol.ExitCodes;
import dev.spillway.worker.protocol.ResidentControl;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's resident executors running. Thread-safe. */
public final class ResidentExecutors implements ResidentControl, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ResidentExecutors.class);

  /** Limits the CPU that an executor costs if it exits at every start. */
  private static final long RESTART_DELAY_MILLIS = 100;

  private static final long SPAWN_RETRY_DELAY_MILLIS = 2_000;

  private static final int MAX_EXIT_CODE_COUNT = 256;

  private final WorkerCommand command;
  private final Address node;
  private final List<Thread> supervisors = new ArrayList<>();
  private final int configuredCount;
  private int spareCount;
  private boolean isActive;
  private final Map<Long, Process> processesByWorkerId = new ConcurrentHashMap<>();

  private final SequencedMap<Long, Integer> exitCodesByWorkerId = new LinkedHashMap<>();

  /** Random, so that the logs of different nodes name different executors. */
  private final long baseWorkerId = ThreadLocalRandom.current().nextLong(1L << 30) * 1_000_000;

  private final AtomicLong lastWorkerId = new AtomicLong(baseWorkerId);

  /** Prepares {@code count} executors for the node whose internal address is {@code node}. */
  public ResidentExecutors(WorkerCommand command, Address node, int count) {
    this.command = command;
    this.node = node;
    configuredCount = count;
  }

  public synchronized void start() {
    isActive = true;
    startMissingSupervisors();
  }

  /** Returns whether {@code keyId} belongs to a running resident executor of this node. */
  public boolean isRunning(WorkerKeyId keyId) {
    return keyId.issuerId() == command.getIssuerId()
        && processesByWorkerId.containsKey(keyId.identity().workerId());
  }

  @Override
  public synchronized void setSpareCount(int count) {
    spareCount = count;
    startMissingSupervisors();
  }

  private void startMissingSupervisors() {
    while (isActive && supervisors.size() < configuredCount + spareCount) {
      supervisors.add(Thread.ofPlatform().daemon().name("resident").start(this::supervise));
    }
  }

  /** Returns whether the calling supervisor was no longer needed. */
  private synchronized boolean removeSurplusSupervisor() {
    return supervisors.size() > configuredCount + spareCount
        && supervisors.remove(Thread.currentThread());
  }

  @Override
  public void kill(long workerId) {
    Process process = processesByWorkerId.get(workerId);
    if (process != null) {
      process.destroyForcibly();
    }
  }

  @Override
  public synchronized OptionalInt findExitCode(long workerId) {
    Integer exitCode = exitCodesByWorkerId.get(workerId);
    return exitCode == null ? OptionalInt.empty() : OptionalInt.of(exitCode);
  }

  private synchronized void recordExitCode(long workerId, int exitCode) {
    exitCodesByWorkerId.put(workerId, exitCode);
    if (exitCodesByWorkerId.size() > MAX_EXIT_CODE_COUNT) {
      exitCodesByWorkerId.pollFirstEntry();
    }
  }

  @Override
  public synchronized void close() {
    isActive = false;
    supervisors.forEach(Thread::interrupt);
    processesByWorkerId.values().forEach(Process::destroyForcibly);
  }

  private void supervise() {
    try {
      while (true) {
        try {
          int exitCode = runExecutor(lastWorkerId.incrementAndGet());
          if (removeSurplusSupervisor()) {
            return;
          }
          Thread.sleep(RESTART_DELAY_MILLIS);
          LOG.warn("A resident executor exited with code {}; restarting it", exitCode);
        } catch (IOException e) {
          LOG.error("Cannot start a resident executor: {}", e.getMessage());
          Thread.sleep(SPAWN_RETRY_DELAY_MILLIS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private int runExecutor(long workerId) throws IOException, InterruptedException {
    Process process = command.startResident(workerId, node);
    processesByWorkerId.put(workerId, process);
    try {
      int exitCode = process.waitFor();
      boolean isExternal =
          ExitCodes.isCausedByEvaluation(exitCode)
              && command.getCrashReport(workerId).allowsExternalCause();
      recordExitCode(workerId, isExternal ? ExitCodes.KILLED : exitCode);
      return exitCode;
    } finally {
      process.destroyForcibly();
      processesByWorkerId.remove(workerId);
    }
  }
}
