package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose heartbeats are on time, and whose copies of input are not. */
class SlowNodeWatermarkTest implements Checker {
  private final Set<Watermark.Mode> modes = EnumSet.noneOf(Watermark.Mode.class);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void watermarkWaitsExactlyIfANodeCannotCommit(boolean isSlow) {
    var workers = new Scenario.Workers(20_000, 0, 0, DelayDistribution.NONE);
    Simulation simulation =
        new Simulation(
            Scenario.withoutFaults(
                0,
                Schema.EVENT_TIME,
                NetworkConditions.RELIABLE,
                3,
                3,
                40,
                workers,
                DataflowConfig.DEFAULT,
                4000));
    World world = simulation.getWorld();
    world.history().addChecker(this);
    long delayNanos = TimeUnit.SECONDS.toNanos(isSlow ? 2 : 0);
    simulation.addStartAction(
        () -> {
          world.runAfter(1000, 1000, () -> world.network().setInputDelayNanos(0, delayNanos));
          world.runAfter(3000, 3000, () -> world.network().setInputDelayNanos(0, 0));
        });

    simulation.run(null);

    assertThat(modes).contains(Watermark.Mode.EVENT_TIME);
    assertThat(modes.contains(Watermark.Mode.BACKLOG)).as("modes %s", modes).isEqualTo(isSlow);
  }

  @Override
  public void onNewState(SequencerState state) {
    state.getWindows().findWatermark(Schema.TABLE_ID).map(Watermark::getMode).ifPresent(modes::add);
  }
}
