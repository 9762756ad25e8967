package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.dataflow.routing.task.JobListener;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.input.InputBatch;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.ResidentControl;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;

/** A router in virtual time, with input in 1 s slices and an independent record of coverage. */
final class RouterFixture implements ResidentControl {
  /** One node's share of the reference workload. */
  static final int NORMAL_RATE = 25_000;

  static final int PEAK_RATE = 15 * NORMAL_RATE;
  static final RouterConfig CONFIG = RouterConfig.forNodeCores(4);

  /** A batch has one byte per record, up to this size. */
  static final int MAX_BATCH_BYTES = 50_000;

  private static final int STEP_MILLIS = 5;
  private static final int BATCH_RECORD_COUNT = 16;

  final FakeTime time = new FakeTime();
  final FakeCluster cluster = new FakeCluster(time);
  final FakeLauncher launcher = new FakeLauncher(this);
  final Random random;
  final Router router;
  final NavigableMap<Long, FakeExecutor.Poison> poisonByOffset = new TreeMap<>();
  final Map<Long, Integer> exitCodesByWorkerId = new TreeMap<>();
  final BitSet coveredOffsets = new BitSet();
  final BitSet deadLetterOffsets = new BitSet();

  /** For each job in order of completion: the time from its end until it was covered. */
  final List<Long> delaysMillis = new ArrayList<>();

  /** The scans of the load's table, from the next slice on. Each gets its own offsets. */
  List<TablePlan> scanPlans = List.of(FakeCluster.PLAN);

  /** The share of the load that the router sees arrive. Below 1, it underestimates the demand. */
  double visibleLoadShare = 1;

  long nanosPerRecord = 18_000;
  long otherNanosPerRecord;

  /** Set it before the first worker connects, so that messages stay in order. */
  long workerRoundTripNanos = MILLISECOND;

  int maxBatchBytes = MAX_BATCH_BYTES;

  /** The rate of each other node, or 0 for the same rate as here. */
  double fixedPeerRate;

  boolean canAcceptPartials = true;
  boolean doCallsThrow;
  boolean isWarmUpFatal;
  boolean isUdfWarmUpFatal;
  boolean areResidentsExemptFromFaults;
  int poisonViewId;

  /** The number of tables whose UDFs fit the heap of an executor. */
  int maxModelCount = Integer.MAX_VALUE;

  /** The number of versions of a UDF that fit the heap of any executor. */
  int maxVersionCount = Integer.MAX_VALUE;

  /** The number of tasks with UDFs after which an executor hangs. */
  int maxUdfTaskCount = Integer.MAX_VALUE;

  /** The duration of each executor's first call of each UDF. */
  long initializerNanos;

  /** Whether that call is known to run a static initializer, and so reports no cost. */
  boolean isInitializerStatic;

  /** The number of tasks with UDFs that an executor runs before a filter lets it make that call. */
  int filteredTaskCount;

  /** The cost of decompressing a batch for a part of its records. */
  long rereadNanos;

  /** If above 0, the duration of the UDF call for the record at offset 0. */
  long firstRecordNanos;

  int largestMessageBytes;
  long sentBytes;
  int peakInboxSize;
  int loadedPlanCount;
  long residentCpuNanos;
  int attemptCount;
  int failedTaskCount;
  int declinedTaskCount;
  long partialBytesPerRecord;
  long longestTaskNanos;
  long workerCpuNanos;
  long workerMillis;
  int peakWorkerCount;

  private final List<FakeExecutor> executors = new ArrayList<>();
  private int nextOffset;
  private int openJobCount;
  private final int configuredResidentCount;
  private int targetResidentCount;
  private int residentCount;
  private long lastResidentId;
  private List<Job> sliceJobs = List.of();
  private long sliceEndMillis;

  RouterFixture(RouterConfig config, long seed) {
    random = new Random(seed);
    configuredResidentCount = config.residentCount();
    targetResidentCount = configuredResidentCount;
    residentCount = configuredResidentCount;
    router = new Router(config, cluster, time, time, new PrometheusRegistry(), this);
    router.addLauncher(launcher);
    router.start();
    for (int index = 0; index < config.residentCount(); index++) {
      connectExecutor(++lastResidentId, ExecutorRole.RESIDENT);
    }
    time.runFor(1_000);
  }

