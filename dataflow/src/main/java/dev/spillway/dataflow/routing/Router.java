package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

import dev.spillway.dataflow.routing.executor.ExecutorPool;
import dev.spillway.dataflow.routing.executor.RemoteExecutor;
import dev.spillway.dataflow.routing.executor.RouterMetrics;
import dev.spillway.dataflow.routing.isolation.ExecutorMonitor;
import dev.spillway.dataflow.routing.scaling.ArrivalRate;
import dev.spillway.dataflow.routing.scaling.Launches;
import dev.spillway.dataflow.routing.scaling.NodeHeadroom;
import dev.spillway.dataflow.routing.scaling.RemoteLauncher;
import dev.spillway.dataflow.routing.scaling.Scaler;
import dev.spillway.dataflow.routing.scaling.WorkerFleet;
import dev.spillway.dataflow.routing.scaling.WorkerLauncher;
import dev.spillway.dataflow.routing.scheduling.Dispatcher;
import dev.spillway.dataflow.routing.scheduling.StragglerMonitor;
import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.dataflow.routing.task.JobListener;
import dev.spillway.dataflow.routing.task.PlanRegistry;
import dev.spillway.dataflow.routing.task.RoutedPlan;
import dev.spillway.dataflow.routing.task.RouterEnvironment;
import dev.spillway.dataflow.routing.task.TaskTracker;
import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.transport.Clock;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.Scheduler;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.worker.protocol.CpuSet;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.LauncherRequest;
import dev.spillway.worker.protocol.ResidentControl;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node's jobs on its resident executors and, in a burst, on short-lived workers. A
 * deterministic state machine: after the constructor, every method runs on the main loop.
 */
public final class Router implements JobRunner {
  private static final Logger LOG = LoggerFactory.getLogger(Router.class);

  /** The tick while a result waits for tasks that could be hedged. */
  private static final long URGENT_TICK_NANOS = 5 * MILLISECOND;

  /** A busy node lowers the local capacity to this share of the configured one at most. */
  private static final double MIN_LOCAL_SHARE = 0.75;

  /**
   * Resident executors are spared with this many worker cores per core of demand or local capacity.
   */
  private static final double SPARE_DEMAND_FACTOR = 1.2;

  private static final double SPARE_LOCAL_FACTOR = 5;

  private final RouterConfig config;
  private final RouterEnvironment cluster;
  private final Clock clock;
  private final Scheduler mainLoop;
  private final ResidentControl residents;
  private final RouterMetrics metrics;
  private final ExecutorPool pool = new ExecutorPool();
  private final PlanRegistry plans = new PlanRegistry();
  private final ExecutorMonitor monitor = new ExecutorMonitor(pool, plans);
  private final Dispatcher dispatcher;
  private final ExecutorSupervisor supervisor;
  private final Launches launches;
  private final WorkerFleet fleet;
  private final ArrivalRate arrivals;
  private final ArrivalRate clusterArrivals;
  private final Scaler scaler;
  private final NodeHeadroom headroom;
  private final List<RemoteLauncher> remoteLaunchers = new ArrayList<>();
  private Catalog catalog = Catalog.EMPTY;
  private Membership membership = Membership.EMPTY;
  private int featureLevel;
  private LauncherRequest.Configure launcherConfiguration = LauncherRequest.Configure.EMPTY;
  private CpuSet nodeCpus = CpuSet.UNKNOWN;
  private long lastTickNanos;
  private boolean wasReshaped;

  public Router(
      RouterConfig config,
      ReplicatedLog log,
      Clock clock,
      Scheduler mainLoop,
      PrometheusRegistry registry,
      ResidentControl residents) {
    this(config, new LogRouterEnvironment(log), clock, mainLoop, registry, residents);
  }

