package dev.spillway.simulator.cluster;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.log.config.LogConfig;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The shape of one run. Each seed enables a random subset of the faults, because a fault that is
 * always on can hide the bugs that need its absence.
 *
 * @param network the conditions until the faults heal
 * @param loadMillis how long producers create batches and faults are injected
 * @param zoneCount the zones that the nodes are assigned to in turn, or 0
 */
public record Scenario(
    long seed,
    int nodeCount,
    int keyGroupCount,
    int producerCount,
    int batchIntervalMillis,
    Workers workers,
    int segmentBytes,
    int snapshotInterval,
    DataflowConfig dataflow,
    NetworkConditions network,
    DelayDistribution diskDelay,
    Set<Fault> faults,
    int faultIntervalMillis,
    int loadMillis,
    LogConfig.Timing timing,
    Schema schema,
    int zoneCount) {
  /** Limits of the memory pool: every table is spilled, the larger ones are, or none is. */
  private static final List<Long> SPILL_BYTE_COUNTS = List.of(1_000L, 20_000L, 1L << 30, 1L << 30);

  /** The seeds from this one on have views with running state. Lower ones keep their scenario. */
  public static final long FIRST_LONG_WINDOW_SEED = 1_000_000_000_000L;

  /** The seeds from this one on have distinct counts, percentiles, and first and last values. */
  public static final long FIRST_VALUE_AGGREGATE_SEED = 2 * FIRST_LONG_WINDOW_SEED;

  /** The seeds from this one on have a keyed table, and run long enough to compact it. */
  public static final long FIRST_KEYED_TABLE_SEED = 5_000_000_000_000L;

  /** The seeds from this one on join that table before the aggregate. */
  public static final long FIRST_JOINED_EVENTS_SEED = 5_500_000_000_000L;

  /** The seeds from this one on have materialized views without an aggregate. */
  public static final long FIRST_ROW_STREAM_SEED = 20_000_000_000_000L;

  /** The seeds from this one on have views by event time, and events that are out of order. */
  public static final long FIRST_EVENT_TIME_SEED = 10_000_000_000_000L;

  /**
   * The seeds from this one on join aggregations, and aggregate them again, a quarter by event
   * time.
   */
  public static final long FIRST_DERIVED_VIEW_SEED = 21_000_000_000_000L;

  /** From this seed on, the schema has aggregations without a window. */
  public static final long FIRST_UPDATING_VIEW_SEED = 30_000_000_000_000L;

  /** From this seed on, the schemas of the lower ones repeat with a {@link RollingUpgrade}. */
  public static final long FIRST_UPGRADE_SEED = 100_000_000_000_000L;

  private static final long MILLISECOND = 1_000_000;

  /** These cause elections, moves of work and fences even in a short run. */
  private static final LogConfig.Timing SHORT_TIMEOUTS = new LogConfig.Timing(10, 5, 60, 60);

  /**
   * The workers and resident executors.
   *
   * @param nanosPerRecord the cost of a record, which is high so that few records make a burst
   * @param forcedCount the cluster's workers in any burst, or 0 to let the scaler decide
   */
  public record Workers(
      long nanosPerRecord,
      int slotsPerNode,
      int forcedCount,
      DelayDistribution messageDelay,
      Hardware hardware) {
    public Workers(
        long nanosPerRecord, int slotsPerNode, int forcedCount, DelayDistribution messageDelay) {
      this(nanosPerRecord, slotsPerNode, forcedCount, messageDelay, new Hardware(1, 0, 0));
    }
  }

  /**
   * The sizes of the machines.
   *
   * @param workerHostCount the hosts that all nodes share, on which workers start as cold JVMs; or
   *     0 to give each worker a host of its own, and its full speed at once
   */
  public record Hardware(int nodeCores, int workerHostCount, int workerHostCores) {}

  /** Returns a healthy cluster with the product's default sizes, for measurements. */
  public static Scenario withoutFaults(
      int nodeCount,
      int producerCount,
      int batchIntervalMillis,
      Workers workers,
      DataflowConfig dataflow,
      int loadMillis) {
    return withoutFaults(
        0,
        Schema.BASIC,
        NetworkConditions.RELIABLE,
        nodeCount,
        producerCount,
        batchIntervalMillis,
        workers,
        dataflow,
        loadMillis);
  }

  public static Scenario withoutFaults(
      long seed,
      Schema schema,
      NetworkConditions network,
      int nodeCount,
      int producerCount,
      int batchIntervalMillis,
      Workers workers,
      DataflowConfig dataflow,
      int loadMillis) {
    return new Scenario(
        seed,
        nodeCount,
        nodeCount,
        producerCount,
        batchIntervalMillis,
        workers,
        LogConfig.DEFAULT_SEGMENT_BYTES,
        LogConfig.DEFAULT_SNAPSHOT_INTERVAL,
        dataflow,
        network,
        DelayDistribution.uniform(MILLISECOND, 3 * MILLISECOND),
        Set.of(),
        loadMillis,
        loadMillis,
        LogConfig.Timing.DEFAULT,
        schema,
        0);
  }

  public boolean hasRollingUpgrade() {
    return seed >= FIRST_UPGRADE_SEED;
  }

  public Scenario withSpillBytes(long byteCount) {
    return with(dataflow.withSpillBytes(byteCount), zoneCount, timing);
  }

  public Scenario withZoneCount(int count) {
    return with(dataflow, count, timing);
  }

  public Scenario withChunkIntervalMillis(long millis) {
    return with(
        dataflow,
        zoneCount,
        new LogConfig.Timing(
            millis,
            timing.entryIntervalMillis(),
            timing.electionTimeoutMillis(),
            timing.nodeTimeoutMillis()));
  }

  private Scenario with(
      DataflowConfig nextDataflow, int nextZoneCount, LogConfig.Timing nextTiming) {
    return new Scenario(
        seed,
        nodeCount,
        keyGroupCount,
        producerCount,
        batchIntervalMillis,
        workers,
        segmentBytes,
        snapshotInterval,
        nextDataflow,
        network,
        diskDelay,
        faults,
        faultIntervalMillis,
        loadMillis,
        nextTiming,
        schema,
        nextZoneCount);
  }

  public static Scenario fromSeed(long seed) {
    return fromSeed(seed, Set.of());
  }

  /** Returns the scenario that {@code seed} had before {@code excludedFaults} were added. */
  public static Scenario fromSeed(long seed, Set<Fault> excludedFaults) {
    RandomGenerator random = new SplittableRandom(seed);
    int nodeCount = pick(random, List.of(1, 2, 3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 8));
    Set<Fault> faults =
        EnumSet.complementOf(
            EnumSet.of(Fault.EMPTY_TWO_DISKS, Fault.FAIL_READS, Fault.LOSE_PACKETS));
    faults.removeAll(Fault.getZoneFaults());
    double faultShare = pick(random, List.of(0.2, 0.5, 1.0));
    faults.removeIf(_ -> random.nextDouble() > faultShare);
    if (faults.contains(Fault.EMPTY_DISK)) {
      faults.add(Fault.EMPTY_TWO_DISKS);
    }
    if (faults.contains(Fault.FLIP_BITS)) {
      faults.add(Fault.FAIL_READS);
    }
    if (faults.contains(Fault.PARTITION)) {
      faults.add(Fault.LOSE_PACKETS);
    }
    int zoneCount =
        nodeCount < 3 || excludedFaults.containsAll(Fault.getZoneFaults())
            ? 0
            : pick(new SplittableRandom(~seed + 2).split(), List.of(0, 0, 0, 0, 0, 2, 3, 3));
    if (zoneCount > 0) {
      faults.addAll(Fault.getZoneFaults());
    }
    faults.removeAll(excludedFaults);
    return new Scenario(
        seed,
        // Only a zone of three nodes can hold all copies of a chunk.
        zoneCount == 3 && nodeCount >= 6 ? nodeCount + 1 : nodeCount,
        pick(random, List.of(1, 3, nodeCount)),
        random.nextInt(2, 5),
        pick(random, List.of(40, 100, 400)),
        new Workers(
            pick(random, List.of(20_000L, 3 * MILLISECOND, 15 * MILLISECOND)),
            3,
            pick(random, List.of(0, 0, 2 * nodeCount)),
            DelayDistribution.uniform(0, 2 * MILLISECOND).withStalls(0.005, 300 * MILLISECOND)),
        pick(random, List.of(2 << 10, 16 << 10, 1 << 20)),
        pick(random, List.of(32, 128, 8192)),
        new DataflowConfig(
            pick(random, List.of(1000L, 30_000L)),
            1L << 30,
            pick(random, List.of(8L, 1_000_000L, 1_000_000L)),
            pick(new SplittableRandom(~seed).split(), List.of(200L, 4000L, 1L << 30, 1L << 30)),
            pick(new SplittableRandom(~seed + 1).split(), SPILL_BYTE_COUNTS),
            pick(random, List.of(128, 1 << 20, 1 << 20)),
            // A separate generator, so that the regression seeds keep their other choices.
            Math.max(
                pick(new SplittableRandom(~seed), List.of(1, 400, 2 << 20)),
                pickSchema(seed).getMinChunkBytes()),
            random.nextInt(50) == 0 ? 1 : 0),
        pickNetwork(random),
        DelayDistribution.uniform(100_000, pick(random, List.of(1, 5)) * MILLISECOND)
            .withStalls(pick(random, List.of(0.0, 0.002)), 400 * MILLISECOND),
        faults,
        pick(random, List.of(150, 500, 1500)),
        random.nextInt(12) == 0
            ? pickSchema(seed).getLongRunMillis()
            : random.nextInt(2000, 6000) + (seed >= FIRST_KEYED_TABLE_SEED ? 8000 : 0),
        pick(random, List.of(LogConfig.Timing.DEFAULT, LogConfig.Timing.DEFAULT, SHORT_TIMEOUTS)),
        pickSchema(seed),
        zoneCount);
  }

  static <T> T pick(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Has its own generator, so that a new schema changes nothing else in a seed's scenario. */
  private static Schema pickSchema(long seed) {
    if (seed >= FIRST_UPGRADE_SEED) {
      return pickSchema(seed % FIRST_UPGRADE_SEED);
    }
    if (seed >= FIRST_UPDATING_VIEW_SEED) {
      return Schema.UPDATING_VIEWS;
    }
    if (seed >= FIRST_DERIVED_VIEW_SEED) {
      return seed % 4 == 3 ? Schema.DERIVED_EVENT_TIME : Schema.DERIVED_VIEWS;
    }
    if (seed >= FIRST_ROW_STREAM_SEED) {
      return Schema.ROW_STREAMS;
    }
    if (seed >= FIRST_EVENT_TIME_SEED) {
      return Schema.EVENT_TIME;
    }
    if (seed >= FIRST_KEYED_TABLE_SEED) {
      return seed >= FIRST_JOINED_EVENTS_SEED ? Schema.JOINED_EVENTS : Schema.KEYED_TABLE;
    }
    if (seed >= FIRST_VALUE_AGGREGATE_SEED) {
      return Schema.VALUE_AGGREGATES;
    }
    return pick(
        new SplittableRandom(Long.reverse(~seed)),
        seed >= FIRST_LONG_WINDOW_SEED
            ? List.of(Schema.SLIDING_WINDOWS, Schema.RUNNING_TOTALS, Schema.UNRELIABLE_LONG_WINDOWS)
            : List.of(Schema.BASIC, Schema.TWO_TABLES, Schema.UNRELIABLE_FUNCTION));
  }

  private static NetworkConditions pickNetwork(RandomGenerator random) {
    return new NetworkConditions(
        DelayDistribution.uniform(100_000, pick(random, List.of(1, 1, 10)) * MILLISECOND)
            .withStalls(pick(random, List.of(0.0, 0.001)), 300 * MILLISECOND),
        pick(random, List.of(0.0, 0.0, 0.01, 0.1)),
        pick(random, List.of(0.0, 0.05)),
        pick(random, List.of(0.0, 0.02, 0.2)),
        pick(random, List.of(10, 100, 2000)) * MILLISECOND);
  }
}
