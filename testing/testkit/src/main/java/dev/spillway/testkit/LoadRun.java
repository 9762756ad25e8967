package dev.spillway.testkit;

import static java.util.Objects.requireNonNull;

import dev.spillway.testkit.check.KeyedLog;
import dev.spillway.testkit.check.ResultChecker;
import dev.spillway.testkit.check.Subscriber;
import dev.spillway.testkit.check.TopicLog;
import dev.spillway.testkit.check.Violations;
import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.generator.IngestTotals;
import dev.spillway.testkit.generator.LocalShard;
import dev.spillway.testkit.generator.OraclePool;
import dev.spillway.testkit.generator.RemoteShard;
import dev.spillway.testkit.generator.SendSummary;
import dev.spillway.testkit.generator.Shard;
import dev.spillway.testkit.generator.ShardAssignment;
import dev.spillway.testkit.generator.TableProducer;
import dev.spillway.testkit.generator.TrailerProducer;
import dev.spillway.testkit.generator.UnsentRange;
import dev.spillway.testkit.http.KeyedSubscriberSpec;
import dev.spillway.testkit.http.KeyedSubscribers;
import dev.spillway.testkit.oracle.FraudScorer;
import dev.spillway.testkit.report.BurstAnalysis;
import dev.spillway.testkit.report.ClusterMonitor;
import dev.spillway.testkit.report.DelayBreakdown;
import dev.spillway.testkit.report.Figures;
import dev.spillway.testkit.report.Hardware;
import dev.spillway.testkit.report.KeyedFigures;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.report.LoadReport.Phase;
import dev.spillway.testkit.report.LoadReport.PhaseFigures;
import dev.spillway.testkit.report.NodeTimeline;
import dev.spillway.testkit.report.Phases;
import dev.spillway.testkit.report.WindowTimelines;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.Schedule;
import dev.spillway.testkit.workload.TableChanges;
import java.io.Closeable;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A checked load against a running system, which must receive no other input for the table.
 *
 * {@snippet :
 * LoadSpec spec = LoadSpec.of(Workload.COUNTS, seed, RateProfile.constant(5_000, 20));
 * try (LoadRun run = LoadRun.start(spec, Target.of(bootstrap, httpUrls), RunOptions.DEFAULT)) {
 *   run.sleepUntilSecond(5);
 *   killNode();
 *   LoadReport report = run.awaitReport();
 *   assertThat(report.check().exact()).as(report::toString).isTrue();
 * }
 * }
 */
public final class LoadRun implements Closeable {
  /** Leaves time for the start to reach every generator. */
  private static final long START_DELAY_MICROS = 300_000;

  /** The oracle starts this long after the last window, so that it does not delay timely rows. */
  private static final long ORACLE_DELAY_MICROS = 1_500_000;

  /** Exceeds the error of the clock offset, so that no trailer event is in the last window. */
  private static final long TRAILER_DELAY_MICROS = 20_000;

  private final LoadSpec spec;
  private final Target target;
  private final RunOptions options;
  private final Violations violations = new Violations();
  private final ResultChecker checker;
  private final ClusterMonitor monitor;
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final List<Shard> shards = new ArrayList<>();
  private final List<TableProducer> keyedTables = new ArrayList<>();
  private @Nullable TrailerProducer trailer;
  private @Nullable KeyedSubscribers keyedSubscribers;
  private @Nullable RunClock clock;

  private LoadRun(LoadSpec spec, Target target, RunOptions options, ClusterMonitor monitor) {
    this.spec = spec;
    this.target = target;
    this.options = options;
    checker =
        new ResultChecker(
            spec.workload(), spec.createExtraViews(), target, options.stallTimeout(), violations);
    this.monitor = monitor;
  }

  /** Connects the subscribers and producers, and returns when the first event is due. */
  public static LoadRun start(LoadSpec spec, Target target, RunOptions options)
      throws IOException, InterruptedException {
    return startAll(spec, List.of(target), options).getFirst();
  }

