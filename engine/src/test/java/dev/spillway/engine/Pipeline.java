package dev.spillway.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.TablePlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** Runs one window through executors, combiners and mergers, with a seeded split of the work. */
final class Pipeline {
  private static final Comparator<String> DEAD_LETTER_ORDER =
      Comparator.comparing(Pipeline::parsePosition, Arrays::compare);
  static final long WINDOW_START = 1_800_000_000_000L;
  static final ClassLoader UDFS = Pipeline.class.getClassLoader();

  private final TablePlan plan;
  private final List<Combiner> combiners;
  private int chunkBytes = Integer.MAX_VALUE;
  private List<Executor> helperThreads = List.of();

  /** The seed 0 runs everything as one task. */
  Pipeline(TablePlan plan, List<BatchRange> batches, long seed) {
    this.plan = plan;
    SplittableRandom random = new SplittableRandom(seed);
    combiners = Stream.generate(() -> new Combiner(plan)).limit(3).toList();
    List<BatchRange> ranges = seed == 0 ? batches : splitRanges(batches, random);
    TaskExecutor executor = new TaskExecutor(plan, UDFS);
    int start = 0;
    while (start < ranges.size()) {
      int end = seed == 0 ? ranges.size() : Math.min(ranges.size(), start + 1 + random.nextInt(4));
      List<BatchRange> task = ranges.subList(start, end);
      ByteBuffer partial = executor.execute(task);
      new PartialValidator(plan)
          .validate(partial, task.stream().mapToLong(BatchRange::recordCount).sum());
      combiners.get(random.nextInt(3)).add(partial);
      start = end;
    }
  }

  Pipeline(TablePlan plan, String... events) {
    this(plan, List.of(createRange(0, 0, Arrays.asList(events))), 0);
  }

  Pipeline setChunkBytes(int byteCount) {
    chunkBytes = byteCount;
    return this;
  }

  Pipeline setHelperThreads(List<Executor> threads) {
    helperThreads = threads;
    return this;
  }

  /** Single quotes in {@code events} stand for double quotes. */
  static BatchRange createRange(int partition, long baseOffset, List<String> events) {
    SimpleRecord[] records =
        events.stream()
            .map(
                event ->
                    new SimpleRecord(
                        event == null ? null : event.replace('\'', '"').getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    ByteBuffer batch = MemoryRecords.withRecords(Compression.zstd().build(), records).buffer();
    return new BatchRange(
        batch, partition, baseOffset, WINDOW_START + 5, records.length, 0, records.length, null);
  }

  private static List<BatchRange> splitRanges(List<BatchRange> batches, SplittableRandom random) {
    List<BatchRange> ranges = new ArrayList<>();
    for (BatchRange whole : batches) {
      int first = 0;
      while (first < whole.declaredCount()) {
        int count = 1 + random.nextInt(whole.declaredCount() - first);
        ranges.add(
            new BatchRange(
                whole.batch(),
                whole.partition(),
                whole.baseOffset(),
                whole.arrivalMillis(),
                whole.declaredCount(),
                first,
                count,
                whole.poisonReasons()));
        first += count;
      }
    }
    Collections.shuffle(ranges, random);
    return ranges;
  }

  /** Returns the chunks of all result groups. The table's dead letters include its views'. */
  List<ResultChunk> finishOutput(int outputId, int keyGroupCount) {
    List<WindowMerger> mergers =
        Stream.generate(() -> new WindowMerger(plan, outputId)).limit(keyGroupCount).toList();
    for (Combiner combiner : combiners) {
      if (outputId == Plans.DEAD_LETTERS) {
        combiner.moveDeadLettersToTable();
      }
      ByteBuffer[] contributions =
          combiner.split(outputId, KeyGroups.onePerPartition(keyGroupCount));
      for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
        mergers.get(keyGroup).add(contributions[keyGroup]);
      }
    }
    Distribution distribution =
        outputId > 0 ? plan.views().get(outputId - 1).getDistribution() : Distribution.SINGLE;
    if (distribution.isRanked()) {
      List<WindowMerger> rankers =
          Stream.generate(() -> new WindowMerger(plan, outputId))
              .limit(distribution.getResultGroupCount(keyGroupCount))
              .toList();
      for (WindowMerger merger : mergers) {
        var candidates =
            merger
                .selectCandidates(
                    WINDOW_START, WINDOW_START + 1000, KeyGroups.onePerPartition(rankers.size()))
                .iterator();
        rankers.forEach(ranker -> ranker.addCandidates(candidates.next()));
      }
      mergers = rankers;
    }
    List<ResultChunk> chunks = new ArrayList<>();
    for (WindowMerger merger : mergers) {
      merger.setHelperThreads(helperThreads);
      ResultEncoder encoder = merger.finish(WINDOW_START, WINDOW_START + 1000);
      do {
        chunks.add(encoder.encodeChunk(chunkBytes));
      } while (!chunks.getLast().isLast());
    }
    return chunks;
  }

  private static String parseView(String deadLetter) {
    return Pattern.compile("'view':([^,]+)")
        .matcher(deadLetter)
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  private static long[] parsePosition(String deadLetter) {
    Matcher matcher = Pattern.compile("'partition':(\\d+),'offset':(\\d+)").matcher(deadLetter);
    assertThat(matcher.find()).isTrue();
    return new long[] {Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))};
  }

  List<String> getRows(int outputId) {
    return getRows(outputId, 1);
  }

  /** Returns the rows of all result groups, with single quotes for double quotes. */
  List<String> getRows(int outputId, int keyGroupCount) {
    List<String> rows = new ArrayList<>();
    for (ResultChunk result : finishOutput(outputId, keyGroupCount)) {
      int expectedSize = rows.size() + result.rowCount();
      for (var record : MemoryRecords.readableRecords(result.batches()).records()) {
        assertThat(record.timestamp()).isEqualTo(WINDOW_START + 999);
        rows.add(Utils.utf8(record.value()).replace('"', '\''));
      }
      assertThat(rows).hasSize(expectedSize);
    }
    if (outputId == Plans.DEAD_LETTERS) {
      // Only each view's own rows have a specified order.
      assertThat(rows.stream().collect(Collectors.groupingBy(Pipeline::parseView)).values())
          .allSatisfy(viewRows -> assertThat(viewRows).isSortedAccordingTo(DEAD_LETTER_ORDER));
      rows.sort(DEAD_LETTER_ORDER);
    }
    return rows;
  }
}
