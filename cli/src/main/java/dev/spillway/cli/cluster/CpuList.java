package dev.spillway.cli.cluster;

import dev.spillway.server.config.Configuration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The CPUs on which a process may run.
 *
 * @param cpus ascending CPU numbers; empty for every CPU
 */
record CpuList(List<Integer> cpus) {
  /** Reports an invalid {@code text} to {@code configuration}. */
  static CpuList parseOption(Configuration configuration, String option, @Nullable String text) {
    if (text == null) {
      return new CpuList(List.of());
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
    return new CpuList(cpus.stream().boxed().toList());
  }

  boolean isPinned() {
    return !cpus.isEmpty();
  }

  int getCount() {
    return isPinned() ? cpus.size() : Runtime.getRuntime().availableProcessors();
  }

  /**
   * Returns one of {@code shareCount} equal, disjoint shares, or the whole list if it has no such
   * shares.
   */
  CpuList getShare(int index, int shareCount) {
    int size = cpus.size() / shareCount;
    return size == 0 || cpus.size() % shareCount != 0
        ? this
        : new CpuList(cpus.subList(index * size, (index + 1) * size));
  }

  /** Makes {@code builder} start its process on these CPUs. */
  ProcessBuilder pin(ProcessBuilder builder) {
    if (!isPinned()) {
      return builder;
    }
    String text = cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    List<String> command = new ArrayList<>(List.of("taskset", "-c", text));
    command.addAll(builder.command());
    return builder.command(command);
  }
}
