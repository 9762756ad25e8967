package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.Combiner;
import dev.spillway.engine.JoinedRows;
import dev.spillway.engine.PartialValidator;
import dev.spillway.engine.Partials;
import dev.spillway.engine.ResultChunk;
import dev.spillway.engine.ResultEncoder;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.mirror.HeapMirrors;
import dev.spillway.engine.mirror.MirrorSource;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.stage.StageGraph;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Runs one window through the engine as a cluster would. The seed picks the batches, their split
 * into tasks, the node of each task, the key group count and the order of merging.
 */
final class LocalPipeline {
  /** 2027-01-08T23:59:59Z. */
  static final long WINDOW_START = 1_799_452_799_000L;

  static final long ARRIVAL_MILLIS = WINDOW_START + 50;

  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  private static final BlockStore STORE = new BlockStore(20, block -> block::duplicate);
  private static final ClassLoader UDFS = LocalPipeline.class.getClassLoader();

  /** The rows of all result groups, as JSON text. */
  record Result(List<String> rows, long deadLetterCount) {
    List<JsonNode> parseRows() throws IOException {
      List<JsonNode> nodes = new ArrayList<>();
      for (String row : rows) {
        nodes.add(JSON.readTree(row));
      }
      return nodes;
    }
  }

  private final TablePlan plan;
  private final Random random;
  private boolean spillsMerges;
  private final List<Combiner> nodes = new ArrayList<>();
  private final Map<String, LocalTable> tablesByName;

  /** An element of {@code values} is null for a record without a value. */
  LocalPipeline(TablePlan sourcePlan, List<byte[]> values, long seed) {
    this(sourcePlan, values, Map.of(), seed);
  }

  /** {@code tablesByName} has the keyed tables that the views join. */
  LocalPipeline(
      TablePlan sourcePlan, List<byte[]> values, Map<String, LocalTable> tablesByName, long seed) {
    this.tablesByName = tablesByName;
    WireWriter writer = new WireWriter();
    sourcePlan.writeTo(writer);
    plan = TablePlan.readFrom(new WireReader(writer.toBuffer()));
    random = new Random(seed);
    List<TaskExecutor> executors =
        List.of(new TaskExecutor(plan, UDFS), new TaskExecutor(plan, UDFS));
    for (int count = 1 + random.nextInt(4); count > 0; count--) {
      nodes.add(new Combiner(plan));
    }
    MirrorSource mirrors = loadMirrors();
    List<BatchRange> ranges = createRanges(values);
    Collections.shuffle(ranges, random);
    for (int start = 0; start < ranges.size(); ) {
      int end = Math.min(ranges.size(), start + 1 + random.nextInt(4));
      TaskExecutor executor = executors.get(random.nextInt(executors.size()));
      assertThat(executor.tryOpenJoinedTables(mirrors, ranges.subList(start, end))).isTrue();
      ByteBuffer partial = executor.execute(ranges.subList(start, end));
      new PartialValidator(plan).validate(partial, Partials.readRecordCount(partial));
      nodes.get(random.nextInt(nodes.size())).add(partial);
      start = end;
    }
    assertThat(nodes.stream().mapToLong(Combiner::getRecordCount).sum()).isEqualTo(values.size());
  }

  static List<byte[]> encode(List<String> records) {
    return records.stream().map(text -> text.getBytes(StandardCharsets.UTF_8)).toList();
  }

  /** Returns the result of one query over {@code records}. */
  static Result runQuery(String query, List<String> records, long seed) {
    return new LocalPipeline(Fixtures.planViews(query), encode(records), seed).finishView(0);
  }

  private MirrorSource loadMirrors() {
    HeapMirrors mirrors = new HeapMirrors();
    for (ViewDefinition view : plan.views()) {
      for (Lookup lookup : Lookup.collect(view.listRecordExpressions())) {
        LocalTable table = Objects.requireNonNull(tablesByName.get(lookup.tableName()));
        Projection.collect(view).stream()
            .filter(projection -> projection.tableId() == lookup.tableId())
            .forEach(projection -> table.loadMirror(projection, mirrors));
      }
    }
    return mirrors;
  }