  FakeExecutor connectExecutor(long workerId, ExecutorRole role) {
    FakeExecutor executor = new FakeExecutor(this, workerId, role);
    executors.add(executor);
    return executor;
  }

  long getOneWayNanos(ExecutorRole role) {
    return (role == ExecutorRole.RESIDENT ? MILLISECOND : workerRoundTripNanos) / 2;
  }

  void removeExecutor(FakeExecutor executor) {
    executors.remove(executor);
    launcher.killWorker(executor.workerId);
    if (executor.isResident) {
      residentCount--;
      startMissingResident();
    }
  }

  /** An evicted executor ends when its connection closes. */
  @Override
  public void kill(long workerId) {}

  @Override
  public OptionalInt findExitCode(long workerId) {
    Integer exitCode = exitCodesByWorkerId.get(workerId);
    return exitCode == null ? OptionalInt.empty() : OptionalInt.of(exitCode);
  }

  @Override
  public void setSpareCount(int count) {
    targetResidentCount = configuredResidentCount + count;
    startMissingResident();
  }

  private void startMissingResident() {
    if (residentCount < targetResidentCount) {
      residentCount++;
      time.schedule(
          300 * MILLISECOND, () -> connectExecutor(++lastResidentId, ExecutorRole.RESIDENT));
    }
  }

  List<FakeExecutor> getExecutors() {
    return List.copyOf(executors);
  }

  List<FakeExecutor> getWorkers() {
    return executors.stream().filter(executor -> executor.role == ExecutorRole.OWNED).toList();
  }

  /** Returns a chunk with batches of the given sizes, at the next offsets. */
  InputChunk createChunk(int... recordCounts) {
    List<InputBatch> batches = new ArrayList<>();
    for (int recordCount : recordCounts) {
      batches.add(
          new InputBatch(0, Math.min(recordCount, maxBatchBytes), 0, nextOffset, recordCount));
      nextOffset += recordCount;
    }
    return InputChunk.create(nextOffset, time.getWallMillis(), batches);
  }

  Job openJob(long endMillis) {
    return openJob(FakeCluster.PLAN, endMillis);
  }

  Job openJob(TablePlan plan, long endMillis) {
    openJobCount++;
    return router.openJob(
        plan,
        endMillis,
        new JobListener() {
          @Override
          public void onPartial(ByteBuffer partial) {
            recordCoverage(new WireReader(partial));
          }

          @Override
          public boolean canAcceptPartials() {
            return canAcceptPartials;
          }

          @Override
          public void onCovered() {
            openJobCount--;
            if (scanPlans.contains(plan)) {
              delaysMillis.add(time.getWallMillis() - endMillis);
            }
          }
        });
  }

  /** Adds a closed job with one chunk. */
  void submitJob(int... recordCounts) {
    Job job = openJob(time.getWallMillis());
    job.addChunk(createChunk(recordCounts));
    job.close();
  }

  /** Adds a closed job with one batch of {@code batchBytes}. */
  void submitBatch(int recordCount, int batchBytes) {
    var batch = new InputBatch(0, batchBytes, 0, nextOffset, recordCount);
    nextOffset += recordCount;
    Job job = openJob(time.getWallMillis());
    job.addChunk(InputChunk.create(nextOffset, time.getWallMillis(), List.of(batch)));
    job.close();
  }

  /** Adds a closed job of the second table. */
  Job submitOtherJob(int recordCount) {
    Job job = openJob(FakeCluster.OTHER_PLAN, time.getWallMillis());
    job.addChunk(
        createChunk(
            IntStream.range(0, Math.ceilDiv(recordCount, MAX_BATCH_BYTES))
                .map(index -> Math.min(MAX_BATCH_BYTES, recordCount - index * MAX_BATCH_BYTES))
                .toArray()));
    job.close();
    return job;
  }

  void runLoad(double rate, long durationMillis) {
    runLoad(_ -> rate, durationMillis);
  }

