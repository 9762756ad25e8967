package dev.spillway.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Combiner;
import dev.spillway.engine.ResultChunk;
import dev.spillway.engine.ResultEncoder;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.running.RunningState;
import dev.spillway.engine.spill.BlockStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Runs records through the running state of one view, as a cluster would. The seed picks the time
 * of each record, the key groups, and when input is discarded and state is spilled or rebuilt.
 */
final class LongWindowPipeline {
  private static final long PANE_MILLIS = 1000;

  /** A window, whose input is the records from index {@code firstRecord} to {@code endRecord}. */
  record WindowRows(
      long startMillis, long endMillis, int firstRecord, int endRecord, List<String> rows) {}

  private record Pane(long startMillis, int firstRecord, int endRecord) {}

  private final TablePlan plan;
  private final ViewDefinition view;
  private final TaskExecutor executor;
  private final List<String> records;
  private final Random random;
  private final long viewStart;
  private final double spillGrowthFactor;
  private final Map<RunningState, Long> bytesAfterSpill = new HashMap<>();
  private final List<Pane> panes = new ArrayList<>();
  private final Set<BlockStore.ReleasableReader> storedBlocks = new HashSet<>();
  private final BlockStore store = new BlockStore(1024, this::storeBlock);
  private KeyGroups keyGroups = KeyGroups.SINGLE;
  private List<RunningState> states = List.of();

  LongWindowPipeline(String query, List<String> records, long seed) {
    Catalog catalog =
        Fixtures.applyScript(Fixtures.CATALOG, "CREATE MATERIALIZED VIEW v AS " + query);
    plan = catalog.getTablePlan(catalog.tables().getFirst());
    view = plan.views().getFirst();
    executor = new TaskExecutor(plan, getClass().getClassLoader());
    this.records = records;
    random = new Random(seed);
    viewStart = view.window().getStepStart(LocalPipeline.WINDOW_START + 1000L * random.nextInt(9));
    spillGrowthFactor = List.of(1.1, 2.2, 2.2, Double.POSITIVE_INFINITY).get(random.nextInt(4));
    int paneCount = 5 + random.nextInt(40);
    int firstRecord = 0;
    long startMillis = viewStart;
    while (firstRecord < records.size()) {
      int maxCount = (random.nextInt(10) == 0 ? 10 : 2) * records.size() / paneCount;
      int endRecord = Math.min(records.size(), firstRecord + 1 + random.nextInt(maxCount + 1));
      panes.add(new Pane(startMillis, firstRecord, endRecord));
      firstRecord = endRecord;
      startMillis += PANE_MILLIS * (random.nextInt(8) == 0 ? 2 + random.nextInt(12) : 1);
    }
  }

  /** Returns a random table function, whose bounds are whole seconds. */
  static String generateWindows(Random random) {
    int stepSeconds = random.nextBoolean() ? 1 : 1 + random.nextInt(4);
    String step = "INTERVAL '%d' SECOND, ".formatted(stepSeconds);
    String kind = List.of("HOP", "HOP", "HOP", "CUMULATE", "TUMBLE").get(random.nextInt(5));
    return "TABLE(%s(TABLE events, DESCRIPTOR(arrival), %sINTERVAL '%d' SECOND, INTERVAL '%d' SECOND))"
        .formatted(
            kind,
            kind.equals("TUMBLE") ? "" : step,
            stepSeconds * (1 + random.nextInt(9)),
            random.nextInt(-9, 10));
  }

  /** Returns the windows from the view's start until after the last record has left them. */
  List<WindowRows> finishWindows() {
    Window window = view.window();
    List<WindowRows> windows = new ArrayList<>();
    rebuildStates(viewStart);
    long lastEnd = panes.getLast().startMillis + window.sizeMillis() + window.stepMillis();
    for (long end = viewStart + PANE_MILLIS; end <= lastEnd; end += PANE_MILLIS) {
      List<Pane> current = listPanes(end - PANE_MILLIS, end);
      if (window.isStepBoundary(end)) {
        if (random.nextInt(4) == 0) {
          finishStep(List.of(panes.get(random.nextInt(panes.size()))), end);
        }
        long start = states.getFirst().getWindowStart(end);
        List<Pane> input = listPanes(start, end);
        windows.add(
            new WindowRows(
                start,
                end,
                input.isEmpty() ? 0 : input.getFirst().firstRecord,
                input.isEmpty() ? 0 : input.getLast().endRecord,
                finishStep(current, end)));
      }
      current.forEach(this::addPane);
      for (RunningState state : states) {
        changeMemory(state);
        state.advanceTo(end);
      }
      if (random.nextInt(40) == 0) {
        rebuildStates(end);
      }
    }
    if (window.isUnbounded()) {
      states.forEach(RunningState::close);
    }
    assertThat(states).allMatch(state -> state.getGroupCount() == 0);
    assertThat(storedBlocks).isEmpty();
    return windows;
  }

  /**
   * Returns a state that has loaded all records as one old segment, and has spilled half of them.
   */
  RunningState loadAndSpillSegment() {
    RunningState state = new RunningState(view, KeyGroups.SINGLE, 0, viewStart);
    states = List.of(state);
    state.skipWindowsBefore(panes.getLast().startMillis + 2 * PANE_MILLIS);
    panes.forEach(this::addPane);
    state.spillState(store, state.getMemoryBytes() / 2);
    return state;
  }

  /** Returns the rows of {@code window} from one aggregation of its records, without any state. */
  List<String> aggregateDirectly(WindowRows window) {
    List<Pane> input = listPanes(window.startMillis, window.endMillis);
    return finishMergers(view, mergePanes(input), window.startMillis, window.endMillis);
  }

