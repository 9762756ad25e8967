package dev.spillway.simulator.scripts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.scripts.CatalogModel.Meaning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The acknowledged versions of one view, from which it computes what each window must hold. */
final class ViewHistory {
  private final String name;
  private final NavigableMap<Long, Version> versions = new TreeMap<>();
  private final NavigableMap<Long, PublishedWindows> windows = new TreeMap<>();

  /** By the start of a window, and then by partition. */
  private final Map<Long, Map<Integer, List<String>>> rows = new HashMap<>();

  record Sale(int product, long amount, Map<String, Long> millisByColumn) {
    long getMillis(String column) {
      return Objects.requireNonNull(millisByColumn.get(column));
    }
  }

  private record Version(Meaning meaning, long stateStartMillis) {}

  ViewHistory(String name, Meaning meaning, long startMillis, long stateStartMillis) {
    this.name = name;
    versions.put(startMillis, new Version(meaning, stateStartMillis));
  }

  long getLatestStateStart() {
    return versions.lastEntry().getValue().stateStartMillis;
  }

  /** {@code restartMillis} is what the response of the script says about the running state. */
  void addVersion(Meaning meaning, long startMillis, Optional<Long> restartMillis) {
    // A script can take effect before an earlier one with a longer step, which it then cancels.
    versions.tailMap(startMillis, false).clear();
    Map.Entry<Long, Version> latest = versions.lastEntry();
    long stateStartMillis = startMillis;
    if (meaning.hasSameAggregate(latest.getValue().meaning)) {
      stateStartMillis = latest.getValue().stateStartMillis;
    }
    // A script that undoes another before that has taken effect may continue the earlier state.
    Version previous =
        Objects.requireNonNullElse(versions.lowerEntry(startMillis), latest).getValue();
    if (restartMillis.isEmpty()
        && stateStartMillis == startMillis
        && meaning.hasSameAggregate(previous.meaning)) {
      stateStartMillis = previous.stateStartMillis;
    }
    if (meaning.view().hasRunningState()) {
      assertThat(restartMillis)
          .as("the reported restart of %s, as %s after %s", name, meaning, latest)
          .isEqualTo(
              Optional.of(stateStartMillis).filter(millis -> millis == startMillis && millis > 0));
    }
    versions.put(startMillis, new Version(meaning, stateStartMillis));
  }

  void addRows(PublishedWindows window, int partition, List<String> partitionRows) {
    windows.put(window.startMillis(), window);
    rows.computeIfAbsent(window.startMillis(), _ -> new HashMap<>()).put(partition, partitionRows);
  }

  long getLatestStart() {
    return versions.lastKey();
  }

  /** Checks each window that ends by {@code endMillis}, all of which must have been read. */
  void checkWindows(List<Sale> sales, long endMillis) {
    Map<String, Integer> partitionsByKey = new HashMap<>();
    long nextMillis = windows.firstKey();
    for (PublishedWindows run : windows.headMap(endMillis, false).values()) {
      assertThat(run.startMillis()).as("the next window of %s", name).isEqualTo(nextMillis);
      assertThat(run.skippedCount()).as("skipped events of %s", run).isZero();
      List<String> actualRows = new ArrayList<>();
      Objects.requireNonNull(rows.get(run.startMillis()))
          .forEach(
              (partition, partitionRows) -> {
                actualRows.addAll(partitionRows);
                for (String row : partitionRows) {
                  assertThat(partitionsByKey.computeIfAbsent(row.split(",", 2)[0], _ -> partition))
                      .as("the partition of %s in %s", row, run)
                      .isEqualTo(partition);
                }
              });
      for (; nextMillis < run.getEndMillis(); nextMillis += run.windowMillis()) {
        checkWindow(run, nextMillis, actualRows, sales);
      }
    }
  }

  private void checkWindow(
      PublishedWindows run, long stepMillis, List<String> actualRows, List<Sale> sales) {
    Version version = Objects.requireNonNull(versions.floorEntry(stepMillis)).getValue();
    ViewModel view = version.meaning.view();
    String column = version.meaning.timeColumn();
    long endMillis = stepMillis + run.windowMillis();
    long startMillis =
        view.hasRunningState()
            ? Math.max(view.getUsualStart(endMillis), version.stateStartMillis)
            : stepMillis;
    String subject = "%s from %d to %d, with %s".formatted(name, stepMillis, endMillis, versions);
    assertThat(run.getWindowStart(stepMillis))
        .as("window_start of %s", subject)
        .isEqualTo(startMillis);
    Map<Integer, List<Sale>> salesByProduct =
        sales.stream()
            .filter(
                sale -> sale.getMillis(column) >= startMillis && sale.getMillis(column) < endMillis)
            .filter(sale -> !belongsToLaterColumn(sale, stepMillis))
            .collect(Collectors.groupingBy(Sale::product));
    List<String> expectedRows =
        salesByProduct.entrySet().stream()
            .filter(group -> group.getValue().size() >= view.minCount())
            .map(
                group ->
                    "{\"product\":%d,\"sale_count\":%d,\"total\":%d}"
                        .formatted(
                            group.getKey(),
                            group.getValue().size(),
                            version.meaning.factor()
                                * group.getValue().stream().mapToLong(Sale::amount).sum()))
            .toList();
    assertThat(actualRows)
        .as("rows of %s", subject)
        .containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  /** After a move of the WATERMARK, the new column decides which definition has an event. */
  private boolean belongsToLaterColumn(Sale sale, long stepMillis) {
    for (Map.Entry<Long, Version> later : versions.tailMap(stepMillis, false).entrySet()) {
      String column = later.getValue().meaning.timeColumn();
      if (!column.equals(versions.lowerEntry(later.getKey()).getValue().meaning.timeColumn())
          && sale.getMillis(column) >= later.getKey()) {
        return true;
      }
    }
    return false;
  }
}