  /**
   * Returns the result of {@code view}, after computing its inner views from {@code
   * recordsByTableId}.
   */
  static Result runView(
      Catalog catalog,
      ViewDefinition view,
      Map<Integer, List<String>> recordsByTableId,
      Random random) {
    return runView(catalog, view, recordsByTableId, Map.of(), random);
  }

  /** The result counts the dead letters of the inner views too. */
  static Result runView(
      Catalog catalog,
      ViewDefinition view,
      Map<Integer, List<String>> recordsByTableId,
      Map<String, LocalTable> tablesByName,
      Random random) {
    List<String> records = new ArrayList<>();
    long deadLetterCount = 0;
    for (ViewDefinition input : view.listInputs()) {
      Result inner = runView(catalog, input, recordsByTableId, tablesByName, random);
      records.addAll(inner.rows());
      deadLetterCount += inner.deadLetterCount();
    }
    TablePlan plan =
        view.isDerived()
            ? view.createInputPlan()
            : new TablePlan(catalog.findTable(view.tableId()).orElseThrow(), List.of(view));
    if (!view.isDerived()) {
      records.addAll(Objects.requireNonNull(recordsByTableId.get(view.tableId())));
    }
    LocalPipeline pipeline =
        new LocalPipeline(plan, encode(records), tablesByName, random.nextLong());
    pipeline.spillsMerges = random.nextBoolean();
    Result result = pipeline.finishView(0);
    return new Result(result.rows(), deadLetterCount + result.deadLetterCount());
  }

  /** Loads the joined rows of the stage at {@code stageIndex} into each of {@code mergers}. */
  private List<WindowMerger> joinRows(
      ViewDefinition view, int stageIndex, List<WindowMerger> mergers) {
    for (WindowMerger merger : mergers) {
      for (Lookup lookup : StageGraph.forWindow(view).stages().get(stageIndex).listLookups()) {
        LocalTable table = Objects.requireNonNull(tablesByName.get(lookup.tableName()));
        JoinedRows rows = merger.getJoinedRows();
        var batches =
            merger.readLookupKeys(lookup, WINDOW_START, WINDOW_START + view.windowMillis());
        while (batches.hasNext()) {
          for (String key : batches.next()) {
            table.findStoredRow(key).ifPresent(row -> rows.addRow(lookup.tableId(), key, row));
            if (rows.getMemoryBytes() > 0 && random.nextInt(4) == 0) {
              rows.spillRows(new BlockStore(200, block -> block::duplicate));
            }
          }
        }
      }
    }
    return mergers;
  }

  Result finishView(int viewIndex) {
    ViewDefinition view = plan.views().get(viewIndex);
    long windowEnd = WINDOW_START + view.windowMillis();
    int keyGroupCount = view.getDistribution() == Distribution.SINGLE ? 1 : 1 + random.nextInt(8);
    List<WindowMerger> mergers = joinRows(view, 0, merge(view.id(), keyGroupCount));
    if (!view.getDistribution().isRanked()) {
      return finish(mergers, windowEnd);
    }
    int resultGroupCount = view.getDistribution().getResultGroupCount(keyGroupCount);
    KeyGroups resultGroups = KeyGroups.onePerPartition(resultGroupCount);
    List<WindowMerger> rankers =
        Stream.generate(() -> new WindowMerger(plan, view.id())).limit(resultGroupCount).toList();
    for (WindowMerger merger : mergers) {
      merger.drainCandidates(
          WINDOW_START,
          windowEnd,
          resultGroups,
          (rows, group) -> rankers.get(group).addCandidates(rows));
      List<ByteBuffer> candidates = merger.selectCandidates(WINDOW_START, windowEnd, resultGroups);
      for (int group = 0; group < resultGroupCount; group++) {
        rankers.get(group).addCandidates(candidates.get(group));
      }
    }
    return finish(joinRows(view, 1, rankers), windowEnd);
  }

