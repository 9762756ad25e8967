package dev.spillway.log.consensus.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.SequencerEntry;
import io.microraft.model.log.LogEntry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoredEntryLoaderTest {
  private final RaftImage original = new RaftImage(VoterId.create(0, 1, 1));
  private final RaftImage loaded = new RaftImage(original.getId());
  private final StoredEntryLoader loader = new StoredEntryLoader();

  @Test
  void shrunkLogReplaysToTheSameState() {
    for (int version = 0; version < 40; version++) {
      if (version % 10 == 9) {
        appendUpdate(version, version + 5);
        long index = original.getLastPosition().index();
        List.of(original, loaded).forEach(image -> image.truncateFrom(index));
      }
      appendUpdate(version, version + 1);
      // This one is rejected, so the next update must not rely on its table.
      appendUpdate(version, version + 2);
    }

    assertThat(loaded.replayEntries().getCatalog().tables()).hasSize(40);
    assertThat(loaded.replayEntries().encodeSnapshot())
        .isEqualTo(original.replayEntries().encodeSnapshot());
    assertThat(loaded.encode().remaining()).isLessThan(original.encode().remaining() / 10);
  }

  private void appendUpdate(long expectedVersion, int tableCount) {
    List<TableDefinition> tables =
        IntStream.rangeClosed(1, tableCount)
            .mapToObj(
                id ->
                    new TableDefinition(
                        id, "t" + id, " ".repeat(10_000), false, List.of(), List.of()))
            .toList();
    Command update =
        new Command.UpdateCatalog(
            expectedVersion, new Catalog(tableCount + 1, tables, List.of(), List.of()));
    LogEntry entry =
        RaftLogCodec.MODELS
            .createLogEntryBuilder()
            .setIndex(original.getLastPosition().index() + 1)
            .setTerm(1)
            .setOperation(
                new SequencerEntry(4, 1_000, List.of(Proposal.create(ProposalId.LEADER, update)))
                    .encode())
            .build();
    original.append(entry);
    loader.appendEntry(loaded, entry);
  }
}
