package dev.spillway.dataflow.combine;

import dev.spillway.dataflow.exchange.Assignment;
import dev.spillway.dataflow.exchange.Outbox;
import dev.spillway.dataflow.exchange.Source;
import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.WaitingViews;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.Slice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs the {@link UnitJob}s for this node's own input, and for shards that owners ask for. */
public final class UnitCoordinator {
  /** A job that runs this long after its input was complete is late. */
  private static final long LATE_MILLIS = 200;

  /** A unit that is still missing this long after its slice is hedged whatever the budget. */
  private static final long UNLIMITED_HEDGE_MILLIS = 1000;

  /**
   * For this long after this node was late itself, a late peer is probably draining the same
   * backlog, and a hedge would take the workers that the peer can borrow.
   */
  private static final long CATCH_UP_MILLIS = 2500;

  /** Without a partial for this long, the node lets its requesters ask other nodes. */
  private static final long STALL_MILLIS = 1000;

  /** A job that loses more may hold a poison record, which must cost only the views at fault. */
  private static final int MAX_LOST_EXECUTORS = 2;

  /**
   * Each further scan sends, decompresses and decodes the input again. Below this cost, that takes
   * over a tenth of the capacity from a table that is already late. See journal/scan-separation.md.
   */
  private static final double MIN_SEPARATION_NANOS_PER_RECORD = 50_000;

  /** A job that is this late shows an overload. At the onset of a burst, workers arrive sooner. */
  private static final long OVERLOAD_MILLIS = 1500;

  /** In an overload, the other views' delay is worth a further scan beside a UDF of this cost. */
  private static final double MIN_OVERLOAD_SEPARATION_NANOS_PER_RECORD = 10_000;

  /**
   * For this long after a registration, one chunk can hold seconds of the producers' backlog, and a
   * failed speculation would compute all of it twice.
   */
  private static final long BACKLOG_MILLIS = 1000;

  private final NodeContext context;
  private final UnitJob.Dependencies dependencies;
  private final ScanPlanner scans;
  private final HedgeBudget budget = new HedgeBudget();
  private final List<UnitJob> jobs = new ArrayList<>();

  /** When this node's own input of each output was last late. */
  private final Map<OutputId, Long> lastLateMillisByOutputId = new HashMap<>();

  /** The own jobs whose slice is open. */
  private final List<UnitJob> openJobs = new ArrayList<>();

  /** The shards of an overdue leader's units whose slice is open. */
  private final List<UnitJob> earlyShardJobs = new ArrayList<>();

  /** {@code maxKeyCount} is the limit of the keys that one table may hold for an open window. */
  public UnitCoordinator(NodeContext context, JobRunner runner, Outbox outbox, long maxKeyCount) {
    this.context = context;
    Speculator speculator = new Speculator(runner, context.metrics());
    dependencies =
        new UnitJob.Dependencies(
            context,
            runner,
            outbox,
            speculator,
            new EventTimeReporter(context),
            maxKeyCount,
            new HashMap<>(),
            this::divideJob);
    scans =
        new ScanPlanner(
            context.clock(),
            context.mirrors(),
            id -> context.getState().getWaitingViews().contains(id));
  }

  /** Starts work on this node's own input as soon as it commits. */
  public void addInput(Slice slice, SliceInput unit, InputChunk chunk) {
    int nodeCount = Math.max(1, context.getMembership().getLiveMembers().size());
    budget.addInput(chunk.recordCount(), nodeCount, context.getMonotonicMillis());
    if (unit.incarnation() != context.incarnation()) {
      return;
    }
    boolean hasJob = false;
    for (UnitJob job : openJobs) {
      if (job.getSlice() == slice) {
        job.addNewChunks();
        hasJob = true;
      }
    }
    if (!hasJob) {
      Source.UnitPart part = Source.UnitPart.forWholeUnit(slice, unit);
      WaitingViews waitingViews = context.getState().getWaitingViews();
      for (ScanPlanner.Scan scan : listScans(slice)) {
        // The input of a waiting view stays on disk until an owner asks for it.
        if (!scan.outputIds().stream().allMatch(waitingViews::contains)) {
          openJob(slice, unit, part, scan);
        }
      }
    }
  }

  private List<ScanPlanner.Scan> listScans(Slice slice) {
    if (context.getState().getWaitingViews().isAnyInPlan(slice)) {
      scans.separate(slice.tableId());
    }
    return scans.listScans(slice);
  }

  /** Offers a chunk that has not committed yet to the {@link Speculator}. */
  public void speculate(long chunkId, List<BatchDescriptor> batches) {
    if (context.hasRegisteredWithin(BACKLOG_MILLIS)) {
      return;
    }
    for (UnitJob job : openJobs) {
      Slice slice = job.getSlice();
      if (!job.hasDeadLetters() && !job.isWaiting() && job.getScan().plan().equals(slice.plan())) {
        dependencies.speculator().startIfDue(slice, context.getTimeMillis(), chunkId, batches);
      }
    }
  }