  /**
   * Returns the rows of a view by partition, from mergers that each hold one of {@code
   * keyGroupCount}.
   */
  Map<Integer, Set<String>> finishPartitions(
      int viewIndex, int keyGroupCount, Partitioning partitioning) {
    Map<Integer, Set<String>> rowsByPartition = new HashMap<>();
    List<WindowMerger> mergers = merge(plan.views().get(viewIndex).id(), keyGroupCount);
    for (WindowMerger merger : mergers) {
      ResultEncoder encoder = merger.finish(WINDOW_START, WINDOW_START + 1000, partitioning);
      ResultChunk chunk;
      do {
        chunk = encoder.encodeChunk(1);
        assertThat(chunk.rowCount()).isPositive();
        int partition =
            partitioning.equals(Partitioning.NONE) ? mergers.indexOf(merger) : chunk.partition();
        Set<String> rows = rowsByPartition.computeIfAbsent(partition, _ -> new HashSet<>());
        MemoryRecords.readableRecords(chunk.batches().slice())
            .records()
            .forEach(
                row ->
                    assertThat(rows.add(StandardCharsets.UTF_8.decode(row.value()).toString()))
                        .isTrue());
      } while (!chunk.isLast());
    }
    return rowsByPartition;
  }

  Result finishDeadLetters() {
    nodes.forEach(Combiner::moveDeadLettersToTable);
    return finish(merge(-plan.table().id(), 1), WINDOW_START + 1000);
  }

  private List<BatchRange> createRanges(List<byte[]> values) {
    List<BatchRange> ranges = new ArrayList<>();
    int maxBatchSize = 1 + random.nextInt(Math.max(1, values.size()));
    for (int offset = 0; offset < values.size(); ) {
      int count = Math.min(values.size() - offset, 1 + random.nextInt(maxBatchSize));
      SimpleRecord[] records =
          values.subList(offset, offset + count).stream()
              .map(value -> new SimpleRecord(0, value))
              .toArray(SimpleRecord[]::new);
      Compression codec = random.nextBoolean() ? Compression.NONE : Compression.zstd().build();
      ByteBuffer batch = MemoryRecords.withRecords(codec, records).buffer();
      for (int first = 0; first < count; ) {
        int length = random.nextBoolean() ? count - first : 1 + random.nextInt(count - first);
        ranges.add(new BatchRange(batch, 0, offset, ARRIVAL_MILLIS, count, first, length, null));
        first += length;
      }
      offset += count;
    }
    return ranges;
  }

  private List<WindowMerger> merge(int outputId, int keyGroupCount) {
    List<WindowMerger> mergers =
        Stream.generate(() -> new WindowMerger(plan, outputId)).limit(keyGroupCount).toList();
    Collections.shuffle(nodes, random);
    for (Combiner node : nodes) {
      ByteBuffer[] contributions = node.split(outputId, KeyGroups.onePerPartition(keyGroupCount));
      for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
        mergers.get(keyGroup).add(contributions[keyGroup]);
        if (spillsMerges) {
          mergers.get(keyGroup).spillState(STORE);
        }
      }
    }
    return mergers;
  }

  private Result finish(List<WindowMerger> mergers, long windowEnd) {
    List<String> rows = new ArrayList<>();
    long deadLetterCount = 0;
    for (WindowMerger merger : mergers) {
      merger.rankRuns(WINDOW_START, windowEnd, STORE);
      ResultChunk result = merger.finish(WINDOW_START, windowEnd).encodeAll();
      int expectedRowCount = rows.size() + result.rowCount();
      MemoryRecords.readableRecords(result.batches().slice())
          .records()
          .forEach(row -> rows.add(StandardCharsets.UTF_8.decode(row.value()).toString()));
      assertThat(rows).hasSize(expectedRowCount);
      assertThat(result.recordCount())
          .isEqualTo(nodes.stream().mapToLong(Combiner::getRecordCount).sum());
      deadLetterCount = result.deadLetterCount();
    }
    return new Result(rows, deadLetterCount);
  }
}
