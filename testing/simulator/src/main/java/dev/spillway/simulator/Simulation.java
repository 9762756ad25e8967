package dev.spillway.simulator;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.checker.InvariantViolation;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.EventTimeView;
import dev.spillway.simulator.cluster.FaultInjector;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.RollingUpgrade;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.workload.Batch;
import dev.spillway.simulator.workload.Client;
import dev.spillway.simulator.workload.Producer;
import dev.spillway.simulator.workload.RowReader;
import dev.spillway.simulator.workload.Subscriber;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One deterministic run: form a cluster, load it under faults, heal it, and require that it
 * finishes all work. A broken invariant or a stall throws {@link AssertionError}.
 */
public final class Simulation {
  private static final long PROGRESS_TIMEOUT_MILLIS = 40_000;
  private static final long POLL_MILLIS = 100;
  private static final long UPGRADED_LOAD_MILLIS = 2_000;

  private final World world;
  private final Cluster cluster;
  private final KeyLimitTimer keyLimitTimer;
  private final Optional<RollingUpgrade> upgrade;
  private final List<Producer> producers = new ArrayList<>();
  private final List<Client> clients = new ArrayList<>();
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final List<Runnable> startActions = new ArrayList<>();
  private long lastArrivalMillis;

  /** The greatest event time that is not far in the future. */
  private long lastEventMillis;

  /** What a run did. Equal seeds give equal summaries. */
  public record Summary(
      long fingerprint,
      long simulatedMillis,
      long faultCount,
      long batchCount,
      long refusalCount,
      long workerCount) {
    static final Summary EMPTY = new Summary(0, 0, 0, 0, 0, 0);

    Summary add(Summary other) {
      return new Summary(
          fingerprint ^ other.fingerprint,
          simulatedMillis + other.simulatedMillis,
          faultCount + other.faultCount,
          batchCount + other.batchCount,
          refusalCount + other.refusalCount,
          workerCount + other.workerCount);
    }
  }

