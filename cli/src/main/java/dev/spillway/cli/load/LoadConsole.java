package dev.spillway.cli.load;

import dev.spillway.testkit.LoadRun;
import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Schedule;
import dev.spillway.testkit.workload.View;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.OptionalLong;

/** Runs a load and prints one line of progress per second. */
final class LoadConsole {
  private static final long SECOND_MICROS = 1_000_000;
  private static final int BAR_WIDTH = 30;

  private LoadConsole() {}

  /**
   * Scripts rely on the first line, which starts with {@code started} and marks second 0. Returns
   * the report of a table that failed, or else of the one with the highest p99 delay.
   */
  static LoadReport runLoad(
      LoadSpec spec, List<Target> tables, RunOptions options, PrintWriter progress)
      throws IOException, InterruptedException {
    List<LoadRun> runs = LoadRun.startAll(spec, tables, options);
    try {
      LoadRun run = runs.getFirst();
      String name = spec.workload().name().toLowerCase(Locale.ROOT);
      printStart(progress, name, spec.rates(), spec.seed(), run.getClock());
      progress.printf(
          "%6s %11s %-30s %7s %17s%n", "second", "events/s", "", "workers", "window end to row");
      progress.flush();
      Schedule schedule = new Schedule(spec.rates());
      for (long second = 1; second <= spec.rates().computeDurationSeconds(); second++) {
        run.sleepUntilSecond((double) second);
        progress.println(formatSecond(run, spec, schedule, second));
        progress.flush();
      }
      progress.println("checking every row against the acknowledgements");
      progress.flush();
      List<LoadReport> reports = new ArrayList<>();
      for (LoadRun tableRun : runs) {
        reports.add(tableRun.awaitReport());
      }
      return Collections.max(
          reports,
          Comparator.comparing((LoadReport report) -> !report.check().exact())
              .thenComparingDouble(LoadConsole::getP99Millis));
    } finally {
      LoadRun.closeAll(runs);
    }
  }

  static void printStart(
      PrintWriter progress, String workload, RateProfile rates, long seed, RunClock clock) {
    progress.printf(
        Locale.ROOT,
        "started: %s for %.0f s, seed %d, at Unix time %.6f%n",
        workload,
        rates.computeDurationSeconds(),
        seed,
        clock.startEpochMicros() / 1e6);
    progress.flush();
  }

  private static double getP99Millis(LoadReport report) {
    LoadReport.PhaseFigures figures = report.phases().get(LoadReport.Phase.ALL);
    return figures == null ? 0 : figures.delay().p99();
  }

  private static String formatSecond(LoadRun run, LoadSpec spec, Schedule schedule, long second) {
    long rate =
        schedule.countDueEvents(second * SECOND_MICROS)
            - schedule.countDueEvents((second - 1) * SECOND_MICROS);
    OptionalInt workerCount = run.findWorkerCount();
    return String.format(
        Locale.ROOT,
        "%6d %,11d %-30s %7s %17s",
        second,
        rate,
        "#".repeat((int) Math.round(BAR_WIDTH * rate / spec.rates().burstRate())),
        workerCount.isPresent() ? Integer.toString(workerCount.getAsInt()) : "-",
        formatWindowDelay(run));
  }

  /**
   * Describes the newest window with rows that ended at least a second ago; no clock correction.
   */
  private static String formatWindowDelay(LoadRun run) {
    RunClock clock = run.getClock();
    long nowMillis = (clock.startEpochMicros() + clock.getMicros()) / 1000;
    for (long end = View.getWindowStart(nowMillis) - View.WINDOW_MILLIS;
        clock.toRunMicros(end) > 0;
        end -= View.WINDOW_MILLIS) {
      OptionalLong lastRowMicros = run.findLastRowMicros(end - View.WINDOW_MILLIS);
      if (lastRowMicros.isPresent()) {
        return (lastRowMicros.getAsLong() - clock.toRunMicros(end)) / 1000 + " ms";
      }
    }
    return "-";
  }
}