  Router(
      RouterConfig config,
      RouterEnvironment cluster,
      Clock clock,
      Scheduler mainLoop,
      PrometheusRegistry registry,
      ResidentControl residents) {
    this.config = config;
    this.cluster = cluster;
    this.clock = clock;
    this.mainLoop = mainLoop;
    this.residents = residents;
    lastTickNanos = clock.getMonotonicNanos();
    metrics = new RouterMetrics(registry);
    dispatcher = new Dispatcher(cluster, clock, mainLoop, pool, residents, metrics);
    launches = new Launches(metrics);
    WorkerFleet.Limits limits =
        new WorkerFleet.Limits(config.minWorkers(), config.maxWorkers(), config.forcedWorkers());
    fleet = new WorkerFleet(limits, cluster, pool, launches, metrics, lastTickNanos);
    supervisor =
        new ExecutorSupervisor(
            config, clock, pool, plans, dispatcher, metrics, new ProcessListener());
    arrivals = new ArrivalRate(lastTickNanos, 0);
    clusterArrivals = new ArrivalRate(lastTickNanos, 0);
    scaler = new Scaler(arrivals, clusterArrivals, lastTickNanos);
    headroom = new NodeHeadroom(config.nodeCores());
  }

  public void start() {
    cluster.followInput(
        (tableId, chunk) ->
            plans.clusterDemand.addInput(tableId, TaskTracker.getPlausibleRecordCount(chunk)));
    tick();
  }

  /** Returns the listener for an authenticated connection from a worker or resident executor. */
  public ConnectionListener acceptWorker(Connection connection, WorkerIdentity identity) {
    return supervisor.accept(connection, identity);
  }

  /** Returns the listener for an authenticated connection from a launcher process. */
  public ConnectionListener acceptLauncher(Connection connection) {
    RemoteLauncher launcher =
        new RemoteLauncher(
            connection, clock, workerId -> launches.fail(workerId, clock.getMonotonicNanos()));
    remoteLaunchers.add(launcher);
    addLauncher(launcher);
    return launcher;
  }

  /** Returns true once for each worker that this router has requested and still expects. */
  public boolean redeemTicket(long workerId) {
    return launches.redeemTicket(workerId);
  }

  public void addLauncher(WorkerLauncher launcher) {
    launches.addLauncher(launcher, clock.getMonotonicNanos());
  }

  /** Takes the load of the node's {@code cpus}, as {@link NodeHeadroom#addSample} describes. */
  public void recordCpuLoad(CpuSet cpus, double busyShare) {
    nodeCpus = cpus;
    headroom.addSample(busyShare);
  }

  @Override
  public Job openJob(TablePlan plan, long endMillis, JobListener listener) {
    int planCount = plans.getPlans().size();
    RoutedPlan routed = plans.register(plan);
    if (plans.getPlans().size() > planCount) {
      assignExecutors();
    }
    return dispatcher.jobs.openJob(routed, endMillis, listener);
  }

  @Override
  public RouterStatus getStatus() {
    long readyResidentCount =
        pool.getExecutors().stream()
            .filter(executor -> executor.isResident && executor.loadingPlans.isEmpty())
            .count();
    return new RouterStatus(
        pool.getWorkerCount(),
        fleet.isReshaped(),
        estimateBacklogMillis(clock.getMonotonicNanos()),
        plans.estimateBacklogMillisByTableId(estimateCores(clock.getMonotonicNanos())),
        plans.getBacklogRecordCount(),
        plans.estimateMillisPerRecord(estimateCores(clock.getMonotonicNanos())),
        (int) readyResidentCount,
        scaler.getOwnCores(),
        plans.listStalls());
  }

  @Override
  public double getNanosPerRecord(TablePlan plan) {
    return plans.getNanosPerRecord(plan);
  }

  @Override
  public boolean isSlow(TablePlan plan) {
    return plans.isSlow(plan);
  }