  /** Closes the jobs whose slice has closed, and cancels those whose functions were rebound. */
  public void applyState() {
    if (!context.getState().getWaitingViews().isEmpty()) {
      jobs.stream().filter(UnitJob::isOutdated).toList().forEach(this::cancel);
    }
    openJobs.forEach(UnitJob::closeIfComplete);
    openJobs.removeIf(UnitJob::isClosed);
    earlyShardJobs.forEach(UnitJob::closeIfComplete);
    earlyShardJobs.removeIf(UnitJob::isClosed);
  }

  /**
   * Starts this node's shards of the open units of {@code leader}, whose feed is overdue. Nothing
   * commits until a successor is elected, so the executors are idle now, and have a backlog then.
   */
  void startEarlyShards(Member leader) {
    Assignment assignment = new Assignment(context.getState());
    for (Slice slice : context.getState().getWindows().getSlices()) {
      SliceInput unit = slice.isClosed() ? null : slice.findUnit(leader.incarnation()).orElse(null);
      if (unit == null || context.getState().getWaitingViews().isAnyInPlan(slice)) {
        continue;
      }

      for (int shard = 0; shard < Source.UnitPart.getShardCount(unit); shard++) {
        Source.UnitPart part = Source.UnitPart.forWholeUnit(slice, unit).withShard(shard);
        if (assignment.listShardProducers(part).getFirst().incarnation() == context.incarnation()
            && earlyShardJobs.stream()
                .noneMatch(job -> job.getSlice() == slice && job.getPart().equals(part))
            && budget.trySpend(part.getRecordCount(unit))) {
          listScans(slice).forEach(scan -> openJob(slice, unit, part, scan));
        }
      }
    }
    earlyShardJobs.forEach(UnitJob::flush);
  }

  /** Ends the jobs of {@link #startEarlyShards}, because the leader has continued. */
  void cancelEarlyShards() {
    List.copyOf(earlyShardJobs).forEach(this::cancel);
  }

  /** Starts to compute what {@code interval} lacks of a unit. Returns whether that is under way. */
  public boolean compute(PendingInterval interval, Source.UnitPart part) {
    Slice slice =
        interval.getSlices().stream()
            .filter(other -> other.startMillis() == part.sliceStartMillis() && other.isClosed())
            .findAny()
            .orElse(null);
    SliceInput unit = slice == null ? null : slice.findUnit(part.incarnation()).orElse(null);
    if (slice == null || unit == null) {
      return false;
    }
    OutputId outputId = interval.outputId();
    for (UnitJob job : jobs) {
      if (job.computes(slice, part, outputId)) {
        return isProgressing(job);
      }
    }
    if (part.isWhole()
        ? part.incarnation() != context.incarnation()
        : !admitShard(interval, slice, unit, part)) {
      return false;
    }
    for (ScanPlanner.Scan scan : listScans(slice)) {
      if (scan.outputIds().contains(outputId)) {
        openJob(slice, unit, part, scan);
      }
    }
    return true;
  }

  /** A job that waits behind others of its table counts as progressing while they do. */
  private boolean isProgressing(UnitJob job) {
    long progressMillis =
        Math.max(
            job.getCloseMillis(),
            dependencies
                .lastPartialMillisByTableId()
                .getOrDefault(job.getSlice().tableId(), job.getCloseMillis()));
    return !job.isWaiting() && context.getMonotonicMillis() - progressMillis < STALL_MILLIS;
  }

  /**
   * The first node to return after a restart is asked for all shards, until the others are back.
   */
  public void cancelMovedShards() {
    Assignment assignment = new Assignment(context.getState());
    for (UnitJob job : List.copyOf(jobs)) {
      if (!job.getPart().isWhole()
          && !job.hasPartials()
          && assignment.listShardProducers(job.getPart()).getFirst().incarnation()
              != context.incarnation()) {
        cancel(job);
      }
    }
  }

  /** Recomputation is always admitted. A hedge must not delay this node's own input. */
  private boolean admitShard(
      PendingInterval interval, Slice slice, SliceInput unit, Source.UnitPart part) {
    boolean isHedge =
        interval.getGeneration() == 0
            && context
                .getMembership()
                .findByIncarnation(part.incarnation())
                .filter(Member::isResponsive)
                .isPresent();
    if (!isHedge) {
      return true;
    }
    for (UnitJob job : jobs) {
      if (job.getPart().isWhole()
          && isLate(job)
          && job.getScan().outputIds().contains(interval.outputId())) {
        return false;
      }
    }
    return context.getState().getTimeMillis() - slice.endMillis() > UNLIMITED_HEDGE_MILLIS
        || (!lastLateMillisByOutputId.containsKey(interval.outputId())
            && budget.trySpend(part.getRecordCount(unit)));
  }

