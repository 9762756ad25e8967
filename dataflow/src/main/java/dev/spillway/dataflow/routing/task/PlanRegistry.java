package dev.spillway.dataflow.routing.task;

import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.Stall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The plans that are deployed or still have jobs on this node. */
public final class PlanRegistry {

  private final Map<TablePlan, RoutedPlan> plans = new LinkedHashMap<>();
  public final ClusterDemand clusterDemand = new ClusterDemand();
  private int lastPlanId;

  public static List<TablePlan> getTablePlans(Catalog catalog, int featureLevel) {
    return catalog.tables().stream()
        .flatMap(
            table ->
                UdfPool.splitPlan(catalog.getTablePlan(table).withFeatureLevel(featureLevel))
                    .stream())
        .toList();
  }

  public RoutedPlan register(TablePlan plan) {
    RoutedPlan routed = plans.get(plan);
    if (routed == null) {
      routed = new RoutedPlan(++lastPlanId, plan);
      // UDFs dominate the cost, so another subset of the table's views is the best first estimate.
      for (RoutedPlan other : plans.values()) {
        if (other.getTableId() == routed.getTableId()
            && other.isMeasured()
            && other.plan.callsUdf() == plan.callsUdf()) {
          routed.recordWarmUp(
              (long) (other.getNanosPerRecord() * countUdfViews(plan) / countUdfViews(other.plan)));
        }
      }
      plans.put(plan, routed);
    }
    return routed;
  }

  /** Returns at least 1. */
  private static long countUdfViews(TablePlan plan) {
    return Math.max(1, plan.views().stream().filter(ViewDefinition::callsUdf).count());
  }

  /** Returns whether a worker should load {@code plan}: it has input here or may get some soon. */
  public boolean isInUse(RoutedPlan plan) {
    return plan.hasInput() || (plan.isDeployed && clusterDemand.hasInput(plan.getTableId()));
  }

  /** The plans of one table call the same UDFs, so a failure of one applies to all. */
  public boolean isWarmUpSafe(RoutedPlan plan) {
    return plan.callsUdf
        ? plans.values().stream()
            .filter(other -> other.getTableId() == plan.getTableId())
            .allMatch(RoutedPlan::isWarmUpSafe)
        : plan.isWarmUpSafe();
  }

  public Collection<RoutedPlan> getPlans() {
    return plans.values();
  }

  /** Registers the plans of {@code catalog}, so that resident executors load them before input. */
  public void deploy(Catalog catalog, int featureLevel) {
    plans.values().forEach(plan -> plan.isDeployed = false);
    getTablePlans(catalog, featureLevel).forEach(plan -> register(plan).isDeployed = true);
  }

  /** Ages the input counts, and passes each plan that is no longer needed to the listener. */
  public void advance(long elapsedNanos, Consumer<RoutedPlan> removalListener) {
    double decay = Nanos.getDecay(elapsedNanos, RoutedPlan.INPUT_MEMORY_SECONDS);
    clusterDemand.decay(decay);
    for (var iterator = plans.values().iterator(); iterator.hasNext(); ) {
      RoutedPlan plan = iterator.next();
      plan.advance(elapsedNanos, decay);
      if (!plan.isDeployed && plan.openJobCount == 0 && !plan.hasInput()) {
        iterator.remove();
        removalListener.accept(plan);
      }
    }
  }

  /** Returns the cost of a record in the cluster's mix of tables, or 0 without input. */
  public double getMeanNanosPerRecord() {
    Map<Integer, Double> nanosByTableId = getNanosPerRecordByTableId();
    return clusterDemand.computeMean(tableId -> nanosByTableId.getOrDefault(tableId, 0.0));
  }

