package dev.spillway.server.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.UpgradedInput;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.ResultStreams.Window;
import dev.spillway.server.log.LogAccess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes a dead letter for each window of {@link UpgradedInput} whose receipt disagrees with the
 * published dead letters.
 *
 * <p>For example, the earlier release publishes a window without an event whose UDF threw, and is
 * killed before it publishes that dead letter. This release evaluates the event again, and the UDF
 * succeeds. Only the receipt's count shows that the event is in neither stream.
 *
 * <p>Every node checks every input. The rows commit together with the removal of the input's entry,
 * and at one revision, so they are published once.
 */
record ReceiptCheck(LogAccess log, ResultStreams results) {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptCheck.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int PAGE_WINDOW_COUNT = 1_000;

  /** {@code recordCount} is negative if there are more dead letters than the receipt counts. */
  private record Difference(Window window, long recordCount) {}

  private record Names(String table, String view) {}

  /** Blocks until all input is checked, which needs the end of the longest window. */
  void checkAll() {
    try {
      List<UpgradedInput> inputs = log.read(UpgradedInput::listAll).join();
      while (!inputs.isEmpty() && !log.isRemoved()) {
        for (UpgradedInput input : inputs) {
          tryCheck(input);
        }
        Thread.sleep(POLL_INTERVAL);
        inputs = log.read(UpgradedInput::listAll).join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      // A failed check must not end the node at each start.
      LOG.error("Cannot compare receipts with dead letters; the next start tries again", e);
    }
  }

  private void tryCheck(UpgradedInput input) throws IOException {
    try {
      Optional<Names> names = log.read(state -> findNames(state, input)).join();
      if (names.isEmpty()) {
        var _ = log.submit(createRemoval(input)).join();
      } else if (isPublished(new OutputId.Rows(input.viewId()), input.endMillis())) {
        List<Window> windows = listWindows(input);
        long endMillis = windows.isEmpty() ? 0 : windows.getLast().endMillis();
        if (isPublished(new OutputId.DeadLetters(input.tableId()), endMillis)) {
          commitDifferences(input, names.get(), listDifferences(names.get(), windows));
        }
      }
    } catch (CompletionException e) {
      if (!DeadLetterRow.isRetriable(e)) {
        throw e;
      }
      LOG.debug("Cannot check the receipts of {} yet", input, e);
    }
  }

  /** Returns nothing once the table or the view is dropped. */
  private static Optional<Names> findNames(SequencerState state, UpgradedInput input) {
    Optional<String> table =
        state.getCatalog().findTable(input.tableId()).map(TableDefinition::name);
    Optional<String> view = state.getCatalog().findView(input.viewId()).map(ViewDefinition::name);
    return table.flatMap(tableName -> view.map(viewName -> new Names(tableName, viewName)));
  }

  private boolean isPublished(OutputId output, long endMillis) {
    return log.read(state -> state.getWindows().findNextWindowStart(output))
        .join()
        .filter(unpublishedMillis -> unpublishedMillis >= endMillis)
        .isPresent();
  }

  /** Returns the retained windows that have a part of {@code input}. */
  private List<Window> listWindows(UpgradedInput input) {
    List<Window> windows = new ArrayList<>();
    for (long fromMillis = input.startMillis(); fromMillis < input.endMillis(); ) {
      List<Window> page =
          results.listWindows(input.viewId(), fromMillis, PAGE_WINDOW_COUNT).join().windows();
      page.stream()
          .filter(
              window -> window.startMillis() < input.endMillis() && window.acknowledgedCount() > 0)
          .forEach(windows::add);
      fromMillis = page.isEmpty() ? Long.MAX_VALUE : page.getLast().endMillis();
    }
    return windows;
  }

  /** Skips the windows of which retention may have deleted dead letters. */
  private List<Difference> listDifferences(Names names, List<Window> windows) throws IOException {
    NavigableMap<Long, Difference> byStart = new TreeMap<>();
    windows.forEach(
        window ->
            byStart.put(window.startMillis(), new Difference(window, window.deadLetterCount())));
    DeadLetterRow.readPublishedRows(
        results,
        byStart.isEmpty() ? Long.MAX_VALUE : byStart.firstKey(),
        _ -> false,
        rows -> {
          for (DeadLetterRow row : rows) {
            Map.Entry<Long, Difference> entry = byStart.floorEntry(row.getArrivalMillis());
            if (row.table().equals(names.table)
                && (row.view() == null || row.view().equals(names.view))
                && entry != null
                && row.getArrivalMillis() < entry.getValue().window.endMillis()) {
              Difference old = entry.getValue();
              byStart.put(
                  entry.getKey(), new Difference(old.window, old.recordCount - row.recordCount()));
            }
          }
          return true;
        });
    results
        .getRetention(ResultStreams.DEAD_LETTERS, names.table::equals)
        .join()
        .deletions()
        .forEach(deletion -> byStart.headMap(deletion.endMillis()).clear());
    return byStart.values().stream().filter(difference -> difference.recordCount != 0).toList();
  }

  private void commitDifferences(UpgradedInput input, Names names, List<Difference> differences) {
    if (differences.isEmpty()) {
      var _ = log.submit(createRemoval(input)).join();
      return;
    }
    SimpleRecord[] rows =
        differences.stream()
            .map(difference -> createRow(names, difference))
            .toArray(SimpleRecord[]::new);
    ByteBuffer batch = MemoryRecords.withRecords(Compression.NONE, rows).buffer();
    long recordCount =
        differences.stream().mapToLong(difference -> Math.max(0, difference.recordCount)).sum();
    Function<ChunkDescriptor, Command> command =
        chunk ->
            new Command.ApplyAtRevision(
                input.getKey(),
                0,
                List.of(
                    new Command.AppendDeadLetters(input.tableId(), rows.length, recordCount, chunk),
                    createRemoval(input)));
    if (log.call(current -> current.commitChunk(batch, command)).join()) {
      LOG.warn(
          "The upgrade left receipts of view {} that differ from dead_letters: {}",
          names.view,
          differences);
    }
  }

  private static Command createRemoval(UpgradedInput input) {
    return new Command.PutSystemValues(Map.of(input.getKey(), ""));
  }

  private static SimpleRecord createRow(Names names, Difference difference) {
    String reason =
        difference.recordCount > 0
            ? "an earlier release left %d events out of this window, and stopped before it had stored their dead letters; their causes and payloads are unknown"
            : "an earlier release counted %d events in this window that have dead letters since the upgrade; a repair would count them twice";
    String start = Instant.ofEpochMilli(difference.window.startMillis()).toString();
    String json =
        JsonNodeFactory.instance
            .objectNode()
            .put("table", names.table)
            .put("view", names.view)
            .putNull("partition")
            .putNull("offset")
            .put("record_count", Math.max(0, difference.recordCount))
            .put("arrival_time", start)
            .put("window_start", start)
            .put("reason", reason.formatted(Math.abs(difference.recordCount)))
            .put("payload_length", 0)
            .put("payload_encoding", "utf-8")
            .putNull("payload")
            .toString();
    return new SimpleRecord(difference.window.endMillis() - 1, json.getBytes(UTF_8));
  }
}
