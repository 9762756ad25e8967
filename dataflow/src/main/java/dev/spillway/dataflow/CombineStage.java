package dev.spillway.dataflow;

import dev.spillway.dataflow.Source.UnitPart;
import dev.spillway.dataflow.admission.MemoryUsage;
import dev.spillway.log.state.CoverUnit;
import dev.spillway.log.state.PendingWindow;
import dev.spillway.log.state.Slice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** Keeps one {@link UnitJob} for each cover unit and lane that is assigned to this node. */
final class CombineStage {
  private final NodeContext context;
  private final Outbox outbox;
  private final DataflowConfig config;

  /** A finished job stays until its slice is done, so that it is not opened again. */
  private final Map<JobKey, UnitJob> jobs = new LinkedHashMap<>();

  private final List<UnitJob> openJobs = new ArrayList<>();

  private record JobKey(int tableId, UnitPart part) {}

  CombineStage(NodeContext context, Outbox outbox, DataflowConfig config) {
    this.config = config;
    this.context = context;
    this.outbox = outbox;
  }

  /** Starts work on this node's own input as soon as it commits. */
  void addInput(Slice slice, CoverUnit unit) {
    if (unit.incarnation() == context.incarnation()) {
      openJob(slice, unit, UnitPart.forWholeUnit(slice, unit));
    }
  }

  /**
   * Opens a job for every part that this node should compute. A started lane that has moved
   * elsewhere keeps running here too: it is probably further along, and the owner takes the first
   * copy. The lanes of a delivered unit are computed only on request.
   */
  void openAssignedJobs(DeliveredUnits delivered) {
    // The first node to return after a restart is assigned all lanes, until the others are back.
    removeJobs(
        (key, job) ->
            !job.isWhole() && !job.hasPartials() && !isAssignedHere(job.getSlice(), key.part));
    Assignment assignment = context.getAssignment();
    for (Slice slice : context.getState().getWindows().getSlices()) {
      for (CoverUnit unit : slice.getUnits()) {
        for (UnitPart part : assignment.listParts(slice, unit)) {
          if (isAssignedHere(slice, part) && (part.isWhole() || !delivered.contains(slice, unit))) {
            openJob(slice, unit, part);
          }
        }
      }
    }
  }

  /**
   * Opens the job for a lane that an owner lacks, unless it is running or its output is retained.
   */
  void openRequestedJob(ContributionId id) {
    Assignment assignment = context.getAssignment();
    PendingWindow window = assignment.findPendingWindow(id.target());
    if (window == null
        || !(id.source() instanceof UnitPart part)
        || part.isWhole()
        || outbox.contains(id)) {
      return;
    }
    JobKey key = new JobKey(window.getSlices().getFirst().tableId(), part);
    if (jobs.computeIfPresent(key, (_, job) -> job.isFinished() ? null : job) != null) {
      return;
    }
    for (Slice slice : window.getSlices()) {
      if (slice.startMillis() == part.sliceStartMillis()) {
        slice
            .findUnit(part.incarnation())
            .filter(unit -> assignment.listParts(slice, unit).contains(part))
            .filter(_ -> isAssignedHere(slice, part))
            .ifPresent(unit -> openJob(slice, unit, part));
      }
    }
  }

  private boolean isAssignedHere(Slice slice, UnitPart part) {
    Assignment assignment = context.getAssignment();
    return assignment.getProducer(part).incarnation() == context.incarnation()
        && !assignment.listPendingOutputs(slice).isEmpty();
  }

  /** Returns the open slices in which this node has input, and so far only valid input. */
  List<Slice> listSlicesWithoutDeadLetters() {
    List<Slice> slices = new ArrayList<>();
    for (UnitJob job : openJobs) {
      if (job.isWhole() && !job.hasDeadLetters()) {
        slices.add(job.getSlice());
      }
    }
    return slices;
  }

  void closeCompleteJobs() {
    openJobs.forEach(UnitJob::closeIfComplete);
    openJobs.removeIf(UnitJob::isClosed);
  }

  void removeCommitted() {
    Collection<Slice> pendingSlices = context.getState().getWindows().getSlices();
    removeJobs((_, job) -> !pendingSlices.contains(job.getSlice()));
  }

  private void removeJobs(BiPredicate<JobKey, UnitJob> isUnneeded) {
    for (var iterator = jobs.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<JobKey, UnitJob> entry = iterator.next();
      if (entry.getValue().isClosed() && isUnneeded.test(entry.getKey(), entry.getValue())) {
        entry.getValue().cancel();
        iterator.remove();
      }
    }
  }

  void cancelAll() {
    jobs.values().forEach(UnitJob::cancel);
  }

  void addMemoryUsage(MemoryUsage usage) {
    jobs.forEach((key, job) -> usage.add(key.tableId, job.getTableSize()));
  }

  private void openJob(Slice slice, CoverUnit unit, UnitPart part) {
    JobKey key = new JobKey(slice.tableId(), part);
    UnitJob job = jobs.get(key);
    if (job == null) {
      job = new UnitJob(context, outbox, slice, unit, part, config);
      jobs.put(key, job);
      openJobs.add(job);
    }
    job.addNewChunks();
  }
}