  private void tick() {
    long nowNanos = clock.getMonotonicNanos();
    long elapsedNanos = nowNanos - lastTickNanos;
    lastTickNanos = nowNanos;
    followCluster();
    plans.advance(
        elapsedNanos,
        plan -> pool.getExecutors().forEach(executor -> executor.dropPlan(plan, nowNanos)));
    pool.advance(elapsedNanos);
    if (cluster.getIncarnation() == 0) {
      supervisor.releaseWorkers();
    }
    supervisor.checkExecutors(elapsedNanos);
    monitor.update(dispatcher.reservations, elapsedNanos, nowNanos);
    assignExecutors();
    residents.setSpareCount(dispatcher.reservations.getSpareCount());
    dispatcher.reservations.retireSurplusResident(config.residentCount());
    long backlogMillis = estimateBacklogMillis(nowNanos);
    boolean canHedge = config.isHedgingEnabled() && pool.getExecutors().size() > 1;
    dispatcher.poison.checkSkippedRecords(plans.getPlans());
    dispatcher.stragglers.checkAttempts(
        canHedge && !StragglerMonitor.isOverloaded(backlogMillis), nowNanos);
    dispatcher.poison.checkPendingExits(nowNanos);
    dispatcher.poison.checkPendingMarks(nowNanos);
    dispatcher.largeBatches.removeExpired(nowNanos);
    dispatcher.scheduleDispatch();
    clusterArrivals.update(nowNanos, plans.clusterDemand.getRecordCount());
    if (arrivals.update(nowNanos, cluster.getQueuedRecordCount())) {
      scale(nowNanos);
    }
    int workerCount = pool.getWorkerCount();
    metrics.workerSeconds.inc(
        Nanos.toSeconds((double) elapsedNanos) * (workerCount + launches.getPendingCount()));
    metrics.workers.set(workerCount);
    metrics.backlogSeconds.set(backlogMillis / 1e3);
    boolean isUrgent = canHedge && dispatcher.stragglers.hasUrgentJob();
    mainLoop.schedule(isUrgent ? URGENT_TICK_NANOS : ArrivalRate.SAMPLE_NANOS, this::tick);
  }

  private void assignExecutors() {
    dispatcher.reservations.updateReservations(plans.getPlans());
    dispatcher.assignments.updateAssignments(plans.getPlans());
  }

  @SuppressWarnings("ReferenceEquality") // Both are immutable and replaced on change.
  private void followCluster() {
    if (catalog != cluster.getCatalog()
        || membership != cluster.getMembership()
        || featureLevel != cluster.getFeatureLevel()) {
      featureLevel = cluster.getFeatureLevel();
      catalog = cluster.getCatalog();
      membership = cluster.getMembership();
      plans.deploy(catalog, featureLevel);
      assignExecutors();
      launcherConfiguration =
          new LauncherRequest.Configure(
              featureLevel > 1
                  ? cluster.getClusterId()
                  : LauncherRequest.Configure.UNKNOWN_CLUSTER_ID,
              membership.getEpoch(),
              membership.getLiveMembers().stream()
                  .map(node -> node.addresses().internal())
                  .toList(),
              PlanRegistry.getTablePlans(catalog, featureLevel));
    }
    List<Long> ownedWorkerIds = cluster.getIncarnation() == 0 ? null : pool.listWorkerIds();
    for (var iterator = remoteLaunchers.iterator(); iterator.hasNext(); ) {
      RemoteLauncher launcher = iterator.next();
      if (launcher.isClosed()) {
        iterator.remove();
        launches.removeLauncher(launcher);
      } else {
        launcher.maintain(launcherConfiguration, ownedWorkerIds);
      }
    }
  }

  private void scale(long nowNanos) {
    int readyWorkerCount = pool.getReadyCount(ExecutorRole.OWNED, nowNanos);
    Scaler.Load load =
        new Scaler.Load(
            Math.max(1, membership.getLiveMembers().size()),
            plans.getMeanNanosPerRecord(),
            plans.getBacklogNanos(),
            measureLocalCores(nowNanos),
            // Workers on the node's own CPUs would not relieve it.
            launches.hasLauncherOutside(nodeCpus) ? headroom.getCores() : Double.POSITIVE_INFINITY,
            readyWorkerCount,
            pool.getReadyCount(ExecutorRole.BORROWED, nowNanos),
            plans.getPlans().stream().allMatch(dispatcher.assignments::canBorrow),
            pool.getWorkerUtilization(),
            2 * pool.getColdCount(nowNanos) > readyWorkerCount,
            fleet.isReshaped());
    Scaler.Target target = scaler.computeTarget(load, nowNanos);
    fleet.recordDemand(scaler.getDemandCores(), load.localCores(), nowNanos);
    fleet.resize(target, nowNanos);
    dispatcher.selector.setResidentLimit(
        canSpareResidents(load, nowNanos)
            ? Math.min(config.getLocalCores(), load.headroomCores())
            : Double.POSITIVE_INFINITY);
    metrics.demandCores.set(scaler.getOwnCores());
    if (wasReshaped != fleet.isReshaped()) {
      wasReshaped = !wasReshaped;
      LOG.info(
          "{} plan: {} workers for {} records/s in the cluster at {} ns each, {} ms of backlog, {}% local core, {}% headroom",
          wasReshaped ? "Burst" : "Steady",
          launches.getPendingCount() + pool.getWorkerCount(),
          Math.round(clusterArrivals.getMeanRate(100)),
          Math.round(load.nanosPerRecord()),
          load.backlogNanos() / MILLISECOND,
          Math.round(100 * load.localCores()),
          Math.round(100 * headroom.getCores()));
    }
  }

