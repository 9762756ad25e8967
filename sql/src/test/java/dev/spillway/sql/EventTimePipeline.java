package dev.spillway.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.Combiner;
import dev.spillway.engine.PartialValidator;
import dev.spillway.engine.ResultChunk;
import dev.spillway.engine.ResultEncoder;
import dev.spillway.engine.StepBlocks;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.eventtime.StepSummary;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.stage.Stage;
import dev.spillway.engine.stage.StageGraph;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Runs records through the collector of a view by event time, and merges its steps. The seed picks
 * the slices, the key groups of each round, the chunks, and what is spilled and compacted.
 */
final class EventTimePipeline {
  private static final ClassLoader UDFS = EventTimePipeline.class.getClassLoader();

  private final ViewDefinition view;
  private final ViewDefinition collector;
  private final TablePlan plan;
  private final Random random;
  private final List<ByteBuffer> chunks = new ArrayList<>();
  private final Map<Long, EventTimes.StepCount> countsByStep = new TreeMap<>();
  private final List<String> deadLetters = new ArrayList<>();
  private long nextOffset;

  /** {@code catalog} must have one table and one view. */
  EventTimePipeline(Catalog catalog, long seed) {
    view = catalog.views().getFirst();
    collector = Collector.createFirst(view);
    WireWriter writer = new WireWriter();
    new TablePlan(catalog.tables().getFirst(), List.of(collector)).writeTo(writer);
    plan = TablePlan.readFrom(new WireReader(writer.toBuffer()));
    random = new Random(seed);
  }

  /** Adds the records of one slice, which arrive at {@link LocalPipeline#ARRIVAL_MILLIS}. */
  EventTimePipeline addSlice(List<String> records, long watermarkMillis) {
    SimpleRecord[] values =
        records.stream()
            .map(text -> new SimpleRecord(0, text.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    ByteBuffer batch = MemoryRecords.withRecords(Compression.NONE, values).buffer();
    TaskExecutor executor = new TaskExecutor(plan, UDFS);
    KeyGroups keyGroups = pickKeyGroups();
    Stage stage = StageGraph.forWindow(collector).stages().getFirst();
    List<WindowMerger> mergers =
        Stream.generate(stage::createTable).limit(keyGroups.count()).toList();
    for (int first = 0; first < values.length; ) {
      int count = 1 + random.nextInt(values.length - first);
      ByteBuffer partial =
          executor.execute(
              List.of(
                  new BatchRange(
                      batch,
                      0,
                      nextOffset,
                      LocalPipeline.ARRIVAL_MILLIS,
                      values.length,
                      first,
                      count,
                      null,
                      watermarkMillis)));
      new PartialValidator(plan).validate(partial, count);
      Combiner combiner = new Combiner(plan);
      combiner.add(partial);
      ByteBuffer[] contributions = combiner.split(collector.id(), keyGroups);
      for (int group = 0; group < contributions.length; group++) {
        mergers.get(group).add(contributions[group]);
      }
      WindowMerger rejected = new WindowMerger(plan, -collector.id());
      rejected.add(combiner.split(-collector.id(), KeyGroups.SINGLE)[0]);
      deadLetters.addAll(decodeRows(rejected.finish(0, 1)));
      first += count;
    }
    nextOffset += values.length;
    mergers.forEach(merger -> commitChunks(stage, merger));
    if (random.nextInt(3) == 0) {
      compactChunks();
    }
    return this;
  }

  Map<Long, EventTimes.StepCount> getCountsByStep() {
    return countsByStep;
  }

  List<String> getDeadLetters() {
    return deadLetters;
  }

  /** Returns the rows of the tumbling window that starts at {@code startMillis}. */
  List<String> finishWindow(long startMillis) {
    KeyGroups keyGroups = pickKeyGroups();
    WindowMerger total = new WindowMerger(view.id(), Optional.of(view));
    for (ByteBuffer chunk : chunks) {
      for (ByteBuffer rows : StepBlocks.readStep(chunk, startMillis, view.id())) {
        IntStream.range(0, keyGroups.count())
            .forEach(group -> total.add(StepBlocks.selectKeyGroup(view, rows, keyGroups, group)));
      }
    }
    return decodeRows(total.finish(startMillis, view.window().getStepEnd(startMillis)));
  }

  private KeyGroups pickKeyGroups() {
    return view.groupKeys().isEmpty()
        ? KeyGroups.SINGLE
        : KeyGroups.onePerPartition(1 + random.nextInt(3));
  }

  private void compactChunks() {
    Stage stage = StageGraph.forCollectorCompaction(collector, 0).stages().getFirst();
    WindowMerger merger = stage.createTable();
    chunks.forEach(chunk -> stage.addRows(merger, chunk));
    chunks.clear();
    commitChunks(stage, merger);
  }

  private void commitChunks(Stage stage, WindowMerger merger) {
    if (random.nextBoolean()) {
      merger.spillState(new BlockStore(300, block -> block::duplicate));
    }
    ResultEncoder encoder = ((Stage.Committing) stage).finish(merger, 0, 1, Partitioning.NONE);
    int chunkBytes = random.nextBoolean() ? 100 : 1 << 20;
    long previousStepMillis = 0;
    for (boolean isLast = false; !isLast; ) {
      ResultChunk chunk = encoder.encodeChunk(chunkBytes);
      StepSummary summary = chunk.steps().orElseThrow();
      summary
          .eventTimes()
          .steps()
          .forEach(step -> countsByStep.merge(step.startMillis(), step, EventTimes.StepCount::add));
      if (chunk.batches().hasRemaining()) {
        assertThat(summary.firstStepMillis())
            .isBetween(previousStepMillis, summary.lastStepMillis());
        previousStepMillis = summary.lastStepMillis();
        chunks.add(chunk.batches());
      }
      isLast = chunk.isLast();
    }
  }

  private static List<String> decodeRows(ResultEncoder encoder) {
    List<String> rows = new ArrayList<>();
    MemoryRecords.readableRecords(encoder.encodeAll().batches().slice())
        .records()
        .forEach(row -> rows.add(UTF_8.decode(row.value()).toString()));
    return rows;
  }
}
