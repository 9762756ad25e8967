package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.Release;
import dev.spillway.engine.Combiner;
import dev.spillway.engine.PartialValidator;
import dev.spillway.engine.ResultChunk;
import dev.spillway.engine.ResultEncoder;
import dev.spillway.engine.RowChunk;
import dev.spillway.engine.RowProjector;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.json.KeyDecoder;
import dev.spillway.engine.json.RowText;
import dev.spillway.engine.mirror.ChangeBlock;
import dev.spillway.engine.mirror.MirrorFollower;
import dev.spillway.engine.mirror.MirrorPosition;
import dev.spillway.engine.mirror.MirrorResponse;
import dev.spillway.engine.mirror.MirrorStore;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.stage.Stage;
import dev.spillway.engine.stage.StageGraph;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** A keyed table in one process. Each call of {@link #apply} is a window, and adds a segment. */
final class LocalTable {
  private final TablePlan plan;
  private final List<List<ByteBuffer>> segments = new ArrayList<>();
  private final List<String> deadLetterReasons = new ArrayList<>();
  private long nextOffset;
  private int readCount;

  /** {@code declaration} follows CREATE TABLE and a name. */
  LocalTable(String declaration) {
    this(declaration, Release.CURRENT.maxLevel());
  }

  LocalTable(String declaration, int featureLevel) {
    Catalog catalog = Fixtures.PLANNER.apply(Catalog.EMPTY, "CREATE TABLE t " + declaration);
    plan = catalog.getTablePlan(catalog.tables().getFirst()).withFeatureLevel(featureLevel);
  }

  /** Single quotes stand for double quotes. */
  static SimpleRecord createRecord(@Nullable String key, @Nullable String value) {
    return new SimpleRecord(encodeText(key), encodeText(value));
  }

  private static byte @Nullable [] encodeText(@Nullable String text) {
    return text == null ? null : text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the number of calls of {@link #findStoredRow}. */
  int getReadCount() {
    return readCount;
  }

  LocalTable write(String... values) {
    return apply(
        Stream.of(values).map(value -> createRecord(null, value)).toArray(SimpleRecord[]::new));
  }

  LocalTable apply(SimpleRecord... records) {
    ByteBuffer batch = MemoryRecords.withRecords(Compression.NONE, records).buffer();
    BatchRange range =
        new BatchRange(batch, 0, nextOffset, 0, records.length, 0, records.length, null);
    nextOffset += records.length;
    ByteBuffer partial =
        new TaskExecutor(plan, getClass().getClassLoader()).execute(List.of(range));
    new PartialValidator(plan).validate(partial, records.length);
    Combiner combiner = new Combiner(plan);
    combiner.add(partial);
    segments.add(encodeChunks(mergeOutput(combiner, plan.table().id()).finishChanges(true)));
    ByteBuffer deadLetters =
        mergeOutput(combiner, -plan.table().id()).finish(0, 1).encodeAll().batches();
    for (var record : MemoryRecords.readableRecords(deadLetters).records()) {
      deadLetterReasons.add(StandardCharsets.UTF_8.decode(record.value()).toString());
    }
    return this;
  }

  private WindowMerger mergeOutput(Combiner combiner, int outputId) {
    WindowMerger merger = new WindowMerger(plan, outputId);
    merger.add(combiner.split(outputId, KeyGroups.SINGLE)[0]);
    return merger;
  }

  private static List<ByteBuffer> encodeChunks(ResultEncoder encoder) {
    List<ByteBuffer> chunks = new ArrayList<>();
    ResultChunk chunk;
    do {
      chunk = encoder.encodeChunk(4096);
      assertThat(chunk.rowCount() > 0 || (chunk.index() == 0 && chunk.isLast())).isTrue();
      if (chunk.rowCount() > 0) {
        chunks.add(chunk.batches());
      }
    } while (!chunk.isLast());
    return chunks;
  }

  /**
   * Merges the segments from {@code firstIndex} into one, whose size it returns. It spills to
   * {@code store}.
   */
  int compact(int firstIndex, Optional<BlockStore> store) {
    List<List<ByteBuffer>> inputs = segments.subList(firstIndex, segments.size());
    Stage stage =
        StageGraph.forTableCompaction(plan.views().getFirst(), firstIndex > 0).stages().getFirst();
    WindowMerger merger = new WindowMerger(plan, plan.table().id());
    for (List<ByteBuffer> segment : inputs.reversed()) {
      segment.forEach(chunk -> merger.add(chunk.duplicate()));
      store.ifPresent(merger::spillState);
    }
    store.ifPresent(merger::limitFanIn);
    inputs.clear();
    segments.add(encodeChunks(((Stage.Committing) stage).finish(merger, 0, 1, Partitioning.NONE)));
    return segments.getLast().stream().mapToInt(ByteBuffer::remaining).sum();
  }

  /** Returns the row of the JSON object {@code key} with single quotes, or null. */
  @Nullable String findRow(String key) {
    return findStoredRow(KeyDecoder.decodeKey(plan.table(), key.replace('\'', '"')))
        .map(row -> RowText.formatRow(plan.table().columns(), row).replace('"', '\''))
        .orElse(null);
  }

  Optional<String> findStoredRow(String storedKey) {
    readCount++;
    RowChunk.Key encoded = RowChunk.Key.encode(storedKey);
    return segments.reversed().stream()
        .flatMap(List::stream)
        .flatMap(chunk -> new RowChunk(chunk).findChange(encoded).stream())
        .findFirst()
        .filter(row -> !row.isEmpty());
  }

  /** Lets {@code store} have the current rows, in each version. */
  void loadMirror(Projection projection, MirrorStore store) {
    RowProjector projector = new RowProjector(projection);
    List<ChangeBlock> blocks =
        segments.stream()
            .flatMap(List::stream)
            .map(chunk -> projector.projectChunk(chunk, 0))
            .toList();
    var position = new MirrorPosition(0, Long.MAX_VALUE, MirrorPosition.NO_CHUNK);
    var update = new MirrorResponse.Update(projection.name(), false, blocks, position);
    try {
      new MirrorFollower(store).applyResponse(new MirrorResponse(1, 0, List.of(), List.of(update)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<String> getDeadLetters() {
    return deadLetterReasons;
  }
}