  public Simulation(Scenario scenario) {
    world = World.create(scenario);
    cluster = new Cluster(world);
    upgrade =
        scenario.hasRollingUpgrade()
            ? Optional.of(new RollingUpgrade(world, cluster))
            : Optional.empty();
    keyLimitTimer = new KeyLimitTimer(world);
    world.history().addChecker(keyLimitTimer);
    world
        .history()
        .addChecker(
            new Checker() {
              @Override
              public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
                lastArrivalMillis = Math.max(lastArrivalMillis, answer.arrivalMillis());
                for (Batch.Event event : batch.events()) {
                  if (event.timeMillis()
                      <= answer.arrivalMillis() + EventTimeView.MAX_LEAD_MILLIS) {
                    lastEventMillis = Math.max(lastEventMillis, event.timeMillis());
                  }
                }
              }
            });
  }

  public static Summary runSeed(long seed) {
    return new Simulation(Scenario.fromSeed(seed)).run(null);
  }

  /** Runs to the end. {@code logOutput} receives the faults and the log lines of all nodes. */
  public Summary run(@Nullable Consumer<String> logOutput) {
    FaultInjector faults = new FaultInjector(world, cluster);
    SimulationLog.capture(
        world,
        logOutput,
        () -> {
          formCluster();
          startClients();
          faults.start();
          upgrade.ifPresent(RollingUpgrade::start);
          startActions.forEach(Runnable::run);
          runFor(world.scenario().loadMillis());
          faults.heal();
          upgrade.ifPresent(this::completeUpgrade);
          clients.forEach(Client::stop);
          waitForCompletion();
        });
    return new Summary(
        world.time().getFingerprint(),
        getNowMillis(),
        faults.getFaultCount(),
        producers.stream().mapToLong(Producer::getAcknowledgedCount).sum(),
        producers.stream().mapToLong(Producer::getRefusalCount).sum(),
        cluster.getStartedWorkerCount());
  }

  /** Adds {@code client} to those of the scenario. */
  void addClient(Client client) {
    clients.add(client);
  }

  /** Runs {@code action} when the load starts. */
  void addStartAction(Runnable action) {
    startActions.add(action);
  }

  World getWorld() {
    return world;
  }

  Cluster getCluster() {
    return cluster;
  }

  private void formCluster() {
    waitUntilResolved(
        () ->
            cluster
                .findUnreadyReason()
                .or(
                    () ->
                        Optional.of("a node has not started")
                            .filter(
                                _ -> cluster.getMachines().size() < world.scenario().nodeCount())));
    waitUntilResolved(
        () -> {
          cluster.advanceCatalog(1);
          return cluster.listNodes().stream()
              .filter(node -> node.getLog().getState().getCatalogVersion() == 0)
              .findAny()
              .map(_ -> "the catalog is not deployed");
        });
  }

  private void startClients() {
    for (int index = 0; index < world.scenario().producerCount(); index++) {
      producers.add(new Producer(world, cluster, index, Schema.TABLE_ID));
    }
    Schema schema = world.scenario().schema();
    for (TableDefinition table : schema.getCatalog().tables()) {
      // The changes of a keyed table race, from producers of each kind and of both partitions.
      int producerCount = table.isKeyed() ? 6 : 1;
      for (int index = 0; index < producerCount && table.id() != Schema.TABLE_ID; index++) {
        producers.add(new Producer(world, cluster, producers.size(), table.id()));
      }
      if (table.isKeyed()) {
        clients.add(
            new RowReader(world, cluster, () -> producers.stream().allMatch(Client::isIdle)));
      }
    }
    for (ViewDefinition view : schema.getCatalogVersions().get(1).views()) {
      subscribers.add(new Subscriber(world, cluster, view.id()));
    }
    subscribers.add(new Subscriber(world, cluster, ResultIndex.DEAD_LETTERS));
    clients.addAll(producers);
    clients.forEach(Client::start);
    subscribers.forEach(Subscriber::start);
  }

  /** The load continues, so that some input has the new level. */
  private void completeUpgrade(RollingUpgrade operator) {
    operator.finish();
    waitUntilResolved(operator::findUnfinishedReason);
    runFor(UPGRADED_LOAD_MILLIS);
  }

  private void runFor(long millis) {
    world.time().runUntil(world.history()::hasViolation, TimeUnit.MILLISECONDS.toNanos(millis));
    world.history().throwIfViolated();
  }

  private void waitForCompletion() {
    keyLimitTimer.start();
    waitUntilResolved(() -> cluster.findUnreadyReason().or(this::findUnfinishedWork));
    world.history().record(Checker::checkAtEnd);
    world.history().throwIfViolated();
  }

  private Optional<String> findUnfinishedWork() {
    if (!clients.stream().allMatch(Client::isIdle)) {
      return Optional.of("a batch is not acknowledged, or a fetch is not answered");
    }
    Catalog catalog = world.scenario().schema().getCatalog();
    for (Subscriber reader : subscribers) {
      if (lastArrivalMillis > 0
          && catalog
              .findView(reader.getStreamId())
              .filter(view -> !reader.hasRead(getLastInputMillis(view)))
              .isPresent()) {
        return Optional.of("the last window of view " + reader.getStreamId() + " is not read");
      }
    }
    for (NodeProcess node : cluster.listNodes()) {
      SequencerState state = node.getLog().getState();
      if (state.getTimeMillis() <= lastArrivalMillis || !state.getWindows().getSlices().isEmpty()) {
        return Optional.of("a window is not published on node " + node.getLog().getNodeId());
      }
      if (state.getWindows().getEventSteps().stream()
          .map(EventSteps::getSealedMillis)
          .anyMatch(
              millis ->
                  lastArrivalMillis > 0
                      && millis < state.getTimeMillis() - EventTimeView.DELAY_MILLIS - 1000)) {
        return Optional.of("the windows by event time are not on time again");
      }
      if (!state.getMembership().getMembers().stream().allMatch(member -> member.isActive())) {
        return Optional.of("a member is fenced or still draining");
      }
      if (!subscribers.stream().allMatch(reader -> reader.hasCaughtUp(node, lastArrivalMillis))) {
        return Optional.of("a published window cannot be read");
      }
    }
    return Optional.empty();
  }

  private long getLastInputMillis(ViewDefinition view) {
    return view.window().isByEventTime()
        ? Math.max(lastArrivalMillis, lastEventMillis)
        : lastArrivalMillis;
  }

  private long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(world.time().getNowNanos());
  }

  private boolean isTimedOut(long waitedMillis) {
    long excludedMillis =
        cluster.findUnreadyReason().isPresent() ? 0 : keyLimitTimer.getBlockedMillis();
    return waitedMillis - excludedMillis >= PROGRESS_TIMEOUT_MILLIS;
  }

  private void waitUntilResolved(Supplier<Optional<String>> findProblem) {
    for (long waitedMillis = 0; ; waitedMillis += POLL_MILLIS) {
      Optional<String> problem = findProblem.get();
      if (problem.isEmpty()) {
        return;
      }
      if (isTimedOut(waitedMillis)) {
        throw new InvariantViolation(
            "Progress", "after %d ms without faults, %s", waitedMillis, problem.get());
      }
      runFor(POLL_MILLIS);
    }
  }
}
