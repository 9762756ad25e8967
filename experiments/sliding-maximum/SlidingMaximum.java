import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Compares three ways to keep the MAX of each group over a sliding window. See README.md. */
final class SlidingMaximum {
  private static final long NO_VALUE = Long.MIN_VALUE;
  private static final int WINDOW_STEPS = 3600;
  private static final int EVENTS_PER_STEP = 5000;
  private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

  /** One value for each of some distinct groups. */
  private record Pane(int[] groups, long[] values) {}

  private interface Method {
    /** Expires {@code oldest}, which is empty while the window fills, and adds {@code newest}. */
    void slide(int step, Pane oldest, Pane newest);

    long getMaximum(int group);

    /** Returns the bytes that it keeps in addition to the panes and to one value per group. */
    long getExtraBytes();
  }

  /** The product's method. Its explanation is in {@code TwoStackColumn}. */
  private static final class TwoStacks implements Method {
    private final long[] front;
    private final long[] back;
    private final ArrayDeque<long[]> savedValues = new ArrayDeque<>();
    private final ArrayDeque<Pane> backPanes = new ArrayDeque<>();
    private long entryCount;

    TwoStacks(int groupCount) {
      front = createValues(groupCount);
      back = createValues(groupCount);
    }

    @Override
    public void slide(int step, Pane oldest, Pane newest) {
      if (oldest.groups.length > 0) {
        if (savedValues.isEmpty()) {
          flip();
        }
        long[] saved = savedValues.pop();
        for (int index = 0; index < saved.length; index++) {
          front[oldest.groups[index]] = saved[index];
        }
      }
      backPanes.push(newest);
      mergePane(newest, back);
      entryCount += newest.groups.length - oldest.groups.length;
    }

    private void flip() {
      while (!backPanes.isEmpty()) {
        Pane pane = backPanes.pop();
        savedValues.push(Arrays.stream(pane.groups).mapToLong(group -> front[group]).toArray());
        mergePane(pane, front);
      }
      Arrays.fill(back, NO_VALUE);
    }

    @Override
    public long getMaximum(int group) {
      return Math.max(front[group], back[group]);
    }

    @Override
    public long getExtraBytes() {
      return Long.BYTES * (entryCount + back.length);
    }
  }

  /** Each group has a ring of the values that no later one exceeds, with their steps. */
  private static final class MonotonicQueues implements Method {
    private final long[][] rings;
    private final int[] heads;
    private final int[] sizes;

    MonotonicQueues(int groupCount) {
      rings = new long[groupCount][2];
      heads = new int[groupCount];
      sizes = new int[groupCount];
    }

    @Override
    public void slide(int step, Pane oldest, Pane newest) {
      for (int group : oldest.groups) {
        if (rings[group][getOffset(group, 0) + 1] == step - WINDOW_STEPS) {
          heads[group] = getOffset(group, 1);
          sizes[group]--;
        }
      }
      for (int index = 0; index < newest.groups.length; index++) {
        addValue(newest.groups[index], newest.values[index], step);
      }
    }

    private void addValue(int group, long value, int step) {
      while (sizes[group] > 0 && rings[group][getOffset(group, sizes[group] - 1)] <= value) {
        sizes[group]--;
      }
      long[] ring = rings[group];
      if (2 * sizes[group] == ring.length) {
        rings[group] = Arrays.copyOf(ring, 2 * ring.length);
        System.arraycopy(ring, 0, rings[group], ring.length, heads[group]);
      }
      int offset = getOffset(group, sizes[group]++);
      rings[group][offset] = value;
      rings[group][offset + 1] = step;
    }

    private int getOffset(int group, int index) {
      return (heads[group] + 2 * index) & (rings[group].length - 1);
    }

    @Override
    public long getMaximum(int group) {
      return sizes[group] == 0 ? NO_VALUE : rings[group][heads[group]];
    }

    @Override
    public long getExtraBytes() {
      return Arrays.stream(rings).mapToLong(ring -> 20 + 8L * ring.length).sum();
    }
  }

  /** Each slide merges the window from the panes of its whole minutes, and those of seconds. */
  private static final class PaneTree implements Method {
    private static final int FAN_OUT = 60;

