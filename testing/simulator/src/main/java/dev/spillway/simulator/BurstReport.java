package dev.spillway.simulator;

import dev.spillway.simulator.BurstRun.Costs;
import dev.spillway.simulator.BurstRun.Result;
import dev.spillway.simulator.BurstRun.Setup;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The results of many {@link BurstRun}s, by shape and machines. Times are in milliseconds. */
record BurstReport(List<Result> results) {
  /** Runs on every core. */
  static BurstReport run(List<Setup> setups) {
    return new BurstReport(
        setups.parallelStream().map(setup -> BurstRun.run(setup, null)).toList());
  }

  String formatTable() {
    StringBuilder table = new StringBuilder();
    table.append(
        "%-11s %24s %24s %6s %7s %6s%n"
            .formatted(
                "", "last row: mean, worst", "tasks: mean, worst", "cost", "wasted", "count"));
    results.stream()
        .collect(
            Collectors.groupingBy(
                result -> result.setup().shape() + " " + result.setup().machines(),
                LinkedHashMap::new,
                Collectors.toList()))
        .forEach((label, group) -> table.append(formatRow(label, group)));
    return table.toString();
  }

  private static String formatRow(String label, List<Result> group) {
    double cpuSeconds = sumCosts(group, Costs::workerCpuSeconds);
    return "%-11s %24s %24s %6.2f %6.1f%% %6.0f%n"
        .formatted(
            label,
            formatDelays(group, Result::delayMillis),
            formatDelays(group, Result::exchangeMillis),
            sumCosts(group, Costs::workerSeconds) / cpuSeconds,
            100 * sumCosts(group, Costs::wastedCpuSeconds) / cpuSeconds,
            sumCosts(group, Costs::taskCount) / group.size());
  }

  /** Formats the mean of all windows, and the median and maximum of each seed's worst window. */
  private static String formatDelays(List<Result> group, Function<Result, List<Long>> delays) {
    List<Long> worst = group.stream().map(delays).map(Collections::max).sorted().toList();
    double mean =
        group.stream()
            .flatMap(result -> delays.apply(result).stream())
            .collect(Collectors.averagingLong(Long::longValue));
    return "%.0f, %d to %d".formatted(mean, worst.get(worst.size() / 2), worst.getLast());
  }

  private static double sumCosts(List<Result> group, ToDoubleFunction<Costs> figure) {
    return group.stream().map(Result::costs).mapToDouble(figure).sum();
  }
}
