package dev.spillway.cli.cluster;

import dev.spillway.server.config.Configuration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The CPUs on which a process may run.
 *
 * @param text the list in the syntax of taskset, or null for every CPU
 */
record CpuList(@Nullable String text, int count) {
  /** Reports an invalid {@code text} to {@code configuration}. */
  static CpuList parseOption(Configuration configuration, String option, @Nullable String text) {
    if (text == null) {
      return new CpuList(null, Runtime.getRuntime().availableProcessors());
    }
    BitSet cpus = new BitSet();
    for (String range : text.split(",", -1)) {
      String[] bounds = range.strip().split("-", -1);
      boolean isWellFormed = range.strip().matches("[0-9]{1,4}(-[0-9]{1,4})?");
      int first = isWellFormed ? Integer.parseInt(bounds[0]) : 0;
      int last = isWellFormed ? Integer.parseInt(bounds[bounds.length - 1]) : -1;
      if (last < first) {
        configuration.addProblem(
            option + " is '" + text + "': expected a CPU list such as 0-7 or 0,2,4-6");
      } else {
        cpus.set(first, last + 1);
      }
    }
    return new CpuList(text.replace(" ", ""), cpus.cardinality());
  }

  /** Makes {@code builder} start its process on these CPUs. */
  ProcessBuilder pin(ProcessBuilder builder) {
    if (text == null) {
      return builder;
    }
    List<String> command = new ArrayList<>(List.of("taskset", "-c", text));
    command.addAll(builder.command());
    return builder.command(command);
  }
}
