package dev.spillway.log.state;

import static dev.spillway.engine.batch.BatchRange.PUBLISHED_REASON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Command.OffsetRun;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.result.ResultIndex;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportedDeadLettersTest {
  private static final int TABLE_ID = 1;
  private static final long IMPORT_MILLIS = 1_000;

  private final ImportedDeadLetters imported = new ImportedDeadLetters();

  @ParameterizedTest
  @ValueSource(longs = {0, (1L << 32) - 4})
  void restoredMarksSplitARangeWhereItsReasonsChange(long baseOffset) {
    addRun(2, baseOffset, 5);
    addRun(3, baseOffset + 3, 4);
    addRun(3, baseOffset + 9, 1);
    BatchRange range = new BatchRange(ByteBuffer.allocate(0), 0, baseOffset, 0, 10, 1, 8, null);
    ImportedDeadLetters restored = new ImportedDeadLetters();
    restored.restore(new WireReader(encodeState()));
    restored.removeBefore(IMPORT_MILLIS);

    assertThat(restored.markRanges(TABLE_ID, List.of(range)))
        .extracting(BatchRange::firstRecord, BatchRange::recordCount, BatchRange::poisonReasons)
        .containsExactly(
            tuple(1, 2, Map.of(2, PUBLISHED_REASON)),
            tuple(3, 2, Map.of(2, PUBLISHED_REASON, 3, PUBLISHED_REASON)),
            tuple(5, 2, Map.of(3, PUBLISHED_REASON)),
            tuple(7, 2, null));
    assertThat(restored.markRanges(TABLE_ID + 1, List.of(range))).containsExactly(range);

    restored.removeBefore(IMPORT_MILLIS + 1);
    assertThat(restored.markRanges(TABLE_ID, List.of(range))).containsExactly(range);
  }

  @Test
  void aMillionScatteredRecordsTakeLittleSpace() {
    for (long index = 0; index < 1_000_000; index++) {
      addRun(2, 100 * index, 1);
    }

    assertThat(encodeState().remaining()).isLessThan(2_100_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 8})
  void upgradeMarksTheInputOfALateViewWhoseTableHasCommittedItsDeadLetters(int entryVersion) {
    SequencerFixture sequencer = new SequencerFixture(SequencerFixture.createView(2, 1_000));
    sequencer.entryVersion = entryVersion;
    long startMillis = sequencer.timeMillis;
    sequencer.append(ProducerKey.ANONYMOUS, 5, 0);
    sequencer.advanceTo(startMillis + 1_000);
    sequencer.commitResult(-TABLE_ID, startMillis, 1, 5);
    sequencer.append(ProducerKey.ANONYMOUS, 3, 0);

    sequencer.entryVersion = SequencerEntry.VERSION;
    sequencer.advanceTo(startMillis + 9_000);

    assertThat(sequencer.state.isImportingDeadLetters()).isTrue();
    long endMillis = List.copyOf(sequencer.state.getWindows().getSlices()).getLast().endMillis();
    assertThat(UpgradedInput.listAll(sequencer.state))
        .containsExactly(new UpgradedInput(TABLE_ID, 2, startMillis, endMillis));
    BatchRange range = new BatchRange(ByteBuffer.allocate(0), 0, 0, 0, 8, 0, 8, null);
    assertThat(sequencer.state.getImportedDeadLetters().markRanges(TABLE_ID, List.of(range)))
        .extracting(BatchRange::recordCount, BatchRange::poisonReasons)
        .containsExactly(
            tuple(5, Map.of(BatchRange.FINAL_TABLE_DEAD_LETTERS, PUBLISHED_REASON)),
            tuple(3, null));
  }

  @Test
  void upgradeMarksTheRecordsThatAViewRejectedBeforeItsTableHadCommitted() {
    SequencerFixture sequencer = new SequencerFixture(SequencerFixture.createView(2, 1_000));
    sequencer.entryVersion = 5;
    long startMillis = sequencer.timeMillis;
    sequencer.append(ProducerKey.ANONYMOUS, 5, 0);
    sequencer.advanceTo(startMillis + 1_000);
    sequencer.commitChunk(
        new ResultHeader(SequencerFixture.getWindowId(2, startMillis), 0, 0, true, 1, 5, 1, 0, 0),
        0);
    sequencer.append(ProducerKey.ANONYMOUS, 3, 0);
    sequencer.entryVersion = SequencerEntry.VERSION;
    sequencer.advanceTo(startMillis + 9_000);

    BatchRange range = new BatchRange(ByteBuffer.allocate(0), 0, 0, 0, 8, 0, 8, null);
    assertThat(sequencer.state.getImportedDeadLetters().markRanges(TABLE_ID, List.of(range)))
        .extracting(BatchRange::recordCount, BatchRange::getEarlierRulesVersion)
        .containsExactly(tuple(5, 5), tuple(3, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendedRowsArePublishedWithOrWithoutInput(boolean hasInput) {
    SequencerFixture sequencer = new SequencerFixture();
    sequencer.advanceTo(sequencer.timeMillis + 5_000);
    long startMillis = sequencer.timeMillis;
    if (hasInput) {
      sequencer.append(ProducerKey.ANONYMOUS, 5, 0);
    }
    var chunk =
        new ChunkDescriptor(sequencer.allocateId(ProposalKind.RESULT), 10, 0, List.of(0), 1);

    sequencer.applyAsLeader(new Command.AppendDeadLetters(TABLE_ID, 2, 7, chunk));
    sequencer.advanceTo(startMillis + 1_000);
    if (hasInput) {
      sequencer.applyAsLeader(
          new Command.CommitResult(
              new ResultHeader(
                  SequencerFixture.getWindowId(-TABLE_ID, startMillis), 0, 0, true, 0, 5, 0, 0, 0),
              Optional.empty()));
    }

    assertThat(sequencer.getPublished(ResultIndex.DEAD_LETTERS))
        .extracting(PublishedWindows::getRowCount, PublishedWindows::deadLetterCount)
        .containsExactly(tuple(2L, 7L));
    assertThat(sequencer.state.getWindows().getPendingWindows()).isEmpty();
  }

  private void addRun(int outputId, long firstOffset, int count) {
    imported.addRecords(
        new Command.ImportDeadLetters(
            TABLE_ID, 0, outputId, List.of(new OffsetRun(firstOffset, count))),
        IMPORT_MILLIS);
  }

  private ByteBuffer encodeState() {
    WireWriter writer = new WireWriter();
    imported.writeTo(writer);
    return writer.toBuffer();
  }
}
