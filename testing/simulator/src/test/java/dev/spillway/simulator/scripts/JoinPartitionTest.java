package dev.spillway.simulator.scripts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.window.OutputVersion;
import dev.spillway.simulator.scripts.ViewModel.Measure;
import dev.spillway.simulator.scripts.ViewModel.Shape;
import dev.spillway.simulator.scripts.ViewModel.WindowKind;
import dev.spillway.sql.SqlPlanner;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class JoinPartitionTest {
  private static final ClusterSettings SETTINGS = new ClusterSettings(4, 4, 60_000, 1 << 20);

  @Test
  @ExpectedToFail(
      value = "a join of feature level 1 hashes hidden keys, which its replacement lacks",
      withExceptions = AssertionError.class)
  void removalOfAJoinOfLevel1KeepsItsPartitioning() {
    OutputVersion join = OutputVersion.forView(planView(Shape.FAN_OUT), SETTINGS);
    ViewDefinition plain = planView(Shape.PLAIN);

    assertThat(join.createSuccessor(plain, SETTINGS, SequencerEntry.VERSION))
        .isNotEqualTo(OutputVersion.forView(plain, SETTINGS));
  }

  private static ViewDefinition planView(Shape shape) {
    ViewModel view =
        new ViewModel(false, shape, WindowKind.TUMBLE, 1000, Measure.AMOUNT, 0, List.of());
    String script =
        "CREATE TABLE sales (product BIGINT, amount BIGINT, arrival_time AS PROCTIME()); CREATE VIEW v AS "
            + view.formatQuery("v", "");
    return new SqlPlanner(JoinPartitionTest.class.getClassLoader())
        .apply(Catalog.EMPTY, script)
        .views()
        .getFirst();
  }
}
