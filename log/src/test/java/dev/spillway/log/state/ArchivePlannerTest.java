package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.result.ArchiveContent;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.result.ResultArchive;
import dev.spillway.log.state.result.ResultHistory;
import dev.spillway.log.state.result.ResultIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many views with 100 ms windows publish on a small heap. */
class ArchivePlannerTest {
  private static final int VIEW_COUNT = 20;
  private static final int FIRST_VIEW_ID = 2;
  private static final long HEAP_BYTES = 16 << 20;

  private final SequencerFixture sequencer =
      new SequencerFixture(
          IntStream.range(0, VIEW_COUNT)
              .mapToObj(index -> SequencerFixture.createView(FIRST_VIEW_ID + index, 100))
              .toArray(ViewDefinition[]::new));
  private final SequencerState state = sequencer.state;
  private final Map<Long, ByteBuffer> contentByChunkId = new HashMap<>();

  @BeforeEach
  void retainEverything() {
    sequencer.applyAsLeader(
        new Command.SetRetention(Optional.of(86_400_000L), Optional.of(1L << 40)));
  }

  @Test
  void indexStaysSmallAndListsEveryWindowOnce() {
    long startMillis =
        state.getWindows().findNextWindowStart(new OutputId.Rows(FIRST_VIEW_ID)).orElseThrow();
    for (int step = 0; step < 1_200; step++) {
      applyEntry(100, List.of());
      createPlanner().planArchives((_, _) -> true, 8).forEach(this::commitArchive);
      assertThat(createPlanner().findRefusalReason()).isEmpty();
    }

    assertThat(state.getChunks().stream()).hasSizeLessThan(2 * VIEW_COUNT);
    long windowCount = (state.getTimeMillis() - startMillis) / 100;
    assertThat(
            readEntries(FIRST_VIEW_ID).stream()
                .flatMapToLong(
                    entry ->
                        LongStream.range(entry.startMillis() / 100, entry.getEndMillis() / 100))
                .toArray())
        .isEqualTo(LongStream.range(startMillis / 100, state.getTimeMillis() / 100).toArray());
    assertThat(
            readEntries(ResultIndex.WINDOW_RECEIPTS).stream()
                .mapToLong(PublishedWindows::receiptOffset)
                .toArray())
        .isEqualTo(LongStream.range(0, VIEW_COUNT * windowCount).toArray());
  }

  @Test
  void inputIsRefusedWhileArchivingLags() {
    for (int step = 0; step < 200; step++) {
      applyEntry(100, List.of());
    }
    assertThat(createPlanner().findRefusalReason()).isPresent();

    createPlanner().planArchives((_, _) -> true, 100).forEach(this::commitArchive);

    assertThat(createPlanner().findRefusalReason()).isEmpty();
  }

  @Test
  void lostChunkIsLinkedSoThatArchivingContinues() {
    SequencerFixture single =
        new SequencerFixture(SequencerFixture.createView(FIRST_VIEW_ID, 1000));
    long lostChunkId = single.publishWindow(FIRST_VIEW_ID, 1);
    single.applyAsLeader(new Command.MarkUnavailable(List.of(lostChunkId)));
    single.advanceTo(single.timeMillis + 2000);

    ArchivePlanner.Plan plan =
        new ArchivePlanner(single.state, 1)
            .planArchives((id, _) -> id == FIRST_VIEW_ID, 1)
            .getFirst();
    var archive = new ChunkDescriptor(single.allocateId(ProposalKind.RESULT), 1, 0, List.of(0), 1);
    single.applyAsLeader(plan.createCommand(archive));

    assertThat(plan.listSourceChunkIds()).isEmpty();
    assertThat(plan.history().getArchives().getFirst().linkedChunkIds())
        .containsExactly(lostChunkId);
    assertThat(single.state.getChunks().contains(lostChunkId)).isTrue();
  }

  private ArchivePlanner createPlanner() {
    return new ArchivePlanner(state, HEAP_BYTES);
  }

  /** Proposes the archive twice, as two nodes do that both take the history for theirs. */
  private void commitArchive(ArchivePlanner.Plan plan) {
    Map<Long, ByteBuffer> sources = new HashMap<>();
    plan.extendedChunkId().ifPresent(id -> sources.put(id, contentByChunkId.get(id).duplicate()));
    ByteBuffer content = plan.encodeContent(sources);
    for (int attempt = 0; attempt < 2; attempt++) {
      long chunkId = sequencer.allocateId(ProposalKind.RESULT);
      contentByChunkId.put(chunkId, content);
      var chunk =
          new ChunkDescriptor(chunkId, content.remaining(), 0, List.of(0), Integer.MAX_VALUE);
      applyEntry(0, List.of(Proposal.create(ProposalId.LEADER, plan.createCommand(chunk))));
    }
  }

  private void applyEntry(long elapsedMillis, List<Proposal> proposals) {
    state.apply(
        new SequencerEntry(state.getTimeMillis() + elapsedMillis, proposals), StateListener.NONE);
  }

  private List<PublishedWindows> readEntries(int streamId) {
    ResultHistory history =
        state.getResults().findStream(streamId).orElseThrow().getHistories().get(streamId);
    List<PublishedWindows> entries = new ArrayList<>();
    for (ResultArchive archive : history.getArchives()) {
      List<PublishedWindows> archived =
          ArchiveContent.decode(contentByChunkId.get(archive.chunkId()).duplicate()).entries();
      assertThat(archive.startMillis()).isEqualTo(archived.getFirst().startMillis());
      assertThat(archive.endMillis()).isEqualTo(archived.getLast().getEndMillis());
      entries.addAll(archived);
    }
    entries.addAll(history.getEntries());
    return entries;
  }
}
