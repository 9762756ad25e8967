package dev.spillway.simulator.cluster;

import dev.spillway.codec.Release;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.membership.UnsupportedLevelException;
import dev.spillway.simulator.checker.PinnedLevels;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An operator who upgrades the nodes without any care. Restarts overlap, the level is proposed at
 * any time, and nodes go back before, during and after its commit. The simulated network refuses no
 * release, so a node that is too old must stop by itself, and only then gets the new one.
 */
public final class RollingUpgrade {
  private static final Release NEW_RELEASE = Machine.LATEST_RELEASE;
  private static final int NEW_LEVEL = NEW_RELEASE.maxLevel();
  private static final Release OLD_RELEASE =
      new Release("old", NEW_RELEASE.minLevel(), NEW_LEVEL - 1);
  private static final int MAX_COMMAND_INTERVAL_MILLIS = 200;

  private final World world;
  private final Cluster cluster;
  private final PinnedLevels levels = new PinnedLevels();
  private boolean isGoingBackAllowed = true;

  public RollingUpgrade(World world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
    world.history().addChecker(levels);
    cluster.getMachines().forEach(machine -> machine.setRelease(OLD_RELEASE));
  }

  public void start() {
    scheduleRestart();
    scheduleCommand();
  }

  /** From now on the operator only completes the upgrade. */
  public void finish() {
    isGoingBackAllowed = false;
  }

  public Optional<String> findUnfinishedReason() {
    return Optional.of("feature level " + NEW_LEVEL + " is not committed")
        .filter(_ -> levels.getCommittedLevel() < NEW_LEVEL);
  }

  /** Returns whether {@code failure} is the exit of a node that is too old, and remedies that. */
  static boolean replaceRefusedRelease(Machine machine, @Nullable Throwable failure) {
    if (failure instanceof UnsupportedLevelException) {
      machine.setRelease(NEW_RELEASE);
      return true;
    }
    return failure != null && replaceRefusedRelease(machine, failure.getCause());
  }

  /** A node is upgraded about twice in the time of the load. */
  private void scheduleRestart() {
    world.runAfter(
        0,
        Math.min(3_000, world.scenario().loadMillis() / cluster.getMachines().size()),
        () -> {
          List<Machine> oldMachines =
              cluster.getMachines().stream()
                  .filter(machine -> machine.getRelease().equals(OLD_RELEASE))
                  .toList();
          if (!oldMachines.isEmpty()) {
            restartNode(world.pick(oldMachines), NEW_RELEASE);
          }
          scheduleRestart();
        });
  }

  private void scheduleCommand() {
    world.runAfter(
        0,
        MAX_COMMAND_INTERVAL_MILLIS,
        () -> {
          world
              .pick(cluster.getMachines())
              .findNode()
              .ifPresent(node -> cluster.submit(node, new Command.SetFeatureLevel(NEW_LEVEL)));
          if (isGoingBackAllowed && world.random().nextInt(getGoingBackPeriod()) == 0) {
            world.runAfter(0, 5, () -> restartNode(world.pick(cluster.getMachines()), OLD_RELEASE));
          }
          scheduleCommand();
        });
  }

  /** Returns the commands per node that goes back. Most such nodes race with the commit. */
  private int getGoingBackPeriod() {
    boolean isCommitPossible =
        levels.getCommittedLevel() < NEW_LEVEL
            && cluster.listNodes().size() == cluster.getMachines().size()
            && cluster.listNodes().stream()
                .allMatch(node -> node.isServing() && node.getRelease().equals(NEW_RELEASE));
    return isCommitPossible ? 3 : 60;
  }

  private void restartNode(Machine machine, Release release) {
    world.trace("install release " + release.version() + " on", machine);
    world.history().record(checker -> checker.onFault(0));
    machine.setRelease(release);
    machine
        .findNode()
        .ifPresent(
            node -> {
              node.call(ReplicatedLog::shutDown, _ -> {});
              world.runAfter(0, world.pick(List.of(0, 100)), node.getProcess()::kill);
            });
  }
}