  /** A table without input has the cost of its deployed plans, each of which scans all records. */
  private Map<Integer, Double> getNanosPerRecordByTableId() {
    Map<Integer, Double> nanosByTableId = new HashMap<>();
    Map<Integer, List<RoutedPlan>> activePlansByTableId = new HashMap<>();
    for (RoutedPlan plan : plans.values()) {
      if (plan.isDeployed) {
        nanosByTableId.merge(plan.getTableId(), plan.getNanosPerRecord(), Double::sum);
      }
      if (plan.hasInput()) {
        activePlansByTableId.computeIfAbsent(plan.getTableId(), _ -> new ArrayList<>()).add(plan);
      }
    }
    activePlansByTableId.forEach(
        (tableId, scans) -> nanosByTableId.put(tableId, computeNanosPerRecord(scans)));
    return nanosByTableId;
  }

  /**
   * Divides the recent work of one table's {@code scans} by its recent records. Each view reads
   * each record in one scan, so the scans of one view add up to the table's record count.
   *
   * <p>For example, 100 records had one scan of two views at 5 us, and 300 had a scan per view, at
   * 1 and 5 us. The result is (100 * 5 + 300 * 1 + 300 * 5) / 400 us.
   */
  private static double computeNanosPerRecord(List<RoutedPlan> scans) {
    Map<Integer, Double> recordCountsByViewId = new HashMap<>();
    double tableRecordCount = 0;
    double workNanos = 0;
    for (RoutedPlan scan : scans) {
      // A scan may have only a backlog.
      double recordCount = Math.max(1, scan.recentRecordCount);
      workNanos += scan.isBlocked() ? 0 : recordCount * scan.getNanosPerRecord();
      tableRecordCount = Math.max(tableRecordCount, recordCount);
      for (ViewDefinition view : scan.plan.views()) {
        tableRecordCount =
            Math.max(
                tableRecordCount, recordCountsByViewId.merge(view.id(), recordCount, Double::sum));
      }
    }
    return workNanos / tableRecordCount;
  }

  /** Returns, by table id, the time that one more record takes on {@code coreCount} cores. */
  public Map<Integer, Double> estimateMillisPerRecord(double coreCount) {
    Map<Integer, Double> millisByTableId = getNanosPerRecordByTableId();
    millisByTableId.replaceAll((_, nanos) -> nanos / coreCount / Nanos.MILLISECOND);
    return millisByTableId;
  }

  public boolean isSlow(TablePlan plan) {
    RoutedPlan routed = plans.get(plan);
    return routed != null && routed.isSlow();
  }

  /** Returns 0 for a plan that has no measurement. */
  public double getNanosPerRecord(TablePlan plan) {
    RoutedPlan routed = plans.get(plan);
    return routed == null || !routed.isMeasured() ? 0 : routed.getNanosPerRecord();
  }

  /**
   * Returns the time until each table's backlog is computed on {@code coreCount} cores. With fair
   * sharing, another table delays it by no more than its own backlog.
   */
  public Map<Integer, Long> estimateBacklogMillisByTableId(double coreCount) {
    Map<Integer, Long> nanosByTableId = new HashMap<>();
    for (RoutedPlan plan : plans.values()) {
      nanosByTableId.merge(
          plan.getTableId(), plan.estimateNanos(plan.getActiveBacklogCount()), Long::sum);
    }
    Map<Integer, Long> millisByTableId = new HashMap<>();
    nanosByTableId.forEach(
        (tableId, ownNanos) -> {
          long nanos = 0;
          for (long otherNanos : nanosByTableId.values()) {
            nanos += Math.min(ownNanos, otherNanos);
          }
          millisByTableId.put(tableId, (long) (nanos / coreCount / Nanos.MILLISECOND));
        });
    return millisByTableId;
  }

  public long getBacklogNanos() {
    long nanos = 0;
    for (RoutedPlan plan : plans.values()) {
      nanos += plan.estimateNanos(plan.getActiveBacklogCount());
    }
    return nanos;
  }

  public long getBacklogRecordCount() {
    return plans.values().stream().mapToLong(plan -> plan.backlogRecordCount).sum();
  }

  public List<Stall> listStalls() {
    return plans.values().stream().flatMap(plan -> plan.findStallReport().stream()).toList();
  }
}
