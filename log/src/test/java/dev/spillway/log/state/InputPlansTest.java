package dev.spillway.log.state;

import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static dev.spillway.log.state.SequencerFixture.createView;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult.Status;
import org.junit.jupiter.api.Test;

class InputPlansTest {
  private static final ViewDefinition OLD_VIEW = createView(3, 10_000);

  private final SequencerFixture sequencer = new SequencerFixture(OLD_VIEW);

  @Test
  void aReplayedBatchDoesNotCommitUnderAViewThatItsAdmissionDidNotKnow() {
    var batch = new BatchDescriptor(TABLE_ID, 0, ProducerKey.ANONYMOUS, 1, 0, 100);
    long admittedVersion = sequencer.state.getCatalogVersion();

    sequencer.setViews();
    assertThat(sequencer.append(batch, admittedVersion).status()).isEqualTo(Status.COMMITTED);
    sequencer.setViews(createView(4, 1_000));
    assertThat(sequencer.append(batch, admittedVersion).status()).isEqualTo(Status.REFUSED);
    assertThat(sequencer.append(batch).status()).isEqualTo(Status.COMMITTED);
  }
}
