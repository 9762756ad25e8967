package dev.spillway.simulator.cluster;

import dev.spillway.simulator.environment.Host;
import dev.spillway.simulator.environment.SimulatedProcess;
import java.util.concurrent.TimeUnit;

/** The faults of one node that a measurement injects at a chosen time. */
public enum NodeFault {
  /** SIGSTOP for 100 ms to 5 s. */
  STALL,
  KILL,
  /** SIGTERM: the node hands its work over before it exits. */
  TERMINATE,
  /** Peers, workers and clients cannot reach the node. */
  CUT_OFF,
  /** The node runs for 50 ms of every 100, as under a CPU quota. */
  HALF_CPU,
  /** What the node sends takes 50 ms longer. */
  SLOW_LINK,
  /** The links to its peers lose 3% of their packets. */
  PACKET_LOSS,
  /** Each disk operation takes 50 ms longer. */
  SLOW_DISK;

  /** The duration of a fault that neither is a stall nor ends the process. */
  public static final int DURATION_MILLIS = 5000;

  private static final int MIN_STALL_MILLIS = 100;
  private static final int HAND_OVER_TIMEOUT_MILLIS = 2000;
  private static final int CPU_PERIOD_MILLIS = 100;
  private static final long EXTRA_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final double LOSS_PROBABILITY = 0.03;

  /** Starts this fault on {@code machine}, whose node is running, and schedules its end. */
  public void inject(World world, Machine machine) {
    world.trace(name(), machine);
    NodeProcess node = machine.findNode().orElseThrow();
    SimulatedProcess process = node.getProcess();
    Host host = machine.getHost();
    switch (this) {
      case STALL -> {
        double ratio =
            Math.pow((double) DURATION_MILLIS / MIN_STALL_MILLIS, world.random().nextDouble());
        pause(world, process, (long) (MIN_STALL_MILLIS * ratio));
      }
      case KILL -> process.kill();
      case TERMINATE -> {
        node.call(
            log -> log.shutDown().thenCompose(_ -> log.awaitFinishedUnits()), _ -> process.kill());
        world.runAfter(HAND_OVER_TIMEOUT_MILLIS, HAND_OVER_TIMEOUT_MILLIS, process::kill);
      }
      case CUT_OFF ->
          host.cutOffUntil(
              world.time().getNowNanos() + TimeUnit.MILLISECONDS.toNanos(DURATION_MILLIS));
      case HALF_CPU -> {
        for (int millis = 0; millis < DURATION_MILLIS; millis += CPU_PERIOD_MILLIS) {
          world.runAfter(millis, millis, () -> pause(world, process, CPU_PERIOD_MILLIS / 2));
        }
      }
      case SLOW_LINK -> {
        host.setSendDelayNanos(EXTRA_DELAY_NANOS);
        scheduleRepair(world, () -> host.setSendDelayNanos(0));
      }
      case PACKET_LOSS -> {
        world.network().setPacketLoss(machine.getNodeId(), LOSS_PROBABILITY);
        scheduleRepair(world, () -> world.network().setPacketLoss(machine.getNodeId(), 0));
      }
      case SLOW_DISK -> {
        host.setDiskDelayNanos(EXTRA_DELAY_NANOS);
        scheduleRepair(world, () -> host.setDiskDelayNanos(0));
      }
    }
  }

  private static void pause(World world, SimulatedProcess process, long millis) {
    process.pause();
    world.runAfter(millis, millis, process::resume);
  }

  private static void scheduleRepair(World world, Runnable repair) {
    world.runAfter(DURATION_MILLIS, DURATION_MILLIS, repair);
  }
}
