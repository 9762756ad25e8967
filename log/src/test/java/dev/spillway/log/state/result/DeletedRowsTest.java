package dev.spillway.log.state.result;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.result.DeletedRows.Deletion;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletedRowsTest {
  private final ChunkTable chunks = new ChunkTable();
  private final ResultStream stream = new ResultStream(chunks, ResultIndex.DEAD_LETTERS, 1);

  @Test
  void aDeletionConcernsOnlyTheReadersOfItsTableAlsoAfterASnapshot() {
    publishRows(-1, "orders", 1_000);
    publishRows(-2, "logs", 2_000);
    stream.expireWhile(50_000, history -> history.getName().equals("logs"));
    WireWriter writer = new WireWriter().setVersion(SequencerEntry.VERSION);
    stream.writeTo(writer);
    WireReader reader = new WireReader(writer.toBuffer());
    DeletedRows restored =
        reader
            .readWithVersion(
                SequencerEntry.VERSION, source -> ResultStream.readFrom(chunks, source))
            .getDeletedRows();

    assertThat(restored.listDeletions("orders"::equals)).isEmpty();
    assertThat(restored.listDeletions("logs"::equals))
        .containsExactly(new Deletion(10, 3_000, 50_000));
  }

  @Test
  void aDeletionOfAnEarlierReleaseConcernsAllReadersUpToTheNextPublication() {
    publishRows(-1, "orders", 1_000);
    publishRows(-2, "logs", 2_000);
    stream.deleteFirst(-1);
    stream.expireWhile(50_000, _ -> false);

    assertThat(stream.getDeletedRows().listDeletions(_ -> false))
        .containsExactly(new Deletion(5, 3_100, 50_000));
  }

  @Test
  void theCompleteOffsetOfAReaderIgnoresTheDeletionsOfOtherTables() {
    publishRows(-1, "orders", 1_000);
    publishRows(-2, "logs", 2_000);
    stream.expireWhile(50_000, _ -> true);

    assertThat(stream.getCompleteOffset(0, "orders"::equals)).isEqualTo(5);
    assertThat(stream.getCompleteOffset(0, "clicks"::equals)).isZero();
    assertThat(stream.getCompleteOffset(0, _ -> true)).isEqualTo(10);
  }

  @Test
  void aDeletionWithoutARecordedTableConcernsTheCompleteOffsetOfAllReaders() {
    publishRows(-2, "logs", 2_000);
    stream.deleteFirst(-2);

    assertThat(stream.getCompleteOffset(0, "orders"::equals)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletionOfAJoinConcernsOnlyTheReadersOfAllItsTables(boolean isArchived) {
    publishRows(-1, "orders", 1_000);
    publishRows(-1, "orders", 2_000, "sellers");
    if (isArchived) {
      ResultHistory history = stream.getHistories().get(-1);
      assertThat(history.archiveEntries(createArchiveCommand(1_000), 1)).isTrue();
      long previousId = history.getArchives().getFirst().chunkId();
      var extension = new Command.ExtendArchive(previousId, createArchiveCommand(2_000));
      assertThat(history.extendArchive(extension, 1)).isTrue();
    }
    int version = Format.SEQUENCER_ENTRY.getVersion(2);
    WireWriter writer = new WireWriter().setVersion(version);
    stream.writeTo(writer);
    ResultStream restored =
        new WireReader(writer.toBuffer())
            .readWithVersion(version, source -> ResultStream.readFrom(chunks, source));

    restored.expireWhile(50_000, _ -> true);

    assertThat(restored.getCompleteOffset(0, "orders"::equals)).isEqualTo(5);
    assertThat(restored.getCompleteOffset(0, List.of("orders", "sellers")::contains)).isEqualTo(10);
  }

  private static Command.ArchiveResults createArchiveCommand(long startMillis) {
    long chunkId = ProposalId.create(1, ProposalKind.RESULT, startMillis + 1);
    var chunk = new ChunkDescriptor(chunkId, 10, 0, List.of(0), 1);
    return new Command.ArchiveResults(ResultIndex.DEAD_LETTERS, -1, startMillis, 1, chunk, false);
  }

  @Test
  void theOldestOfManyTablesAreMerged() {
    DeletedRows deleted = new DeletedRows();
    for (int index = 0; index < 2_000; index++) {
      deleted.addDeletion("table" + index, new Deletion(index, index, index));
    }

    assertThat(deleted.listDeletions(_ -> true)).hasSize(1_024);
    assertThat(deleted.listDeletions("table0"::equals))
        .containsExactly(new Deletion(976, 976, 976));
  }

  private void publishRows(int outputId, String table, long startMillis, String... joinedTables) {
    long chunkId = ProposalId.create(1, ProposalKind.RESULT, startMillis);
    chunks.add(new ChunkDescriptor(chunkId, 10, 0, List.of(0), 1), 1);
    long offset = stream.assignOffsets(0, 5);
    var part =
        new PublishedWindows.Part(
            offset, List.of(new PublishedWindows.Chunk(offset, 5, chunkId, List.of(joinedTables))));
    stream.add(
        new PublishedWindows(
            outputId,
            table,
            startMillis,
            1_000,
            1,
            5,
            5,
            List.of(part),
            0,
            startMillis + 1_100,
            0,
            Optional.empty(),
            Optional.empty()));
  }
}
