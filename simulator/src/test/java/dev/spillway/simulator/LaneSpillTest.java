package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.CoverUnit;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.Slice;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.Machine;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.environment.SimulatedDisk;
import dev.spillway.simulator.environment.SimulatedProcess;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The only node restarts late in a window of 2 s, with memory for one table and one lane. */
class LaneSpillTest implements Checker {
  private final Simulation simulation = new Simulation(FlowControlTest.createScenario(1));
  private final World world = simulation.getWorld();
  private final Machine machine = simulation.getCluster().getMachines().getFirst();
  private boolean isRestartScheduled;
  private long pendingRecordCount;
  private Runnable afterRestart = () -> {};

  @Test
  void eachRecordIsRecomputedOnce() {
    runToEnd();

    assertThat(sumCounter("spillway_merge_suspensions")).isPositive();
    assertThat(sumCounter("spillway_merge_recomputed_records")).isEqualTo(pendingRecordCount);
  }

  @Test
  void aDamagedLaneIsRecomputed() {
    afterRestart = () -> runOnceSpilled(this::damageSpillFiles);
    runToEnd();

    assertThat(sumCounter("spillway_merge_recomputed_records")).isGreaterThan(pendingRecordCount);
  }

  @Test
  void aFullDiskHoldsNoSpillFile() {
    List<List<String>> listings = new ArrayList<>();
    afterRestart =
        () ->
            runOnceSpilled(
                () -> {
                  machine.getDisk().setCapacityBytes(machine.getDisk().getUsedBytes() + 1000);
                  world.runAfter(
                      2000,
                      2000,
                      () -> {
                        listings.add(listSpillFiles());
                        machine.getDisk().setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
                      });
                });
    runToEnd();

    assertThat(listings).containsExactly(List.of());
  }

  @Override
  public void onEntryApplied(int nodeId, SequencerState state, boolean isServing) {
    Collection<Slice> slices = state.getWindows().getSlices();
    if (!isRestartScheduled && slices.size() > 5 && state.getTimeMillis() % 2000 > 1800) {
      isRestartScheduled = true;
      world.runAfter(
          0,
          0,
          () -> {
            getProcess().kill();
            afterRestart.run();
          });
    }
    long fencedCount =
        slices.stream()
            .flatMap(slice -> slice.getUnits().stream())
            .filter(unit -> state.getMembership().findByIncarnation(unit.incarnation()).isEmpty())
            .mapToLong(CoverUnit::getRecordCount)
            .sum();
    pendingRecordCount = Math.max(pendingRecordCount, fencedCount);
  }

  /** The simulation checks every row. */
  private void runToEnd() {
    world.history().addChecker(this);
    simulation.run(null);
    assertThat(sumCounter("spillway_merge_spilled_bytes")).isPositive();
    assertThat(listSpillFiles()).isEmpty();
  }

  private void runOnceSpilled(Runnable action) {
    if (machine.findNode().isPresent() && listSpillFiles().size() > 2) {
      action.run();
    } else {
      world.runAfter(1, 1, () -> runOnceSpilled(action));
    }
  }

  private void damageSpillFiles() {
    for (String name : listSpillFiles()) {
      try (DiskFile file = mountSpillDirectory().open(name)) {
        long position = file.getSize() - 1;
        if (position >= 0) {
          file.write(
              position, ByteBuffer.wrap(new byte[] {(byte) (file.read(position, 1).get() ^ 1)}));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private List<String> listSpillFiles() {
    try {
      return mountSpillDirectory().listFiles();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Disk mountSpillDirectory() {
    return machine.getDisk().mount(getProcess(), "spill");
  }

  private SimulatedProcess getProcess() {
    return machine.findNode().orElseThrow().getProcess();
  }

  private long sumCounter(String prefix) {
    return (long) NodeCounters.sumCounter(simulation.getCluster().listNodes(), prefix);
  }
}
