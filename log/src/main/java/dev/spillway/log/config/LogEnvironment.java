package dev.spillway.log.config;

import dev.spillway.transport.Clock;
import dev.spillway.transport.Disk;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Scheduler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything through which the log touches the outside world. The simulator supplies its own.
 *
 * @param mainLoop runs the protocol logic and never blocks
 * @param consensusLoop runs Raft, and blocks on {@code consensusDisk}
 * @param timerLoop runs only a timer, whose lateness shows whether the machine lacks CPU time
 * @param inputWriter receives the peers' input chunks, and blocks on {@code chunkDisk} for input
 * @param resultWriter does the same for result chunks
 * @param chunkReader blocks on reads of {@code chunkDisk}
 * @param snapshotWriter encodes the sequencer's state, and blocks on {@code consensusDisk} for it
 */
public record LogEnvironment(
    Clock clock,
    PeerNetwork network,
    RandomGenerator random,
    Scheduler mainLoop,
    Scheduler consensusLoop,
    Scheduler timerLoop,
    Scheduler inputWriter,
    Scheduler resultWriter,
    Executor chunkReader,
    Executor snapshotWriter,
    Disk consensusDisk,
    Disk chunkDisk,
    PrometheusRegistry registry) {
  public LogEnvironment withNetwork(PeerNetwork replacement) {
    return new LogEnvironment(
        clock,
        replacement,
        random,
        mainLoop,
        consensusLoop,
        timerLoop,
        inputWriter,
        resultWriter,
        chunkReader,
        snapshotWriter,
        consensusDisk,
        chunkDisk,
        registry);
  }
}
