package dev.spillway.benchmarks;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.StateListener;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.transport.Address;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Batches per second through the sequencer on one core: encoding the descriptors and the entry,
 * decoding them, deduplication, offsets and window assignment. Raft's disk and network are left
 * out.
 */
@State(Scope.Thread)
@Fork(1)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
public class SequencerBenchmark {
  private static final int NODE_COUNT = 8;
  private static final int BATCHES_PER_CHUNK = 32;
  private static final int RECORDS_PER_BATCH = 240;
  private static final int TABLE_ID = 1;
  private static final ClusterSettings SETTINGS = ClusterSettings.forNodeCount(NODE_COUNT);

  @Param({"250", "8000"})
  public int producerCount;

  private final SplittableRandom random = new SplittableRandom(1);
  private SequencerState state = new SequencerState();
  private int[] nextSequences = new int[0];
  private long chunkCounter;
  private long batchCount;

  @Setup(Level.Iteration)
  public void createCluster() {
    String table =
        "CREATE TABLE events (id BIGINT, arrival AS PROCTIME()) WITH ('format' = 'json')";
    Address address = new Address("localhost", 1);
    List<Command> commands =
        new ArrayList<>(List.of(new Command.Initialize(1, SETTINGS, List.of())));
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      commands.add(
          new Command.Register(nodeId, nodeId, 0, new NodeAddresses(address, address, address)));
    }
    commands.add(
        new Command.UpdateCatalog(
            0, new SqlPlanner(getClass().getClassLoader()).apply(Catalog.EMPTY, table)));
    state = new SequencerState();
    nextSequences = new int[producerCount * SETTINGS.partitionCount()];
    chunkCounter = 0;
    batchCount = 0;
    apply(commands.stream().map(command -> Proposal.create(ProposalId.LEADER, command)).toList());
  }

  @Benchmark
  @OperationsPerInvocation(NODE_COUNT * BATCHES_PER_CHUNK)
  public void sequenceEntry() {
    chunkCounter++;
    List<Proposal> proposals = new ArrayList<>();
    for (int incarnation = 1; incarnation <= NODE_COUNT; incarnation++) {
      long chunkId = ProposalId.create(incarnation, ProposalKind.INPUT, chunkCounter);
      List<BatchDescriptor> batches =
          Stream.generate(this::createBatch).limit(BATCHES_PER_CHUNK).toList();
      proposals.add(
          Proposal.create(
              chunkId,
              new Command.CommitInput(
                  new ChunkDescriptor(chunkId, 1, 0, List.of(0, 1, 2), NODE_COUNT),
                  batches,
                  Long.MAX_VALUE)));
    }
    apply(proposals);
    if (state.getEventCount() != batchCount * RECORDS_PER_BATCH) {
      throw new IllegalStateException(
          "the sequencer did not commit all " + batchCount + " batches");
    }
  }

  private BatchDescriptor createBatch() {
    int index = random.nextInt(nextSequences.length);
    ProducerKey key =
        ProducerKey.forKafka(index / SETTINGS.partitionCount(), 0, nextSequences[index]);
    nextSequences[index] += RECORDS_PER_BATCH;
    batchCount++;
    return new BatchDescriptor(
        TABLE_ID,
        index % SETTINGS.partitionCount(),
        key,
        RECORDS_PER_BATCH,
        random.nextLong(),
        15_000);
  }

  private void apply(List<Proposal> proposals) {
    ByteBuffer entry = new SequencerEntry(1_000_000 + 5 * chunkCounter, proposals).encode();
    state.apply(SequencerEntry.decode(entry), StateListener.NONE);
  }
}
