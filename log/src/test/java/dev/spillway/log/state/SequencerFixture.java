package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.Format;
import dev.spillway.codec.Release;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.transport.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Drives one state, and checks after every entry that a copy restored from a snapshot agrees. */
public final class SequencerFixture {
  public static final int TABLE_ID = 1;
  public static final TableDefinition TABLE =
      new TableDefinition(TABLE_ID, "events", "", false, List.of(), List.of());

  /** Release 0.7.0, whose rules mixed clusters and the replay of old entries still need. */
  public static final Release LEVEL_1_RELEASE = new Release("0.7.0", 1, 1);

  public final SequencerState state = new SequencerState();
  final List<AppendResult> outcomes = new ArrayList<>();
  public long timeMillis = 1_000_000;
  public int entryVersion;
  private final long[] counters = new long[ProposalKind.COUNT];
  private int incarnation = 1;

  public SequencerFixture(ViewDefinition... views) {
    this(Release.CURRENT, views);
  }

  /** The cluster has the highest feature level of {@code release}. */
  public SequencerFixture(Release release, ViewDefinition... views) {
    entryVersion = Format.SEQUENCER_ENTRY.getVersion(release.maxLevel());
    Address address = new Address("localhost", 1);
    applyAsLeader(new Command.Initialize(1, new ClusterSettings(2, 2, 60_000, 1 << 20), List.of()));
    applyAsLeader(
        new Command.Register(
            0, 1, 0, new NodeAddresses(address, address, address), false, release));
    setViews(views);
  }

  public static ViewDefinition createKeyedView(int id, long windowMillis) {
    Expression always = Expression.Literal.TRUE;
    return new ViewDefinition(
        id,
        "keyed",
        "",
        TABLE_ID,
        windowMillis,
        Optional.empty(),
        always,
        List.of(always),
        List.of(),
        always,
        Optional.empty(),
        List.of());
  }

  public static ViewDefinition createView(int id, long windowMillis) {
    return createView(id, TABLE_ID, windowMillis);
  }

  public static ViewDefinition createView(int id, int tableId, long windowMillis) {
    return createView(id, "view" + id, tableId, windowMillis);
  }

  static ViewDefinition createView(int id, String name, int tableId, long windowMillis) {
    Expression always = Expression.Literal.TRUE;
    return new ViewDefinition(
        id,
        name,
        "",
        tableId,
        windowMillis,
        Optional.empty(),
        always,
        List.of(),
        List.<Aggregate>of(),
        always,
        Optional.empty(),
        List.of());
  }

  public void setViews(ViewDefinition... views) {
    applyAsLeader(
        new Command.UpdateCatalog(
            state.getCatalogVersion(), new Catalog(99, List.of(TABLE), List.of(views), List.of())));
  }

  public void applyAsLeader(Command command) {
    apply(List.of(Proposal.create(ProposalId.LEADER, command)));
  }

  public void advanceTo(long newTimeMillis) {
    timeMillis = newTimeMillis;
    apply(List.of());
  }

  /** Advances the time without a gap. */
  public void runFor(Duration duration) {
    long endMillis = timeMillis + duration.toMillis();
    while (timeMillis < endMillis) {
      advanceTo(Math.min(endMillis, timeMillis + 10_000));
    }
  }

  /** Registers another node, which proposes everything from now on. */
  public void changeNode() {
    Address address = new Address("localhost", 1);
    NodeAddresses addresses = new NodeAddresses(address, address, address);
    applyAsLeader(new Command.Register(incarnation, 1, 0, addresses));
    proposeAs(incarnation + 1);
  }

  void proposeAs(int newIncarnation) {
    incarnation = newIncarnation;
    Arrays.fill(counters, 0);
  }

  public long allocateId(ProposalKind kind) {
    return ProposalId.create(incarnation, kind, ++counters[kind.getIndex()]);
  }

  public AppendResult append(ProducerKey key, int recordCount, long digest) {
    return append(new BatchDescriptor(TABLE_ID, 0, key, recordCount, digest, 100));
  }

  public AppendResult append(BatchDescriptor batch) {
    return append(batch, state.getCatalogVersion());
  }

  AppendResult append(BatchDescriptor batch, long catalogVersion) {
    long id = allocateId(ProposalKind.INPUT);
    apply(
        List.of(
            Proposal.create(
                id,
                new Command.CommitInput(
                    new ChunkDescriptor(id, 100, 0, List.of(0), incarnation),
                    List.of(batch),
                    catalogVersion))));
    return outcomes.getLast();
  }

  /** Returns the id of the result's chunk. */
  public long commitResult(int outputId, long windowStart, int rowCount, long recordCount) {
    return commitResult(outputId, windowStart, rowCount, recordCount, 0);
  }

  long commitResult(int outputId, long windowStart, int rowCount, long recordCount, int replicaId) {
    return commitChunk(
        new ResultHeader(
            getWindowId(outputId, windowStart), 0, 0, true, rowCount, recordCount, 0, 0, 0),
        replicaId);
  }

  public static IntervalId.Window getWindowId(int encodedOutputId, long startMillis) {
    return new IntervalId.Window(OutputId.decode(encodedOutputId), startMillis);
  }

  public long commitChunk(ResultHeader header, int replicaId) {
    long id = allocateId(ProposalKind.RESULT);
    Optional<ChunkDescriptor> chunk =
        Optional.of(new ChunkDescriptor(id, 10, 0, List.of(replicaId), incarnation))
            .filter(_ -> header.rowCount() > 0);
    apply(List.of(Proposal.create(id, new Command.CommitResult(header, chunk))));
    return id;
  }

  /** Publishes the current window of a view with 1 s windows, and returns its result's chunk. */
  public long publishWindow(int viewId, int rowCount) {
    long startMillis = timeMillis;
    append(ProducerKey.ANONYMOUS, 1, 0);
    advanceTo(startMillis + 1000);
    return commitResult(viewId, startMillis, rowCount, 1);
  }

  public List<PublishedWindows> getPublished(int streamId) {
    return state.getResults().findStream(streamId).orElseThrow().getEntries();
  }

  public void apply(List<Proposal> proposals) {
    SequencerEntry entry =
        SequencerEntry.decode(new SequencerEntry(entryVersion, timeMillis, proposals).encode());
    SequencerState restored = SequencerState.decodeSnapshot(state.encodeSnapshot());
    restored.apply(entry, StateListener.NONE);
    state.apply(
        entry,
        new StateListener() {
          @Override
          public void onBatchesSequenced(
              long chunkId, List<BatchDescriptor> batches, List<AppendResult> results) {
            outcomes.addAll(results);
          }
        });
    assertThat(restored.encodeSnapshot()).isEqualTo(state.encodeSnapshot());
  }
}
