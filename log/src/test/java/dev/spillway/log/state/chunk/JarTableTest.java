package dev.spillway.log.state.chunk;

import static dev.spillway.log.state.SequencerFixture.TABLE;
import static dev.spillway.log.state.command.ProducerKey.ANONYMOUS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class JarTableTest {
  private static final long START = 1_000_000;
  private static final int VIEW_ID = 2;

  private final SequencerFixture sequencer = new SequencerFixture();
  private final JarTable jars = sequencer.state.getJars();

  @Test
  void catalogNeedsEveryChunkOfItsJars() {
    long firstChunkId = storeChunk("a", 0, 2);
    long repeatedChunkId = storeChunk("a", 0, 2);
    deployFunction("a");
    assertThat(sequencer.state.getCatalog().functions()).isEmpty();

    long secondChunkId = storeChunk("a", 1, 2);
    deployFunction("a");

    assertThat(sequencer.state.getCatalog().functions()).hasSize(1);
    assertThat(jars.findChunkIds("a")).contains(List.of(firstChunkId, secondChunkId));
    assertThat(sequencer.state.isGarbage(repeatedChunkId)).isTrue();
  }

  @Test
  void replacedJarStaysUntilItsLastWindowIsPublished() {
    long oldChunkId = storeChunk("old", 0, 1);
    deployFunction("old");
    sequencer.append(ANONYMOUS, 5, 0);
    long newChunkId = storeChunk("new", 0, 1);
    long abandonedChunkId = storeChunk("abandoned", 0, 2);
    deployFunction("new");

    sequencer.advanceTo(START + JarTable.LEASE_MILLIS);
    assertThat(sequencer.state.isGarbage(abandonedChunkId)).isTrue();
    assertThat(sequencer.state.isGarbage(oldChunkId)).isFalse();

    sequencer.commitResult(VIEW_ID, START, 1, 5);
    sequencer.commitResult(-TABLE.id(), START, 0, 5);
    sequencer.advanceTo(START + 2 * JarTable.LEASE_MILLIS);
    assertThat(sequencer.state.isGarbage(oldChunkId)).isTrue();
    assertThat(sequencer.state.isGarbage(newChunkId)).isFalse();
  }

  private long storeChunk(String hash, int chunkIndex, int chunkCount) {
    long chunkId = sequencer.allocateId(ProposalKind.RESULT);
    ChunkDescriptor chunk = new ChunkDescriptor(chunkId, 10, 0, List.of(0), 1);
    Command command = new Command.StoreJarChunk(hash, chunkIndex, chunkCount, chunk);
    sequencer.apply(List.of(Proposal.create(chunkId, command)));
    return chunkId;
  }

  private void deployFunction(String hash) {
    var function = new FunctionDefinition("f", "Functions", "f", List.of(hash));
    Expression call = new Expression.UdfCall(DataType.BOOLEAN, function, List.of());
    ViewDefinition view =
        SequencerFixture.createView(VIEW_ID, 1_000).mapRecordExpressions(_ -> call);
    Catalog catalog = new Catalog(99, List.of(TABLE), List.of(view), List.of(function));
    sequencer.applyAsLeader(
        new Command.UpdateCatalog(sequencer.state.getCatalogVersion(), catalog));
  }
}
