package dev.spillway.dataflow.combine;

import dev.spillway.dataflow.routing.task.UdfPool;
import dev.spillway.dataflow.table.LocalMirrors;
import dev.spillway.engine.plan.ExpensiveCalls;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.Unnest;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.window.Slice;
import dev.spillway.transport.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which views of a table share a scan. All do, until an expensive view makes a scan late.
 * Then the expensive views get scans of their own, so that they delay only themselves. Views of
 * different {@link UdfPool}s never share one. Nor does a view that waits for a joined table share
 * one with a view that does not.
 */
final class ScanPlanner {
  /** Scans are shared again this long after the last late one. */
  private static final long SEPARATION_MILLIS = 5000;

  private final Clock clock;
  private final LocalMirrors mirrors;
  private final Predicate<OutputId> isWaiting;
  private final Map<Integer, Long> separationEndByTableId = new HashMap<>();

  /** The slices with a record whose groups are too large for one scan of all views. */
  private final Map<Slice, Integer> maxViewCountBySlice = new HashMap<>();

  /**
   * One pass over the input.
   *
   * @param outputIds the outputs that take their contributions from it
   * @param expensiveViewIds the views whose cost per record has no bound
   */
  record Scan(TablePlan plan, Set<OutputId> outputIds, Set<OutputId> expensiveViewIds) {}

  /** {@code isWaiting} selects the {@link dev.spillway.log.state.WaitingViews}. */
  ScanPlanner(Clock clock, LocalMirrors mirrors, Predicate<OutputId> isWaiting) {
    this.isWaiting = isWaiting;
    this.mirrors = mirrors;
    this.clock = clock;
  }

  void separate(int tableId) {
    separationEndByTableId.put(tableId, clock.getMonotonicMillis() + SEPARATION_MILLIS);
  }

  /**
   * Makes the scans of {@code slice} smaller than {@code scan}. Returns false if that is
   * impossible, because it has one view or the views' dead letters need one scan.
   */
  boolean tryDivide(Slice slice, Scan scan) {
    int viewCount = scan.plan.views().size();
    if (viewCount <= 1 || isJoint(slice)) {
      return false;
    }
    // With powers of two, each new scan lies within an earlier one.
    maxViewCountBySlice.merge(slice, Integer.highestOneBit(viewCount - 1), Math::min);
    return true;
  }

  void removeCompleteSlices() {
    maxViewCountBySlice.keySet().removeIf(slice -> slice.listPendingOutputIds().isEmpty());
  }

  boolean isSeparated(int tableId) {
    separationEndByTableId.values().removeIf(endMillis -> endMillis <= clock.getMonotonicMillis());
    return separationEndByTableId.containsKey(tableId);
  }

  /**
   * Returns scans that cover the pending outputs of {@code slice}, the expensive ones first. Cheap
   * views always stay together, so that executors see few different plans.
   */
  List<Scan> listScans(Slice slice) {
    Set<OutputId> pendingIds = slice.listPendingOutputIds();
    boolean isJoint = isJoint(slice);
    boolean isSeparated = !isJoint && isSeparated(slice.tableId());
    boolean hasSeveralPools = UdfPool.groupViews(slice.plan().views()).size() > 1;
    Map<Object, List<ViewDefinition>> viewsByScanKey = new LinkedHashMap<>();
    List<ViewDefinition> sharedViews = new ArrayList<>();
    for (ViewDefinition view : slice.plan().views()) {
      List<Expression> calls = listExpensiveCalls(view);
      boolean canShare = !isSeparated && !(hasSeveralPools && view.callsUdf());
      List<String> missingMirrors = mirrors.listMissingMirrors(view, slice.startMillis());
      if (!missingMirrors.isEmpty() || (isWaiting.test(view.getOutputId()) && hasJoin(view))) {
        // For a view that is complete or dropped, the version may never exist again.
        if (pendingIds.contains(view.getOutputId())) {
          viewsByScanKey
              .computeIfAbsent(List.of(missingMirrors, calls), _ -> new ArrayList<>())
              .add(view);
        }
      } else if (calls.isEmpty()
          || isJoint
          || (canShare && pendingIds.contains(view.getOutputId()))) {
        sharedViews.add(view);
      } else if (pendingIds.contains(view.getOutputId())) {
        // Views with the same calls stay together, because an executor evaluates a call once.
        Object key = isSeparated ? calls : UdfPool.forViews(List.of(view));
        viewsByScanKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(view);
      }
    }
    List<Scan> scans = new ArrayList<>();
    viewsByScanKey.values().forEach(views -> addScans(slice, views, false, scans));
    addScans(slice, sharedViews, true, scans);
    scans.removeIf(scan -> Collections.disjoint(scan.outputIds, pendingIds));
    return scans;
  }

  /** Adds at least one scan. The first has the table's dead letters, if any does. */
  private void addScans(
      Slice slice, List<ViewDefinition> views, boolean hasTableDeadLetters, List<Scan> scans) {
    int maxViewCount = maxViewCountBySlice.getOrDefault(slice, Math.max(1, views.size()));
    for (int start = 0; start == 0 || start < views.size(); start += maxViewCount) {
      List<ViewDefinition> part =
          views.subList(start, Math.min(views.size(), start + maxViewCount));
      scans.add(createScan(slice, part, hasTableDeadLetters && start == 0));
    }
  }

  private static boolean hasJoin(ViewDefinition view) {
    return !view.listLookups().isEmpty() || !Projection.collect(view).isEmpty();
  }

  private static boolean isJoint(Slice slice) {
    return slice.hasJointDeadLetters()
        && slice.listPendingOutputIds().contains(new OutputId.DeadLetters(slice.tableId()));
  }

  private static Scan createScan(
      Slice slice, List<ViewDefinition> views, boolean hasTableDeadLetters) {
    Set<OutputId> outputIds = new HashSet<>();
    Set<OutputId> expensiveViewIds = new HashSet<>();
    for (ViewDefinition view : views) {
      outputIds.add(view.getOutputId());
      if (!listExpensiveCalls(view).isEmpty()) {
        expensiveViewIds.add(view.getOutputId());
      }
    }
    if (hasTableDeadLetters) {
      outputIds.add(new OutputId.DeadLetters(slice.tableId()));
    }
    TablePlan whole = slice.plan();
    TablePlan plan = views.size() == whole.views().size() ? whole : whole.withViews(views);
    return new Scan(plan, outputIds, expensiveViewIds);
  }

  /** The collection of an UNNEST counts as such a call. */
  private static List<Expression> listExpensiveCalls(ViewDefinition view) {
    return Stream.concat(
            view.unnest().map(Unnest::collection).stream(),
            ExpensiveCalls.streamCalls(view.listRecordExpressions()))
        .distinct()
        .toList();
  }
}