  /** Sends batches as a Poisson process whose rate is a function of the elapsed milliseconds. */
  void runLoad(LongToDoubleFunction rates, long durationMillis) {
    for (long millis = 0; millis < durationMillis; millis += STEP_MILLIS) {
      if (time.getWallMillis() >= sliceEndMillis) {
        closeSlice();
        sliceEndMillis = (time.getWallMillis() / 1_000 + 1) * 1_000;
        sliceJobs = scanPlans.stream().map(plan -> openJob(plan, sliceEndMillis)).toList();
      }
      double meanBatchCount = rates.applyAsDouble(millis) * STEP_MILLIS / 1e3 / BATCH_RECORD_COUNT;
      int batchCount = 0;
      for (double sum = random.nextExponential(); sum < meanBatchCount; batchCount++) {
        sum += random.nextExponential();
      }
      int[] recordCounts = random.ints(batchCount, 1, 2 * BATCH_RECORD_COUNT).toArray();
      InputChunk chunk = createChunk(recordCounts);
      InputChunk visibleChunk = scaleChunk(chunk);
      cluster.queuedRecordCount += visibleChunk.recordCount();
      double peerRate = fixedPeerRate > 0 ? fixedPeerRate : rates.applyAsDouble(millis);
      int peerCount =
          (int)
              ((cluster.getMembership().getLiveMembers().size() - 1)
                  * peerRate
                  * STEP_MILLIS
                  / 1e3);
      cluster.inputListener.accept(
          1, InputChunk.create(0, 0, List.of(new InputBatch(0, peerCount, 0, 0, peerCount))));
      cluster.inputListener.accept(1, visibleChunk);
      sliceJobs.getFirst().addChunk(chunk);
      sliceJobs.stream().skip(1).forEach(job -> job.addChunk(createChunk(recordCounts)));
      time.runFor(STEP_MILLIS);
      workerMillis += (long) STEP_MILLIS * launcher.getWorkerCount();
      peakWorkerCount = Math.max(peakWorkerCount, launcher.getWorkerCount());
    }
  }

  private InputChunk scaleChunk(InputChunk chunk) {
    int count = (int) (visibleLoadShare * chunk.recordCount());
    return visibleLoadShare == 1
        ? chunk
        : InputChunk.create(0, 0, List.of(new InputBatch(0, count, 0, 0, count)));
  }

  /** Rises from the normal to the peak rate in 2 s. */
  void runRamp() {
    runLoad(millis -> NORMAL_RATE + (PEAK_RATE - NORMAL_RATE) * (millis / 2_000.0), 2_000);
  }

  /** Runs until the burst plan is in its steady state, and forgets the delays so far. */
  void enterBurst() {
    runLoad(NORMAL_RATE, 6_000);
    runRamp();
    runLoad(PEAK_RATE, 5_000);
    delaysMillis.clear();
  }

  long getWorstDelayMillis() {
    return delaysMillis.stream().mapToLong(delay -> delay).max().orElseThrow();
  }

  /** Lets the remaining jobs finish, and checks that each record was reported once. */
  void assertExactCoverage() {
    closeSlice();
    for (int seconds = 0; seconds < 600 && openJobCount > 0; seconds++) {
      time.runFor(1_000);
    }
    assertThat(openJobCount).isZero();
    assertThat(coveredOffsets.cardinality()).isEqualTo(nextOffset);
    assertThat(router.getStatus().backlogRecordCount()).isZero();
  }

  private void closeSlice() {
    sliceJobs.forEach(Job::close);
  }

  private void recordCoverage(WireReader partial) {
    partial.readVarLong();
    while (partial.remaining() > 0) {
      int startOffset = partial.readVarInt();
      int endOffset = startOffset + partial.readVarInt();
      if (endOffset == startOffset) {
        return;
      }
      if (!coveredOffsets.get(startOffset, endOffset).isEmpty()) {
        throw new AssertionError("offsets " + startOffset + " to " + endOffset + " overlap");
      }
      coveredOffsets.set(startOffset, endOffset);
      deadLetterOffsets.set(startOffset, endOffset, partial.readBoolean());
    }
  }
}
