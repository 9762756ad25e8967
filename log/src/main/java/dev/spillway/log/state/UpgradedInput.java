package dev.spillway.log.state;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.window.Slice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The arrival times of a view's input that was unfinished at an upgrade. Two releases may each have
 * computed a part of its results, so nodes compare its receipts with its dead letters. It is an
 * entry of the key-value store until then.
 */
public record UpgradedInput(int tableId, int viewId, long startMillis, long endMillis) {
  private static final String KEY_PREFIX = "upgraded-input/";

  public static List<UpgradedInput> listAll(SequencerState state) {
    return state.getValues().getByPrefix(KEY_PREFIX).values().stream()
        .map(value -> value.split(" ", -1))
        .map(
            fields ->
                new UpgradedInput(
                    Integer.parseInt(fields[0]),
                    Integer.parseInt(fields[1]),
                    Long.parseLong(fields[2]),
                    Long.parseLong(fields[3])))
        .toList();
  }

  public String getKey() {
    return KEY_PREFIX + tableId + "/" + viewId;
  }

  /** Returns the entries for all unfinished input. */
  static Map<String, String> createEntries(WindowTable windows) {
    Map<String, UpgradedInput> inputs = new HashMap<>();
    for (Slice slice : windows.getSlices()) {
      for (ViewDefinition view : slice.plan().views()) {
        var input =
            new UpgradedInput(slice.tableId(), view.id(), slice.startMillis(), slice.endMillis());
        inputs.merge(input.getKey(), input, UpgradedInput::mergeWith);
      }
    }
    Map<String, String> entries = new HashMap<>();
    inputs.forEach((key, input) -> entries.put(key, input.formatValue()));
    return entries;
  }

  private UpgradedInput mergeWith(UpgradedInput other) {
    return new UpgradedInput(
        tableId,
        viewId,
        Math.min(startMillis, other.startMillis),
        Math.max(endMillis, other.endMillis));
  }

  private String formatValue() {
    return tableId + " " + viewId + " " + startMillis + " " + endMillis;
  }
}