  /** Starts the same load on several tables of one system, with a common second 0. */
  public static List<LoadRun> startAll(LoadSpec spec, List<Target> tables, RunOptions options)
      throws IOException, InterruptedException {
    ClusterMonitor monitor = new ClusterMonitor(tables.getFirst());
    List<LoadRun> runs =
        tables.stream().map(table -> new LoadRun(spec, table, options, monitor)).toList();
    try {
      for (LoadRun run : runs) {
        run.connect(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), runs.size()));
      }
      RunClock clock = createClock(spec.seed());
      monitor.start(clock, spec.rates());
      for (LoadRun run : runs) {
        run.startSending(clock);
      }
      clock.sleepUntil(0);
      return runs;
    } catch (IOException | InterruptedException | RuntimeException e) {
      closeAll(runs);
      throw e;
    }
  }

  public static void closeAll(List<LoadRun> runs) throws IOException {
    for (LoadRun run : runs) {
      run.close();
    }
  }

  private void connect(int maxPacerCount) throws IOException, InterruptedException {
    createShards(maxPacerCount);
    for (TopicLog log : checker.getLogs()) {
      int count = options.consumersPerView();
      int partitionCount = 1;
      for (int index = 0; index < Math.min(count, partitionCount); index++) {
        subscribers.add(new Subscriber(target, log));
        partitionCount = subscribers.getLast().seekToEnd(index, count, options.stallTimeout());
      }
    }
    for (TableChanges changes : spec.workload().createTableChanges(spec)) {
      keyedTables.add(new TableProducer(changes, target, options.stallTimeout()));
    }
    TableProducer.loadTables(keyedTables);
    KeyedSubscriberSpec keyed = options.keyedSubscribers();
    if (keyed != null) {
      KeyedLog log =
          new KeyedLog(spec.workload().getKeyedView(), keyed.count(), target, violations);
      checker.addKeyedLog(log);
      keyedSubscribers = new KeyedSubscribers(keyed, target, log);
      keyedSubscribers.openStreams(options.stallTimeout());
    }
    for (Shard shard : shards) {
      shard.awaitReady();
    }
    if (target.isPeer()) {
      trailer = new TrailerProducer(target);
    }
  }

  private void createShards(int maxPacerCount) throws IOException {
    long timeoutMillis = options.stallTimeout().toMillis();
    RunOptions.RemoteGenerators remote = options.remoteGenerators();
    if (remote == null) {
      ShardAssignment assignment = new ShardAssignment(spec, 0, 1, timeoutMillis);
      shards.add(new LocalShard(assignment, target, options.scorer(), maxPacerCount));
      return;
    }
    remote.listener().setSoTimeout(Math.toIntExact(timeoutMillis));
    for (int index = 0; index < remote.count(); index++) {
      ShardAssignment assignment = new ShardAssignment(spec, index, remote.count(), timeoutMillis);
      try {
        shards.add(new RemoteShard(remote.listener().accept(), assignment));
      } catch (SocketTimeoutException e) {
        throw new IOException(
            "only %d of %d generators joined".formatted(index, remote.count()), e);
      }
    }
  }

  /** The seed places the start, and so the burst, at a random position within a window. */
  private static RunClock createClock(long seed) {
    long nowNanos = System.nanoTime();
    long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    long phaseMicros = new SplittableRandom(seed).nextLong(1_000_000);
    long delayMicros =
        START_DELAY_MICROS + Math.floorMod(phaseMicros - nowMicros - START_DELAY_MICROS, 1_000_000);
    return new RunClock(nowNanos + delayMicros * 1000, nowMicros + delayMicros);
  }

  private void startSending(RunClock runClock) throws IOException {
    clock = runClock;
    subscribers.forEach(subscriber -> subscriber.start(runClock));
    keyedTables.forEach(table -> table.start(runClock));
    if (keyedSubscribers != null) {
      keyedSubscribers.start(runClock);
    }
    for (Shard shard : shards) {
      shard.start(runClock);
    }
  }

  public RunClock getClock() {
    return requireNonNull(clock);
  }

  /** Blocks until this many seconds of the run have passed. */
  public void sleepUntilSecond(double seconds) throws InterruptedException {
    getClock().sleepUntil((long) (seconds * 1e6));
  }

  /** Ends the load of this process before its schedule does. What was sent is still checked. */
  public void stopSending() {
    for (Shard shard : shards) {
      if (shard instanceof LocalShard local) {
        local.stopSending();
      }
    }
  }

  /** Returns the cluster's latest worker count, if an HTTP address has answered. */
  public OptionalInt findWorkerCount() {
    return monitor.findLatestWorkerCount();
  }

  /** Returns when the last row so far of a window was received, while the load is running. */
  public OptionalLong findLastRowMicros(long windowStart) {
    return checker.findLastRowMicros(windowStart);
  }

  /** Waits for the end of the load and for its results, however late, and checks them. */
  public LoadReport awaitReport() throws IOException, InterruptedException {
    SendSummary sent = shards.getFirst().awaitAcknowledgements();
    for (Shard shard : shards.subList(1, shards.size())) {
      sent = sent.merge(shard.awaitAcknowledgements());
    }
    for (TableProducer table : keyedTables) {
      table.finish(checker.getJoinedTables());
    }
    sent.failures().forEach(cause -> violations.add(Violations.Kind.UNACKNOWLEDGED_EVENTS, cause));
    Evaluation evaluation = new Evaluation(getClock(), sent.windows(), shards, checker);
    if (sent.windows().isEmpty()) {
      violations.add(Violations.Kind.UNACKNOWLEDGED_EVENTS, "no event was acknowledged");
    } else {
      long lastEndMicros = evaluation.computeEndMicros(sent.windows().lastKey());
      if (trailer != null) {
        getClock().sleepUntil(lastEndMicros + TRAILER_DELAY_MICROS);
        trailer.start();
      }
      getClock().sleepUntil(lastEndMicros + ORACLE_DELAY_MICROS);
    }
    subscribers.forEach(Subscriber::onLoadEnded);
    // The idle time while the oracle runs is not part of the nodes' CPU, unless results are late.
    Map<String, Double> counters = monitor.readCounterIncreases();
    boolean isLate =
        !sent.windows().isEmpty() && findLastRowMicros(sent.windows().lastKey()).isEmpty();
    // Remote generators score the events, because only this process can compare the rows.
    FraudScorer scorer = options.remoteGenerators() == null ? options.scorer() : null;
    try (OraclePool oracle = new OraclePool(spec, scorer, options.stallTimeout())) {
      if (options.remoteGenerators() != null) {
        oracle.acceptWorkers(options.remoteGenerators().listener());
      }
      evaluation.checkWindows(oracle, new EventGenerator(spec));
    }
    return createReport(sent, evaluation, isLate ? monitor.readCounterIncreases() : counters);
  }

  private LoadReport createReport(
      SendSummary sent, Evaluation evaluation, Map<String, Double> counters) throws IOException {
    var delaysBySecond = evaluation.computeDelays();
    Map<Integer, Long> unsentBySecond = new TreeMap<>();
    Schedule schedule = new Schedule(spec.rates());
    for (UnsentRange range : sent.unsentRanges()) {
      range.recordLowerBounds(schedule, spec.producers().count(), delaysBySecond, unsentBySecond);
    }
    List<LoadReport.WindowFigures> windows = evaluation.getWindowFigures();
    Map<Violations.Kind, Long> violationCounts = violations.getCounts();
    boolean isExact = violationCounts.isEmpty();
    Map<Phase, PhaseFigures> phases =
        isExact ? Figures.computePhases(createPhases(), delaysBySecond, windows) : Map.of();
    List<NodeTimeline> nodeTimelines = monitor.getTimelines();
    WindowTimelines timelines = new WindowTimelines(nodeTimelines);
    List<IngestTotals> totals = computeIngestTotals(evaluation, phases, delaysBySecond.keySet());
    return new LoadReport(
        LoadReport.FORMAT_VERSION,
        options.command(),
        Hardware.describeMachine(),
        Instant.EPOCH.plus(getClock().startEpochMicros(), ChronoUnit.MICROS).toString(),
        spec,
        new LoadReport.Check(
            isExact,
            sent.windows().values().stream().mapToLong(SendSummary.WindowAcks::eventCount).sum(),
            windows.stream().mapToLong(LoadReport.WindowFigures::rowCount).sum(),
            violationCounts,
            violations.getExamples()),
        unsentBySecond.values().stream().mapToLong(count -> count).sum(),
        sent.retryCount(),
        sent.maxLagMicros() / 1e3,
        subscribers.stream().mapToLong(Subscriber::getBlockedMicros).max().orElse(0) / 1e3,
        evaluation.getClockOffsets(),
        phases,
        Figures.computeCluster(spec.rates(), monitor.getSamples(), counters),
        BurstAnalysis.computeFigures(spec.rates(), windows, monitor.getIntervals()),
        totals.isEmpty() ? null : DelayBreakdown.compute(totals, windows, timelines),
        BurstAnalysis.listLateWindows(spec.rates(), windows, timelines),
        Figures.computeSeconds(delaysBySecond, unsentBySecond, monitor.getSamples()),
        windows,
        nodeTimelines,
        keyedSubscribers == null
            ? null
            : KeyedFigures.compute(
                keyedSubscribers.getLog(),
                keyedSubscribers.getResumptionCount(),
                createPhases(),
                windows));
  }

  private Phases createPhases() {
    return new Phases(spec.rates(), options.faultSecond());
  }

  /** Asks the shards also if there are no figures, because remote generators wait for the query. */
  private List<IngestTotals> computeIngestTotals(
      Evaluation evaluation, Map<Phase, PhaseFigures> phases, Set<Integer> seconds) {
    Phase phase =
        phases.containsKey(Phase.BURST_UNTIL_FAULT)
            ? Phase.BURST_UNTIL_FAULT
            : Figures.selectMainPhase(phases);
    PhaseFigures figures = phases.get(phase);
    if (figures == null) {
      return evaluation.computeIngestTotals(Set.of(), 0);
    }
    return evaluation.computeIngestTotals(
        seconds.stream()
            .filter(second -> createPhases().contains(phase, second))
            .collect(Collectors.toSet()),
        // A histogram reports the highest value of a bucket, whose width is up to 0.1%.
        (long) (figures.delay().p99() * 999));
  }

  @Override
  public void close() throws IOException {
    monitor.close();
    subscribers.forEach(Subscriber::close);
    keyedTables.forEach(TableProducer::close);
    if (keyedSubscribers != null) {
      keyedSubscribers.close();
    }
    if (trailer != null) {
      trailer.close();
    }
    for (Shard shard : shards) {
      shard.close();
    }
  }
}
