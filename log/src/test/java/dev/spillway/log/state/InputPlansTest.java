package dev.spillway.log.state;

import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static dev.spillway.log.state.SequencerFixture.createView;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.AppendResult.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputPlansTest {
  private static final ViewDefinition OLD_VIEW = createView(3, 10_000);
  private static final ViewDefinition NEW_VIEW = createView(3, 5_000);

  private final SequencerFixture sequencer = new SequencerFixture(OLD_VIEW);

  @Test
  void aReplacedViewCountsUntilItsLastWindowEnds() {
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    sequencer.setViews(NEW_VIEW);

    sequencer.advanceTo(sequencer.timeMillis + 9_999);
    assertThat(listViews()).containsExactly(List.of(OLD_VIEW), List.of(NEW_VIEW));
    sequencer.advanceTo(sequencer.timeMillis + 1);
    assertThat(listViews()).containsExactly(List.of(NEW_VIEW));
  }

  @Test
  void aDroppedViewCountsUntilItsSliceCloses() {
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    sequencer.setViews();

    assertThat(listViews()).containsExactly(List.of(OLD_VIEW));
    sequencer.advanceTo(sequencer.timeMillis + 1_000);
    assertThat(listViews()).containsExactly(List.of());
  }

  @Test
  void aBatchDoesNotCommitUnderAViewThatItsAdmissionDidNotKnow() {
    var batch = new BatchDescriptor(TABLE_ID, 0, ProducerKey.ANONYMOUS, 1, 0, 100);
    long admittedVersion = sequencer.state.getCatalogVersion();

    sequencer.setViews();
    assertThat(sequencer.append(batch, admittedVersion).status()).isEqualTo(Status.COMMITTED);
    sequencer.setViews(createView(4, 1_000));
    assertThat(sequencer.append(batch, admittedVersion).status()).isEqualTo(Status.REFUSED);
    assertThat(sequencer.append(batch).status()).isEqualTo(Status.COMMITTED);
  }

  private List<List<ViewDefinition>> listViews() {
    return InputPlans.listPlans(sequencer.state, TABLE_ID).stream().map(TablePlan::views).toList();
  }
}
