package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.input.InputBatch;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.result.ResultHistory;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.result.ResultStream;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.OutputVersion;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.WindowSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final long DAY_MILLIS = 86_400_000;

  private final ChunkTable chunks = new ChunkTable();
  private final ResultIndex index = new ResultIndex(chunks);
  private final Map<Integer, OutputProgress> outputs = new HashMap<>();
  private ClusterSettings settings = new ClusterSettings(1, 1, DAY_MILLIS, 100 * MEBIBYTE);
  private long lastChunkId;

  @Test
  void deadLettersDisplaceNeitherResultsNorThoseOfAnotherTable() {
    for (int count = 0; count < 80; count++) {
      publish(5, MEBIBYTE);
    }
    long quietChunkId = publish(-1, 100);
    for (int count = 0; count < 500; count++) {
      publish(-2, MEBIBYTE);
    }

    expireAt(60_000);

    assertThat(getStream(5).getEntries()).hasSize(80);
    assertThat(chunks.contains(quietChunkId)).isTrue();
    ResultStream deadLetters = getStream(ResultIndex.DEAD_LETTERS);
    assertThat(deadLetters.getEntries()).hasSize(1 + 9);
    assertThat(deadLetters.getStartOffset(0)).isZero();
    assertThat(deadLetters.getCompleteOffset(0)).isEqualTo(501 - 9);
  }

  @Test
  void aLargeViewUsesOnlyWhatTheOthersLeave() {
    for (int count = 0; count < 200; count++) {
      publish(5, MEBIBYTE / 10);
      publish(6, MEBIBYTE);
    }

    expireAt(ResultIndex.MIN_RETENTION_MILLIS);
    assertThat(getStream(6).getEntries()).hasSize(200);
    expireAt(ResultIndex.MIN_RETENTION_MILLIS + 1);

    assertThat(getStream(5).getEntries()).hasSize(200);
    assertThat(getStream(6).getEntries()).hasSize(69);
    assertThat(getStream(ResultIndex.WINDOW_RECEIPTS).getEntries()).hasSize(400);
  }

  @Test
  void archivesKeepADayOfWindowsInAFewIndexEntries() {
    settings = new ClusterSettings(1, 1, DAY_MILLIS, 1L << 30);
    for (int count = 0; count < 86_400; count++) {
      publish(5, 100);
      archive(5);
      archive(ResultIndex.WINDOW_RECEIPTS);
    }
    expireAt(DAY_MILLIS);

    assertThat(getStream(5).getStartOffset(0)).isZero();
    assertThat(getStream(ResultIndex.WINDOW_RECEIPTS).getStartOffset(0)).isZero();
    assertThat(getStream(5).getEntries()).hasSize(86_400 % 512);
    assertThat(chunks.stream()).hasSize(86_400 % 512 + 86_400 / 512 + 86_400 / 1024);

    expireAt(DAY_MILLIS + 1);
    assertThat(chunks.stream()).isEmpty();
    assertThat(getStream(5).getStartOffset(0)).isEqualTo(86_400);
  }

  @Test
  void anArchiveLinksLargeWindowsAndIsAcceptedOnce() {
    long largeChunkId = publish(5, 2 * MEBIBYTE);
    long smallChunkId = publish(5, MEBIBYTE);
    Command.ArchiveResults command = archive(5).orElseThrow();
    publish(5, 1);
    publish(5, 1);

    assertThat(index.archiveEntries(command)).isFalse();
    assertThat(chunks.contains(smallChunkId)).isFalse();
    assertThat(chunks.contains(largeChunkId)).isTrue();
    assertThat(restoreIndex().findStream(5).orElseThrow().getHistories().get(5))
        .usingRecursiveComparison()
        .ignoringFields("entries", "archives")
        .isEqualTo(getStream(5).getHistories().get(5));

    index.dropStream(5);
    chunks.releaseQueued(Integer.MAX_VALUE);
    assertThat(chunks.stream()).isEmpty();
  }

  @Test
  void version3EntriesDeleteTheOldestWindowOfAnyStream() {
    publish(5, 100);
    for (int count = 0; count < 101; count++) {
      publish(-2, MEBIBYTE);
    }

    ResultIndex restored = restoreIndex();
    restored.expireAsVersion3(settings, 60_000, 60_000);

    assertThat(restored.findStream(5).orElseThrow().getEntries()).isEmpty();
    assertThat(restored.findStream(ResultIndex.DEAD_LETTERS).orElseThrow().getEntries())
        .hasSize(100);
  }

  @Test
  void theDefaultSizeFollowsTheSmallestDiskUntilItIsSet() {
    SequencerFixture sequencer = new SequencerFixture();
    for (int count = 0; count < 5; count++) {
      sequencer.changeNode();
    }
    sequencer.applyAsLeader(
        new Command.SetRetention(
            Optional.empty(), Optional.of(ClusterSettings.RETENTION_BYTES_FROM_DISKS)));
    sequencer.applyAsLeader(new Command.SetDiskSize(0, 3000));
    sequencer.applyAsLeader(new Command.SetDiskSize(1, 1500));
    sequencer.applyAsLeader(new Command.Fence(2));
    SequencerState state = sequencer.state;

    assertThat(state.getResults().computeTotalBytes(state.getSettings(), state.getMembership()))
        .isEqualTo(600);

    sequencer.applyAsLeader(new Command.SetRetention(Optional.empty(), Optional.of(77L)));
    assertThat(state.getSettings()).isEqualTo(new ClusterSettings(2, 2, 60_000, 77));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void aNodeWithASmallDiskLowersTheDefaultSizeNeitherByJoiningNorByLeaving(int nodeCount) {
    SequencerFixture sequencer = createSequencerWithDisks(nodeCount);
    long expectedBytes = computeTotalBytes(sequencer);

    sequencer.changeNode();
    sequencer.applyAsLeader(new Command.SetDiskSize(nodeCount, 30));
    assertThat(computeTotalBytes(sequencer)).isEqualTo(expectedBytes);

    sequencer.applyAsLeader(new Command.Drain(nodeCount));
    assertThat(computeTotalBytes(sequencer)).isEqualTo(expectedBytes);

    Member drained = sequencer.state.getMembership().findByNodeId(nodeCount).orElseThrow();
    sequencer.applyAsLeader(new Command.Remove(nodeCount));
    sequencer.applyAsLeader(new Command.Readmit(nodeCount));
    sequencer.applyAsLeader(new Command.Register(nodeCount, 2, 0, drained.addresses()));
    assertThat(computeTotalBytes(sequencer)).isGreaterThanOrEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void drainsOfSeveralNodesWithSmallDisksNeverLowerTheDefaultSize(int nodeCount) {
    SequencerFixture sequencer = createSequencerWithDisks(nodeCount);
    long expectedBytes = computeTotalBytes(sequencer);
    for (int nodeId = nodeCount; nodeId < nodeCount + 3; nodeId++) {
      sequencer.changeNode();
      sequencer.applyAsLeader(new Command.SetDiskSize(nodeId, 30));
    }

    for (int nodeId = nodeCount; nodeId < nodeCount + 3; nodeId++) {
      sequencer.applyAsLeader(new Command.Drain(nodeId));
      assertThat(computeTotalBytes(sequencer)).isEqualTo(expectedBytes);
    }
  }

  @Test
  void oneLargeDiskKeepsTheDefaultSizeAfterDrainsUntilASizeIsSet() {
    SequencerFixture sequencer = createSequencerWithDisks(16);
    sequencer.applyAsLeader(new Command.SetDiskSize(0, 100_000));
    for (int nodeId = 3; nodeId < 16; nodeId++) {
      sequencer.applyAsLeader(new Command.Drain(nodeId));
    }
    assertThat(computeTotalBytes(sequencer)).isEqualTo(3_200);

    sequencer.applyAsLeader(new Command.SetRetention(Optional.empty(), Optional.of(600L)));

    assertThat(computeTotalBytes(sequencer)).isEqualTo(600);
  }

  @Test
  void aDrainLowersTheDefaultSizeToWhatTheRemainingDisksAllow() {
    SequencerFixture sequencer = createSequencerWithDisks(4);
    assertThat(computeTotalBytes(sequencer)).isEqualTo(800);

    sequencer.applyAsLeader(new Command.Drain(3));

    assertThat(computeTotalBytes(sequencer)).isEqualTo(600);
  }

  /** The state of 0.1.0 has no disk sizes, and its size limit was not divided between streams. */
  @Test
  void noSizeLimitAppliesUntilANodeHasReportedItsSettings() {
    SequencerFixture sequencer = new SequencerFixture(SequencerFixture.createView(2, 1000));
    sequencer.applyAsLeader(new Command.SetRetention(Optional.empty(), Optional.of(1L)));
    for (int second = 0; second < 40; second++) {
      sequencer.advanceTo(sequencer.timeMillis + 1000);
    }
    assertThat(sequencer.getPublished(2)).hasSize(40);

    sequencer.applyAsLeader(new Command.SetDiskSize(0, 3000));

    assertThat(sequencer.getPublished(2)).hasSize(31);
  }

  /** The order decides which of the two the size limit of version 3 deletes first. */
  @Test
  void version3EntryPublishesDeadLettersBeforeViews() {
    SequencerFixture sequencer = new SequencerFixture(SequencerFixture.createView(2, 1000));
    SequencerState state = sequencer.state;
    long startMillis = sequencer.timeMillis;
    int tableId = SequencerFixture.TABLE_ID;
    var input =
        InputChunk.create(++lastChunkId, startMillis, List.of(new InputBatch(0, 100, 0, 0, 1)));
    state
        .getWindows()
        .slices
        .addInput(tableId, input, state.getCatalog(), true, StateListener.NONE);
    for (PendingInterval window : List.copyOf(state.getWindows().listIncompleteIntervals())) {
      for (int group = 0; group < window.getResultGroupCount(); group++) {
        var header =
            new ResultHeader(
                new IntervalId.Window(window.outputId(), startMillis),
                group,
                0,
                true,
                1,
                window.getRecordCount(group),
                0,
                0,
                0);
        var result = new Command.CommitResult(header, Optional.of(createChunk(10)));
        state.getWindows().committer.addResultChunk(result, state.getNodes(), startMillis + 1000);
      }
    }
    List<Integer> streamIds = new ArrayList<>();

    state.apply(
        new SequencerEntry(3, startMillis + 1000, List.of()),
        new StateListener() {
          @Override
          public void onPublished(int streamId, PublishedWindows windows) {
            streamIds.add(streamId);
          }
        });

    assertThat(streamIds).containsExactly(ResultIndex.DEAD_LETTERS, 2, ResultIndex.WINDOW_RECEIPTS);
  }

  private static SequencerFixture createSequencerWithDisks(int nodeCount) {
    SequencerFixture sequencer = new SequencerFixture();
    sequencer.applyAsLeader(
        new Command.SetRetention(
            Optional.empty(), Optional.of(ClusterSettings.RETENTION_BYTES_FROM_DISKS)));
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      if (nodeId > 0) {
        sequencer.changeNode();
      }
      sequencer.applyAsLeader(new Command.SetDiskSize(nodeId, 3000));
    }
    return sequencer;
  }

  private static long computeTotalBytes(SequencerFixture sequencer) {
    SequencerState state = sequencer.state;
    return state.getResults().computeTotalBytes(state.getSettings(), state.getMembership());
  }

  /** Publishes a window with one row at time 0, and returns the id of its chunk. */
  private long publish(int outputId, int byteCount) {
    if (outputId > 0 && index.findStream(outputId).isEmpty()) {
      index.createStream(outputId, 1);
    }
    OutputProgress output =
        outputs.computeIfAbsent(
            outputId,
            _ ->
                new OutputProgress(
                    OutputId.decode(outputId),
                    "output",
                    new OutputVersion(1, 1000, 1, Optional.empty(), List.of(), List.of()),
                    0));
    ChunkDescriptor chunk = createChunk(byteCount);
    chunks.add(chunk, 1);
    var header =
        new ResultHeader(
            SequencerFixture.getWindowId(outputId, output.getNextWindowStart()),
            0,
            0,
            true,
            1,
            1,
            0,
            0,
            0);
    var results = List.of(List.of(new Command.CommitResult(header, Optional.of(chunk))));
    index.publish(output, WindowSummary.create(output, 1, results), results, 0, (_, _) -> {});
    output.advance(1);
    return chunk.chunkId();
  }

  private Optional<Command.ArchiveResults> archive(int streamId) {
    ResultHistory history = getStream(streamId).getHistories().get(streamId);
    List<PublishedWindows> entries = history.listArchivableEntries(1);
    if (entries.isEmpty()) {
      return Optional.empty();
    }
    var command =
        new Command.ArchiveResults(
            streamId,
            streamId,
            history.getKey(entries.getFirst()),
            entries.size(),
            createChunk(1000),
            false);
    assertThat(index.archiveEntries(command)).isTrue();
    return Optional.of(command);
  }

  private ChunkDescriptor createChunk(int byteCount) {
    return new ChunkDescriptor(++lastChunkId, byteCount, 0, List.of(0), 1);
  }

  private void expireAt(long timeMillis) {
    index.expire(settings, Membership.EMPTY, timeMillis, timeMillis, Integer.MAX_VALUE);
  }

  private ResultIndex restoreIndex() {
    WireWriter writer = new WireWriter().setVersion(SequencerEntry.VERSION);
    index.writeTo(writer);
    return new WireReader(writer.toBuffer())
        .readWithVersion(
            SequencerEntry.VERSION,
            reader -> {
              ResultIndex restored = new ResultIndex(chunks);
              restored.restore(reader);
              return restored;
            });
  }

  private ResultStream getStream(int streamId) {
    return index.findStream(streamId).orElseThrow();
  }
}
