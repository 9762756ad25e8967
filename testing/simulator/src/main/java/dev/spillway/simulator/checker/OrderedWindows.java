package dev.spillway.simulator.checker;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.workload.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks that a view's windows are published once, in order, with none skipped and with contiguous
 * offsets. A window is the same on every node, and so are its rows at every read. A key stays in
 * one partition.
 */
final class OrderedWindows implements Checker {
  private static final Pattern KEY = Pattern.compile("\"product\":\\d+");

  private final Map<Map.Entry<Integer, String>, Integer> partitionByKey = new HashMap<>();
  private final Map<Integer, TreeMap<Long, PublishedWindows>> windowsByOutput = new TreeMap<>();
  private final Map<PublishedWindows.Part, List<String>> rowsByPart = new HashMap<>();
  private final Map<Integer, Long> firstArrivalByTable = new HashMap<>();
  private final Schema schema;

  OrderedWindows(Schema schema) {
    this.schema = schema;
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (answer.isAcknowledged()) {
      firstArrivalByTable.merge(batch.getTableId(), answer.arrivalMillis(), Math::min);
    }
  }

  @Override
  public void onPublished(PublishedWindows windows) {
    PublishedWindows first =
        windowsByOutput
            .computeIfAbsent(windows.outputId(), _ -> new TreeMap<>())
            .computeIfAbsent(windows.startMillis(), _ -> windows);
    if (!first.equals(windows)) {
      throw new InvariantViolation(
          OrderedWindows.class, "published %s and then %s", first, windows);
    }
    if (windows.publishedMillis() < windows.getEndMillis()) {
      throw new InvariantViolation(OrderedWindows.class, "published before its end: %s", windows);
    }
  }

  @Override
  public void onRowsRead(PublishedWindows window, int partition, List<String> rows) {
    onPublished(window);
    PublishedWindows.Part part = window.parts().get(partition);
    List<String> firstRows = rowsByPart.computeIfAbsent(part, _ -> rows);
    if (rows.size() != part.getRowCount() || !rows.equals(firstRows)) {
      throw new InvariantViolation(
          OrderedWindows.class, "%s read as %s and as %s", part, firstRows, rows);
    }
    for (String row : rows) {
      Matcher key = KEY.matcher(row);
      if (key.find()
          && partitionByKey.computeIfAbsent(
                  Map.entry(window.outputId(), key.group()), _ -> partition)
              != partition) {
        throw new InvariantViolation(
            OrderedWindows.class,
            "the key of %s has moved to partition %d of %s",
            row,
            partition,
            window.outputName());
      }
    }
  }

  @Override
  public void checkAtEnd() {
    windowsByOutput.forEach(
        (outputId, windows) -> {
          PublishedWindows first = windows.firstEntry().getValue();
          if (schema.listArrivalViews().stream().anyMatch(view -> view.id() == outputId)
              && first.startMillis()
                  > firstArrivalByTable.getOrDefault(schema.getTableId(first), Long.MAX_VALUE)) {
            throw new InvariantViolation(
                OrderedWindows.class, "the windows before %s were skipped", first);
          }
          PublishedWindows previous = null;
          for (PublishedWindows current : windows.values()) {
            if (previous != null) {
              checkSuccessor(previous, current);
            }
            previous = current;
          }
        });
  }

  private static void checkSuccessor(PublishedWindows previous, PublishedWindows current) {
    // Windows without dead letters do not appear in that stream.
    boolean isNext =
        OutputId.isDeadLetters(current.outputId())
            || current.startMillis() == previous.getEndMillis();
    isNext &= current.publishedMillis() >= previous.publishedMillis();
    for (int partition = 0; partition < current.parts().size(); partition++) {
      long expectedOffset = previous.parts().get(partition).getEndOffset();
      isNext &= current.parts().get(partition).baseOffset() == expectedOffset;
    }
    if (!isNext) {
      throw new InvariantViolation(
          OrderedWindows.class, "%s does not follow %s", current, previous);
    }
  }
}
