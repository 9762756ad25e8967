package dev.spillway.log.state.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.command.SourcePosition;
import dev.spillway.log.state.command.SourceRange;
import dev.spillway.log.state.migration.Version8SourceOffsets.Range;
import dev.spillway.log.state.producer.AppendResult.Status;
import dev.spillway.log.state.time.TimeGaps;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SourceStateTest {
  private static final int TABLE_ID = SequencerFixture.TABLE_ID;
  private static final long SOURCE_ID = -1;

  private final SequencerFixture sequencer = new SequencerFixture();
  private ProducerTable sources = createTable();
  private int generation;

  @Test
  void storesEachSourceOffsetOnceAndInOrder() {
    assertThat(appendRange(10, 10, 20).status()).isEqualTo(Status.SEQUENCE_GAP);
    assertThat(findPosition()).isEmpty();
    assertThat(appendRange(0, 5, 10).status()).isEqualTo(Status.COMMITTED);
    assertThat(appendRange(20, 20, 30).status()).isEqualTo(Status.SEQUENCE_GAP);
    assertThat(appendRange(10, 12, 20).status()).isEqualTo(Status.COMMITTED);

    assertThat(appendRange(0, 5, 7).status()).isEqualTo(Status.DUPLICATE);
    assertThat(appendRange(7, 7, 20).status()).isEqualTo(Status.DUPLICATE);
    assertThat(appendRange(7, 7, 21)).isEqualTo(AppendResult.forOverlap(20));
    assertThat(findPosition()).contains(createPosition(20));
    assertThat(sequencer.state.getEventCount()).isEqualTo(4);
  }

  /** As for a task that keeps running while the table is restored or created again. */
  @Test
  void batchThatKeepsLackingItsPredecessorGetsAFinalError() {
    for (long offset : List.of(20L, 30L, 40L, 10L, 10L)) {
      sequencer.timeMillis += 6_000;
      assertThat(appendRange(offset, offset, offset + 10).status()).isEqualTo(Status.SEQUENCE_GAP);
    }
    assertThat(appendRange(10, 10, 20).status()).isEqualTo(Status.CONFLICT);
    assertThat(sequencer.state.getEventCount()).isZero();
  }

  @Test
  void laterGenerationStoresReusedOffsetsAndFencesTheEarlierOne() {
    appendRange(0, 0, 100);
    generation = 1;
    assertThat(appendRange(60, 60, 70).status()).isEqualTo(Status.SEQUENCE_GAP);
    assertThat(appendRange(0, 50, 60).status()).isEqualTo(Status.COMMITTED);
    assertThat(appendRange(0, 50, 60).status()).isEqualTo(Status.DUPLICATE);
    assertThat(findPosition()).contains(createPosition(60));

    generation = 0;
    assertThat(appendRange(0, 0, 100).status()).isEqualTo(Status.CONFLICT);
    assertThat(appendRange(100, 100, 110).status()).isEqualTo(Status.SEQUENCE_GAP);
  }

  @Test
  void positionLastsAsLongAsItsTable() {
    sequenceRange(new SourceRange(0, 0, createPosition(10)));
    long laterMillis = Duration.ofDays(3_650).toMillis();

    sources.expire(laterMillis, TimeGaps.NONE, _ -> true, SequencerEntry.VERSION);
    assertThat(sources.getHistoryCount(TABLE_ID)).isOne();
    sources.expire(laterMillis, TimeGaps.NONE, _ -> false, SequencerEntry.VERSION);
    assertThat(sources.getHistoryCount(TABLE_ID)).isZero();
  }

  @Test
  void version8EntriesReplayAndLeaveAPosition() {
    assertThat(
            List.of(
                new Range(0, 0, 10, 0, 100, -1),
                new Range(0, 4, 20, 0, 100, 1),
                new Range(0, 4, 10, 0, 100, 1),
                new Range(10, 10, 20, 100, 100, 1),
                new Range(30, 30, 40, 100, 100, 1),
                // The source has lost the offsets from 15, and has newer records there.
                new Range(0, 15, 17, 0, 200, 1),
                new Range(0, 15, 16, 0, 200, 1),
                new Range(16, 16, 18, 200, 200, 2)))
        .map(range -> sequenceRange(new SourceRange(range)) == Status.COMMITTED)
        .containsExactly(true, false, false, true, false, false, true, true);
    var writer = new WireWriter(64).setVersion(SequencerEntry.VERSION);
    sources.writeTo(writer);
    sources =
        new WireReader(writer.toBuffer())
            .readWithVersion(
                SequencerEntry.VERSION,
                reader -> {
                  ProducerTable restored = createTable();
                  restored.restore(reader);
                  return restored;
                });

    assertThat(
            sources.findHistory(TABLE_ID, SOURCE_ID).flatMap(ProducerHistory::findSourcePosition))
        .contains(new SourcePosition(0, 18, 2, SourcePosition.UNKNOWN_CHECKSUM));
    assertThat(sequenceRange(new SourceRange(0, 16, createPosition(19)))).isEqualTo(Status.OVERLAP);
    assertThat(sequenceRange(new SourceRange(18, 18, createPosition(19))))
        .isEqualTo(Status.COMMITTED);
  }

  private static ProducerTable createTable() {
    return new ProducerTable(ProducerKey.Kind.SOURCE, "sources", 10, new ProducerMemory());
  }

  private Status sequenceRange(SourceRange range) {
    var batch =
        new BatchDescriptor(TABLE_ID, 0, ProducerKey.forSource(SOURCE_ID, range), 2, 0, 100);
    int entryVersion = range.version8Range() == null ? SequencerEntry.VERSION : 8;
    return sources.sequence(batch, 1, 0, 0, entryVersion).status();
  }

  private SourcePosition createPosition(long endOffset) {
    return new SourcePosition(generation, endOffset, 3, 0xFFFF_0000L + endOffset);
  }

  private Optional<SourcePosition> findPosition() {
    return sequencer.state.getDeduplication().findSourcePosition(TABLE_ID, SOURCE_ID);
  }

  private AppendResult appendRange(long requiredOffset, long firstOffset, long endOffset) {
    var range = new SourceRange(requiredOffset, firstOffset, createPosition(endOffset));
    return sequencer.append(ProducerKey.forSource(SOURCE_ID, range), 2, 0);
  }
}
