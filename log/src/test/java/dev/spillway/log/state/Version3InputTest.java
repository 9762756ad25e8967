package dev.spillway.log.state;

import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.window.Slice;
import java.util.List;
import org.junit.jupiter.api.Test;

class Version3InputTest {
  private static final int RECORD_COUNT = 5;

  private final ViewDefinition perMinute = SequencerFixture.createView(3, 60_000);
  private final SequencerFixture sequencer =
      new SequencerFixture(SequencerFixture.createView(2, 1_000), perMinute);
  private final long startMillis = sequencer.timeMillis;

  @Test
  void inputOfAnOpenWindowGetsDeadLettersAgainAfterTheUpgrade() {
    sequencer.entryVersion = 3;
    appendAsVersion3();
    sequencer.advanceTo(startMillis + 1_000);
    commitAsVersion3(2);
    commitAsVersion3(-TABLE_ID);
    Slice slice = sequencer.state.getWindows().getSlices().iterator().next();
    assertThat(slice.listPendingOutputIds()).containsExactly(new OutputId.Rows(perMinute.id()));

    sequencer.entryVersion = SequencerEntry.VERSION;
    sequencer.advanceTo(startMillis + 5_000);

    assertThat(slice.listPendingOutputIds())
        .containsOnly(new OutputId.Rows(perMinute.id()), new OutputId.DeadLetters(TABLE_ID));
    assertThat(slice.plan().views()).containsExactly(perMinute);
    assertThat(sequencer.append(ProducerKey.ANONYMOUS, 1, 0).isAcknowledged()).isFalse();
    sequencer.applyAsLeader(new Command.FinishDeadLetterImport());
    assertThat(sequencer.append(ProducerKey.ANONYMOUS, 1, 0).isAcknowledged()).isTrue();
  }

  private void appendAsVersion3() {
    long id = sequencer.allocateId(ProposalKind.INPUT);
    WireWriter writer = new WireWriter().writeByte(7);
    new ChunkDescriptor(id, 100, 0, List.of(0), 1).writeTo(writer);
    ProducerKey.ANONYMOUS.writeTo(writer.writeVarInt(1).writeVarInt(TABLE_ID).writeVarInt(0));
    writer.writeVarInt(RECORD_COUNT).writeLong(0).writeVarInt(100);
    sequencer.apply(List.of(new Proposal(id, writer.toBuffer())));
  }

  /** Commits a result without rows. */
  private void commitAsVersion3(int outputId) {
    WireWriter writer =
        new WireWriter().writeByte(8).writeVarInt(outputId).writeVarLong(startMillis);
    writer.writeVarInt(0).writeVarInt(0).writeBoolean(true).writeVarInt(0);
    writer.writeVarLong(RECORD_COUNT).writeVarLong(0).writeBoolean(false);
    sequencer.apply(List.of(new Proposal(ProposalId.LEADER, writer.toBuffer())));
  }
}