  /** A state that is spilled before it has doubled cannot free much by moving cold groups. */
  private void changeMemory(RunningState state) {
    long memoryBytes = state.getMemoryBytes();
    if (memoryBytes > spillGrowthFactor * bytesAfterSpill.getOrDefault(state, 2000L)) {
      state.spillState(store, memoryBytes / 4);
      bytesAfterSpill.put(state, state.getMemoryBytes());
    } else if (random.nextInt(20) == 0) {
      state.loadSpilledState(random.nextInt(50_000));
    }
  }

  /** Replays the panes before {@code endMillis} into new states, with other key groups. */
  private void rebuildStates(long endMillis) {
    states.forEach(RunningState::close);
    int partitionCount = 1 + random.nextInt(2);
    keyGroups =
        view.groupKeys().isEmpty()
            ? KeyGroups.SINGLE
            : new KeyGroups(partitionCount, partitionCount + random.nextInt(3));
    states =
        IntStream.range(0, keyGroups.count())
            .mapToObj(keyGroup -> new RunningState(view, keyGroups, keyGroup, viewStart))
            .toList();
    states.forEach(state -> state.skipWindowsBefore(view.window().getStepEnd(endMillis)));
    for (Pane pane : listPanes(viewStart, endMillis)) {
      states.forEach(state -> state.replayTo(pane.startMillis));
      addPane(pane);
      states.forEach(this::changeMemory);
    }
    states.forEach(state -> state.replayTo(endMillis));
  }

  /** Each state gets the chunks of all key groups. */
  private void addPane(Pane pane) {
    int chunkBytes = random.nextBoolean() ? 1 << 20 : 2000;
    for (WindowMerger merger : mergePanes(List.of(pane))) {
      ResultEncoder encoder = merger.finishPane();
      for (boolean isLast = false; !isLast; ) {
        ResultChunk chunk = encoder.encodeChunk(chunkBytes);
        if (chunk.batches().hasRemaining()) {
          states.forEach(state -> state.addRows(chunk.batches()));
        }
        isLast = chunk.isLast();
      }
    }
  }

  private List<String> finishStep(List<Pane> uncommitted, long endMillis) {
    ViewDefinition finishedView = view.withFinishedAggregates();
    List<WindowMerger> inputs = mergePanes(uncommitted);
    List<WindowMerger> results = createMergers(finishedView, states.size());
    for (int index = 0; index < states.size(); index++) {
      states.get(index).finishStep(inputs.get(index), endMillis, results.get(index)::add);
      assertThat(results.get(index).getRecordCount()).isEqualTo(inputs.get(index).getRecordCount());
    }
    return finishMergers(
        finishedView, results, states.getFirst().getWindowStart(endMillis), endMillis);
  }

  private List<Pane> listPanes(long startMillis, long endMillis) {
    return panes.stream()
        .filter(pane -> pane.startMillis >= startMillis && pane.startMillis < endMillis)
        .toList();
  }

  private List<WindowMerger> mergePanes(List<Pane> input) {
    List<WindowMerger> mergers = createMergers(view, keyGroups.count());
    if (!input.isEmpty()) {
      Combiner combiner = new Combiner(plan);
      combiner.add(executor.execute(input.stream().map(this::createRange).toList()));
      ByteBuffer[] contributions = combiner.split(view.id(), keyGroups);
      for (int keyGroup = 0; keyGroup < contributions.length; keyGroup++) {
        mergers.get(keyGroup).add(contributions[keyGroup]);
      }
    }
    return mergers;
  }

  private BatchRange createRange(Pane pane) {
    SimpleRecord[] values =
        records.subList(pane.firstRecord, pane.endRecord).stream()
            .map(text -> new SimpleRecord(0, text.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    ByteBuffer batch = MemoryRecords.withRecords(Compression.NONE, values).buffer();
    return new BatchRange(
        batch, 0, pane.firstRecord, pane.startMillis, values.length, 0, values.length, null);
  }

  /** Returns the sorted rows. One merger takes all groups, so that one row reports omissions. */
  private static List<String> finishMergers(
      ViewDefinition view, List<WindowMerger> mergers, long startMillis, long endMillis) {
    WindowMerger total = new WindowMerger(view.id(), Optional.of(view));
    for (WindowMerger merger : mergers) {
      if (view.getDistribution().isRanked()) {
        total.addCandidates(
            merger.selectCandidates(startMillis, endMillis, KeyGroups.SINGLE).getFirst());
      } else {
        total.add(merger.encodeGroups(merger.getGroups().split(KeyGroups.SINGLE)[0]));
      }
    }
    List<String> rows = new ArrayList<>();
    MemoryRecords.readableRecords(
            total.finish(startMillis, endMillis).encodeAll().batches().slice())
        .records()
        .forEach(row -> rows.add(UTF_8.decode(row.value()).toString()));
    return rows.stream().sorted().toList();
  }

  private static List<WindowMerger> createMergers(ViewDefinition view, int count) {
    return Stream.generate(() -> new WindowMerger(view.id(), Optional.of(view)))
        .limit(count)
        .toList();
  }

  private BlockStore.ReleasableReader storeBlock(ByteBuffer bytes) {
    BlockStore.ReleasableReader reader =
        new BlockStore.ReleasableReader() {
          @Override
          public ByteBuffer get() {
            assertThat(storedBlocks.contains(this)).as("the block is not released").isTrue();
            return bytes.duplicate();
          }

          @Override
          public void close() {
            assertThat(storedBlocks.remove(this)).as("the block is released once").isTrue();
          }
        };
    storedBlocks.add(reader);
    return reader;
  }
}