  /**
   * Returns whether the resident executors should leave their cores to the node, which needs them
   * most while it catches up. They stay in use if no more workers can be had for a long backlog.
   */
  private boolean canSpareResidents(Scaler.Load load, long nowNanos) {
    double demandCores =
        scaler.getDemandCores()
            + Nanos.toSeconds((double) load.backlogNanos()) / Scaler.DRAIN_SECONDS;
    double sharedCount =
        (double) (load.readyWorkerCount() + load.borrowableWorkerCount())
            / Math.min(load.nodeCount(), ExecutorRole.MAX_ROUTERS_PER_WORKER);
    // Cold workers count with their speed relative to the resident executors. In a backlog they
    // count in full, because they are warm after one task, if the node has the CPU to feed them.
    double residentSlowdown = pool.getMeanSlowdown(ExecutorRole.RESIDENT);
    double ownCores = 0;
    for (RemoteExecutor worker : pool.getUsableExecutors(ExecutorRole.OWNED, nowNanos)) {
      boolean isStarting = worker.isCold() && load.backlogNanos() > RoutedPlan.URGENT_BACKLOG_NANOS;
      double cores = isStarting ? 1 : Math.min(1, residentSlowdown / worker.getSlowdown());
      ownCores += worker.isInitializing() ? 0 : cores;
    }
    double workerCores =
        Math.min(
            ownCores * Math.max(1, sharedCount / Math.max(1, load.readyWorkerCount())),
            fleet.getHostCores());
    return workerCores
            >= Math.min(
                SPARE_DEMAND_FACTOR * demandCores, SPARE_LOCAL_FACTOR * config.getLocalCores())
        && !(fleet.isExhausted() && StragglerMonitor.isOverloaded(estimateBacklogMillis(nowNanos)));
  }

  /** Returns the configured capacity, reduced while the resident executors get less than that. */
  private double measureLocalCores(long nowNanos) {
    double cores = 0;
    for (RemoteExecutor resident : pool.getUsableExecutors(ExecutorRole.RESIDENT, nowNanos)) {
      cores += 1 / resident.getSlowdown();
    }
    return monitor.areResidentsUnusable()
        ? 0
        : Math.clamp(cores, config.getLocalCores() * MIN_LOCAL_SHARE, config.getLocalCores());
  }

  private long estimateBacklogMillis(long nowNanos) {
    return (long) (plans.getBacklogNanos() / estimateCores(nowNanos) / MILLISECOND);
  }

  /** Counts starting workers too, so that the onset of a burst does not look like overload. */
  private double estimateCores(long nowNanos) {
    double cores = launches.getTimelyCount(nowNanos);
    double residentCores = 0;
    double borrowedCores = 0;
    for (RemoteExecutor executor : pool.getExecutors()) {
      double speed = executor.isStalled(nowNanos) ? 0 : 1 / Math.max(1, executor.getSlowdown());
      residentCores += executor.isResident ? speed : 0;
      cores += executor.role == ExecutorRole.OWNED ? speed : 0;
      borrowedCores += executor.role == ExecutorRole.BORROWED && executor.hasLease() ? speed : 0;
    }
    // Workers cannot outrun their hosts, whose cores are unknown without a launcher.
    double hostCores = fleet.getHostCores();
    return (hostCores > 0 ? Math.min(cores, hostCores) : cores)
        + borrowedCores
        + Math.max(residentCores, config.getLocalCores() / 2);
  }

  private final class ProcessListener implements ExecutorSupervisor.Listener {
    @Override
    public void onJoined(RemoteExecutor executor) {
      if (executor.role == ExecutorRole.OWNED) {
        fleet.admitWorker(executor, clock.getMonotonicNanos());
      }
      assignExecutors();
    }

    @Override
    public void onCallFailed() {
      remoteLaunchers.forEach(RemoteLauncher::reportFailedCall);
    }

    @Override
    public void onEvicted(RemoteExecutor executor) {
      if (executor.isResident) {
        residents.kill(executor.workerId);
      } else {
        launches.killWorker(executor.workerId);
      }
    }
  }
}