    private final Map<Integer, Pane> seconds = new HashMap<>();
    private final Map<Integer, Pane> minutes = new HashMap<>();
    private final long[] maxima;

    PaneTree(int groupCount) {
      maxima = new long[groupCount];
    }

    @Override
    public void slide(int step, Pane oldest, Pane newest) {
      seconds.put(step, newest);
      seconds.remove(step - WINDOW_STEPS);
      minutes.remove(step - WINDOW_STEPS);
      if ((step + 1) % FAN_OUT == 0) {
        mergeSteps(step + 1 - FAN_OUT, step);
        minutes.put(step + 1 - FAN_OUT, toPane(maxima));
      }
      if (oldest.groups.length > 0) {
        mergeSteps(step + 1 - WINDOW_STEPS, step);
      }
    }

    private void mergeSteps(int firstStep, int lastStep) {
      Arrays.fill(maxima, NO_VALUE);
      for (int step = firstStep; step <= lastStep; step += minutes.containsKey(step) ? FAN_OUT : 1) {
        mergePane(minutes.getOrDefault(step, seconds.get(step)), maxima);
      }
    }

    @Override
    public long getMaximum(int group) {
      return maxima[group];
    }

    @Override
    public long getExtraBytes() {
      return ENTRY_BYTES * minutes.values().stream().mapToLong(pane -> pane.groups.length).sum();
    }
  }

  public static void main(String[] arguments) {
    for (int groupCount : new int[] {5000, 1_000_000}) {
      for (boolean isFalling : new boolean[] {false, true}) {
        List<Pane> panes =
            IntStream.range(0, 2 * WINDOW_STEPS)
                .mapToObj(step -> createPane(step, groupCount, isFalling))
                .toList();
        System.out.printf("%d groups, %s values%n", groupCount, isFalling ? "falling" : "random");
        for (int run = 0; run < 3; run++) {
          long expected = measure(new TwoStacks(groupCount), panes);
          if (measure(new MonotonicQueues(groupCount), panes) != expected
              || measure(new PaneTree(groupCount), panes) != expected) {
            throw new IllegalStateException("the methods have different results");
          }
        }
      }
    }
  }

  /** Prints the cost of a slide of the full window, and returns a checksum of the results. */
  private static long measure(Method method, List<Pane> panes) {
    for (int step = 0; step < WINDOW_STEPS; step++) {
      method.slide(step, new Pane(new int[0], new long[0]), panes.get(step));
    }
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long checksum = 0;
    for (int step = WINDOW_STEPS; step < panes.size(); step++) {
      method.slide(step, panes.get(step - WINDOW_STEPS), panes.get(step));
      for (Pane changed : List.of(panes.get(step - WINDOW_STEPS), panes.get(step))) {
        for (int group : changed.groups) {
          checksum += method.getMaximum(group);
        }
      }
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf(
        "  %-16s %7.3f ms per slide, %6.1f MB%n",
        method.getClass().getSimpleName(), nanos / 1e6 / WINDOW_STEPS, method.getExtraBytes() / 1e6);
    return checksum;
  }

  private static Pane createPane(int step, int groupCount, boolean isFalling) {
    SplittableRandom random = new SplittableRandom(step);
    int[] groups = random.ints(EVENTS_PER_STEP, 0, groupCount).distinct().toArray();
    return new Pane(
        groups, Arrays.stream(groups).mapToLong(_ -> isFalling ? -step : random.nextInt()).toArray());
  }

  private static Pane toPane(long[] values) {
    int[] groups = IntStream.range(0, values.length).filter(group -> values[group] != NO_VALUE).toArray();
    return new Pane(groups, Arrays.stream(groups).mapToLong(group -> values[group]).toArray());
  }

  private static void mergePane(Pane pane, long[] maxima) {
    for (int index = 0; index < pane.groups.length; index++) {
      maxima[pane.groups[index]] = Math.max(maxima[pane.groups[index]], pane.values[index]);
    }
  }

  private static long[] createValues(int groupCount) {
    long[] values = new long[groupCount];
    Arrays.fill(values, NO_VALUE);
    return values;
  }
}
