package dev.spillway.log.state;

import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.ResultHeader;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only node 0 holds a published window, and the input of the next one. */
class UnavailableDataTest {
  private static final int VIEW_ID = 2;
  private static final long START = 1_000_000;

  private final SequencerFixture sequencer =
      new SequencerFixture(SequencerFixture.createView(VIEW_ID, 1000));
  private long resultChunkId;

  @BeforeEach
  void storeChunks() {
    sequencer.append(ProducerKey.ANONYMOUS, 5, 0);
    sequencer.advanceTo(START + 1000);
    resultChunkId = sequencer.commitResult(VIEW_ID, START, 1, 5);
    sequencer.commitResult(-TABLE_ID, START, 0, 5);
    sequencer.append(ProducerKey.ANONYMOUS, 5, 0);
    sequencer.changeNode();
  }

  @Test
  void namesTheDataOfAFencedNode() {
    assertThat(findUnavailableData()).isEmpty();

    sequencer.applyAsLeader(new Command.Fence(1));

    assertThat(findUnavailableData())
        .contains(
            new UnavailableData(
                2,
                List.of(0),
                List.of(
                    "published windows of view2",
                    "unpublished dead letters of events",
                    "unpublished windows of view2")));
  }

  @Test
  void listedReplicaThatLacksAChunkIsNoCopy() {
    assertThat(UnavailableData.find(sequencer.state, 0, Stream.of(resultChunkId)))
        .contains(new UnavailableData(1, List.of(), List.of("published windows of view2")));
  }

  @Test
  void droppedTableKeepsItsInputUntilItsReplicasAreDownAndDrained() {
    sequencer.applyAsLeader(new Command.Fence(1));
    sequencer.applyAsLeader(
        new Command.UpdateCatalog(sequencer.state.getCatalogVersion(), Catalog.EMPTY));
    sequencer.advanceTo(START + 5000);
    assertThat(findUnavailableData().orElseThrow().contents())
        .containsExactly("unpublished dead letters of events");

    sequencer.applyAsLeader(new Command.Drain(0));
    sequencer.applyAsLeader(new Command.Remove(0));

    assertThat(sequencer.state.getMembership().findByNodeId(0)).isEmpty();
    assertThat(sequencer.state.getChunks().stream()).isEmpty();
    assertThat(sequencer.state.getWindows().getSlices()).isEmpty();
  }

  /** The input's third replica lets the view finish its last window of the dropped table. */
  @Test
  void viewThatHasLeftADroppedTableStillPublishesAWindowWithDeadLetters() {
    var table = new TableDefinition(3, "orders", "", false, List.of(), List.of());
    var view = SequencerFixture.createView(VIEW_ID, table.id(), 1000);
    sequencer.applyAsLeader(
        new Command.UpdateCatalog(
            sequencer.state.getCatalogVersion(),
            new Catalog(99, List.of(table), List.of(view), List.of())));
    sequencer.applyAsLeader(new Command.Fence(1));
    sequencer.applyAsLeader(new Command.Drain(0));
    sequencer.advanceTo(START + 2000);

    for (int group = 0; group < 2; group++) {
      sequencer.commitChunk(
          new ResultHeader(
              SequencerFixture.getWindowId(VIEW_ID, START + 1000), group, 0, true, 1, 5, 1, 7, 0),
          1);
    }

    assertThat(sequencer.getPublished(VIEW_ID).getLast().startMillis()).isEqualTo(START + 1000);
    sequencer.advanceTo(START + 2001);
    assertThat(sequencer.state.getWindows().getSlices()).isEmpty();
  }

  @Test
  void drainAloneDiscardsNothing() {
    sequencer.applyAsLeader(new Command.Fence(1));
    sequencer.applyAsLeader(new Command.Drain(0));
    sequencer.advanceTo(START + 5000);
    sequencer.applyAsLeader(new Command.Remove(0));

    assertThat(findUnavailableData().orElseThrow().chunkCount()).isEqualTo(2);
    assertThat(sequencer.state.getMembership().findByNodeId(0)).isPresent();
  }

  private Optional<UnavailableData> findUnavailableData() {
    return UnavailableData.find(sequencer.state, 1, Stream.of());
  }
}