  /** Cancels the work that no output needs, and separates the scans that are late. */
  public void runMaintenance() {
    dependencies.speculator().cancelDecided(context.getState().getNodes()::isDecided);
    jobs.removeIf(UnitJob::isFinished);
    scans.removeCompleteSlices();
    dependencies
        .lastPartialMillisByTableId()
        .values()
        .removeIf(millis -> context.getMonotonicMillis() - millis > STALL_MILLIS);
    long nowMillis = context.getMonotonicMillis();
    lastLateMillisByOutputId.values().removeIf(millis -> nowMillis - millis > CATCH_UP_MILLIS);
    for (UnitJob job : jobs) {
      if (job.getPart().isWhole() && isLate(job)) {
        job.getScan().outputIds().forEach(id -> lastLateMillisByOutputId.put(id, nowMillis));
      }
      if (!job.getScan().expensiveViewIds().isEmpty()
          && (mayHoldPoison(job)
              || (isLate(job) && (isSeparationCheap(job) || !isProgressing(job))))) {
        scans.separate(job.getSlice().tableId());
      }
    }
    List.copyOf(jobs).forEach(this::replanJob);
  }

  /** Workers that are killed together do not make the plan slow. */
  private boolean mayHoldPoison(UnitJob job) {
    return job.getLostExecutorCount() > MAX_LOST_EXECUTORS
        && dependencies.runner().isSlow(job.getScan().plan());
  }

  private boolean isSeparationCheap(UnitJob job) {
    TablePlan plan = job.getScan().plan();
    boolean isOverloaded = context.getMonotonicMillis() - job.getCloseMillis() > OVERLOAD_MILLIS;
    double minNanos =
        isOverloaded && plan.callsUdf()
            ? MIN_OVERLOAD_SEPARATION_NANOS_PER_RECORD
            : MIN_SEPARATION_NANOS_PER_RECORD;
    return dependencies.runner().isSlow(plan)
        || dependencies.runner().getNanosPerRecord(plan) >= minNanos;
  }

  private void replanJob(UnitJob job) {
    Slice slice = job.getSlice();
    ScanPlanner.Scan scan = job.getScan();
    Set<OutputId> pendingIds = slice.listPendingOutputIds();
    if (Collections.disjoint(scan.outputIds(), pendingIds)) {
      cancel(job);
      return;
    }
    job.resumeIfReady();
    List<OutputId> blockedIds = job.listViewsWithoutVersion();
    if (!blockedIds.isEmpty() && (!job.isWaiting() || !pendingIds.containsAll(blockedIds))) {
      // This host has lost a version. The other views of the scan must not wait for it.
      cancel(job);
      takeOverOutputs(job, scans.listScans(slice));
      return;
    }
    if (job.isWaiting()) {
      return;
    }
    if (pendingIds.containsAll(scan.expensiveViewIds())
        && (scan.expensiveViewIds().isEmpty() || !scans.isSeparated(slice.tableId()))) {
      return;
    }
    List<ScanPlanner.Scan> parts = scans.listScans(slice);
    parts.removeIf(part -> Collections.disjoint(part.outputIds(), scan.outputIds()));
    // The job keeps its progress if its expensive views stay together. Its cheap ones run again.
    if (!parts.removeIf(part -> part.expensiveViewIds().equals(scan.expensiveViewIds()))) {
      cancel(job);
    }
    takeOverOutputs(job, parts);
  }

  /** Opens a job for each of {@code parts} that has an output of {@code job}. */
  private void takeOverOutputs(UnitJob job, List<ScanPlanner.Scan> parts) {
    for (ScanPlanner.Scan part : parts) {
      if (job.releaseOutputs(part.outputIds())) {
        openJob(job.getSlice(), job.getUnit(), job.getPart(), part);
      }
    }
  }

  /** Replaces a job by scans of fewer views, because one record's groups are too large for it. */
  private void divideJob(UnitJob job) {
    if (scans.tryDivide(job.getSlice(), job.getScan())) {
      cancel(job);
      takeOverOutputs(job, scans.listScans(job.getSlice()));
    }
  }

  public void cancelAll() {
    dependencies.speculator().cancelDecided(_ -> true);
    jobs.forEach(UnitJob::cancel);
  }

  /** Adds the keys of the open slices. Their memory is in the pool. */
  public void addMemoryUsage(MemoryUsage usage) {
    openJobs.forEach(job -> usage.addKeyCount(job.getSlice().tableId(), job.getKeyCount()));
  }

  private boolean isLate(UnitJob job) {
    return job.isClosed()
        && !job.isFinished()
        && context.getMonotonicMillis() - job.getCloseMillis() > LATE_MILLIS;
  }

  private void cancel(UnitJob job) {
    job.cancel();
    jobs.remove(job);
    openJobs.remove(job);
    earlyShardJobs.remove(job);
  }

  private void openJob(Slice slice, SliceInput unit, Source.UnitPart part, ScanPlanner.Scan scan) {
    UnitJob job = new UnitJob(dependencies, slice, unit, part, scan);
    jobs.add(job);
    job.addNewChunks();
    job.closeIfComplete();
    if (!job.isClosed()) {
      (part.isWhole() ? openJobs : earlyShardJobs).add(job);
    }
  }
}
