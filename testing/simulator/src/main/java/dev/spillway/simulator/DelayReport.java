package dev.spillway.simulator;

import dev.spillway.simulator.DelayRun.Phase;
import dev.spillway.simulator.DelayRun.Result;
import dev.spillway.simulator.DelayRun.Setup;
import dev.spillway.transport.PeerChannel;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The results of many {@link DelayRun}s, by fault and role. Times are in milliseconds. */
record DelayReport(List<Result> results) {
  /** Runs on every core. */
  static DelayReport run(List<Setup> setups) {
    return new DelayReport(setups.parallelStream().map(DelayReport::runSetup).toList());
  }

  private static Result runSetup(Setup setup) {
    try {
      return DelayRun.run(setup, null);
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(setup + " failed: " + e.getMessage(), e);
    }
  }

  String formatTable() {
    StringBuilder table = new StringBuilder();
    table.append(
        "%-21s %6s %6s %5s %9s %9s %8s %13s%n"
            .formatted(
                "fault",
                "median",
                "worst",
                "seed",
                "published",
                "after 2 s",
                "repeated",
                "exchange kB/s"));
    results.stream()
        .collect(
            Collectors.groupingBy(DelayReport::getLabel, LinkedHashMap::new, Collectors.toList()))
        .forEach((label, group) -> table.append(formatRow(label, group)));
    return table.append(formatHealthyPhases()).toString();
  }

  private static String getLabel(Result result) {
    return result.setup().fault() + (result.setup().hitsLeader() ? " leader" : " follower");
  }

  private static String formatRow(String label, List<Result> group) {
    List<Result> sorted =
        group.stream()
            .sorted(Comparator.comparingLong(result -> result.faulty().getMaxDelayMillis(0)))
            .toList();
    List<Phase> phases = sorted.stream().map(Result::faulty).toList();
    return "%-21s %6d %6d %5d %9d %9d %8d %13.1f%n"
        .formatted(
            label,
            phases.get(phases.size() / 2).getMaxDelayMillis(0),
            phases.getLast().getMaxDelayMillis(0),
            sorted.getLast().setup().seed(),
            summarize(phases, Phase::maxPublicationMillis).getMax(),
            summarize(phases, phase -> phase.getMaxDelayMillis(DelayRun.REACTION_MILLIS)).getMax(),
            summarize(phases, Phase::repeatedMillis).getMax(),
            getKilobytesPerSecond(phases, PeerChannel.EXCHANGE));
  }

  private String formatHealthyPhases() {
    List<Phase> phases = results.stream().map(Result::healthy).toList();
    List<Long> delays =
        phases.stream().flatMap(phase -> phase.delayMillis().values().stream()).sorted().toList();
    return "Without a fault: median window %d, worst %d; %.1f%% of the records computed again; kB/s per node: %s%n"
        .formatted(
            delays.get(delays.size() / 2),
            delays.getLast(),
            100.0
                * summarize(phases, Phase::repeatedMillis).getSum()
                / summarize(phases, Phase::durationMillis).getSum(),
            Arrays.stream(PeerChannel.values())
                .map(
                    channel -> "%s %.1f".formatted(channel, getKilobytesPerSecond(phases, channel)))
                .collect(Collectors.joining(", ")));
  }

  private static double getKilobytesPerSecond(List<Phase> phases, PeerChannel channel) {
    return summarize(phases, phase -> phase.bytesPerSecond().getOrDefault(channel, 0L)).getAverage()
        / 1000;
  }

  private static LongSummaryStatistics summarize(List<Phase> phases, ToLongFunction<Phase> figure) {
    return phases.stream().mapToLong(figure).summaryStatistics();
  }
}
