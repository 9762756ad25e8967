package dev.spillway.dataflow.routing.executor;

import dev.spillway.dataflow.runtime.Nanos;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** Every metric of one router. */
public final class RouterMetrics {
  private static final String PREFIX = "spillway_router_";

  public final Counter hedges;
  public final Counter retries;
  public final Counter deferredTasks;
  public final Counter lateJobs;
  public final Counter poisonRecords;
  public final Counter launches;
  public final Counter failedLaunches;
  public final Counter slowWorkers;
  public final Counter lostExecutors;
  public final Counter workerSeconds;
  public final Histogram workerStartSeconds;
  public final Gauge workers;
  public final Gauge targetWorkers;
  public final Gauge demandCores;
  public final Gauge backlogSeconds;

  private final PrometheusRegistry registry;
  private final Counter tasks;
  private final Counter records;
  private final Counter wonHedges;
  private final Counter wastedCpuSeconds;
  private final CounterDataPoint workerCpuSeconds;
  private final CounterDataPoint residentCpuSeconds;
  private final Histogram taskSeconds;

  public RouterMetrics(PrometheusRegistry registry) {
    this.registry = registry;
    tasks = addCounter("tasks", "Tasks whose result was accepted");
    records = addCounter("records", "Records in accepted results");
    hedges = addCounter("hedges", "Speculative copies of late tasks");
    wonHedges = addCounter("won_hedges", "Speculative copies that answered first");
    retries = addCounter("retries", "Tasks repeated because an executor ended or timed out");
    deferredTasks =
        addCounter(
            "deferred_tasks", "Tasks returned by a host that lacks the version of a joined table");
    lateJobs = addCounter("late_slices", "Slices covered more than 150 ms after their close");
    poisonRecords = addCounter("poison_records", "Records dead-lettered for ending executors");
    launches = addCounter("launches", "Workers requested");
    failedLaunches = addCounter("failed_launches", "Requested workers that never connected");
    slowWorkers = addCounter("slow_workers", "Workers retired for being slow");
    lostExecutors = addCounter("lost_executors", "Executors that ended or stopped answering");
    workerSeconds = addCounter("worker_seconds", "Worker time from the request to the exit");
    wastedCpuSeconds = addCounter("wasted_cpu_seconds", "CPU time of results that were not needed");
    Counter cpuSeconds = addCounter("task_cpu_seconds", "CPU time of tasks", "executor");
    workerCpuSeconds = cpuSeconds.labelValues("worker");
    residentCpuSeconds = cpuSeconds.labelValues("resident");
    taskSeconds =
        addHistogram(
            "task_seconds", "Elapsed time of a task", 0.005, 0.01, 0.02, 0.03, 0.05, 0.1, 0.25, 1);
    workerStartSeconds =
        addHistogram(
            "worker_start_seconds",
            "From request to connection",
            0.2,
            0.3,
            0.4,
            0.5,
            0.75,
            1,
            2,
            5);
    workers = addGauge("workers", "Connected workers");
    targetWorkers = addGauge("target_workers", "Workers that the load needs");
    demandCores = addGauge("demand_cores", "Cores that the arrival rate needs");
    backlogSeconds = addGauge("backlog_seconds", "Estimated time to compute committed input");
  }

  public void recordAttempt(
      RemoteExecutor executor, Attempt attempt, boolean isAccepted, long cpuNanos, long busyNanos) {
    double cpuSeconds = Nanos.toSeconds((double) cpuNanos);
    (executor.isResident ? residentCpuSeconds : workerCpuSeconds).inc(cpuSeconds);
    taskSeconds.observe(Nanos.toSeconds((double) busyNanos));
    if (isAccepted) {
      tasks.inc();
      records.inc(attempt.task.recordCount);
      wonHedges.inc(attempt.isHedge ? 1 : 0);
    } else {
      wastedCpuSeconds.inc(cpuSeconds);
    }
  }

  private Counter addCounter(String name, String help, String... labelNames) {
    return Counter.builder()
        .name(PREFIX + name + "_total")
        .help(help)
        .labelNames(labelNames)
        .withoutExemplars()
        .register(registry);
  }

  private Gauge addGauge(String name, String help) {
    return Gauge.builder().name(PREFIX + name).help(help).withoutExemplars().register(registry);
  }

  private Histogram addHistogram(String name, String help, double... upperBounds) {
    return Histogram.builder()
        .name(PREFIX + name)
        .help(help)
        .classicOnly()
        .classicUpperBounds(upperBounds)
        .withoutExemplars()
        .register(registry);
  }
}
