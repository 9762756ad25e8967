package dev.spillway.simulator.scripts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.config.LogConfig;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.WindowTable;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.checker.Checker;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.Fault;
import dev.spillway.simulator.cluster.FaultInjector;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.environment.DelayDistribution;
import dev.spillway.simulator.environment.NetworkConditions;
import dev.spillway.simulator.scripts.ViewHistory.Sale;
import dev.spillway.simulator.workload.Subscriber;
import dev.spillway.sql.SqlPlanner;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random scripts to a simulated cluster under input and faults. Each window must have the
 * rows of exactly one version, each key must keep its partition, and running state must begin again
 * exactly when a script changes its aggregate and reports that.
 */
class ScriptSequenceTest {
  private static final int SCRIPT_COUNT = 25;
  private static final long TIMEOUT_MILLIS = 120_000;
  private static final long POLL_MILLIS = 20;

  /** The time from an event's creation to its receipt. */
  private static final long TRANSIT_MILLIS = 700;

  private final SqlPlanner planner = new SqlPlanner(getClass().getClassLoader());
  private final Random random = new Random(0);
  private final List<Sale> sales = new ArrayList<>();
  private final Map<String, ViewHistory> histories = new TreeMap<>();
  private final List<Subscriber> subscribers = new ArrayList<>();
  private int batchCount;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("scripts.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("scripts.seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void windowsAndStateFollowRandomScripts(long seed) {
    random.setSeed(seed);
    new Run(World.create(createScenario(seed))).execute();
  }

  private static Scenario createScenario(long seed) {
    return new Scenario(
        seed,
        3,
        3,
        0,
        1,
        new Scenario.Workers(20_000, 1, 0, DelayDistribution.NONE),
        LogConfig.DEFAULT_SEGMENT_BYTES,
        512,
        DataflowConfig.DEFAULT,
        NetworkConditions.RELIABLE,
        DelayDistribution.uniform(100_000, 1_000_000),
        seed % 2 == 0 ? Set.of() : Set.of(Fault.KILL_NODE, Fault.PAUSE_NODE, Fault.CUT_ALL_POWER),
        8000,
        0,
        LogConfig.Timing.DEFAULT,
        // With this schema, the executors have mirrors of keyed tables.
        Schema.JOINED_EVENTS,
        0);
  }

  private final class Run implements Checker {
    private final World world;
    private final Cluster cluster;
    private final CatalogModel model = new CatalogModel(random);
    private Catalog catalog = Catalog.EMPTY;
    private long catalogVersion;

    Run(World world) {
      this.world = world;
      world.history().replaceCheckers(this);
      cluster = new Cluster(world);
    }

    @Override
    public void onRowsRead(PublishedWindows window, int partition, List<String> rows) {
      Objects.requireNonNull(histories.get(window.outputName())).addRows(window, partition, rows);
    }

    void execute() {
      waitFor(
          "a cluster", () -> Optional.of(true).filter(_ -> cluster.findUnreadyReason().isEmpty()));
      applyScript(model.formatFirstScript());
      IntStream.range(0, CatalogModel.PRODUCT_COUNT)
          .forEach(product -> append("rates", "{\"id\":%d,\"rate\":1}".formatted(product)));
      runFor(3000);
      FaultInjector faults = new FaultInjector(world, cluster);
      faults.start();
      for (int count = 0; count < SCRIPT_COUNT; count++) {
        sendSalesUntil(
            world.getTrueWallMillis() + (random.nextBoolean() ? 1 : random.nextInt(3000)));
        if (random.nextInt(12) == 0) {
          // This event is after a provisional start, which must then move.
          sendSale(CatalogModel.WATERMARK_DELAY_MILLIS - 2 * TRANSIT_MILLIS);
        }
        String script = model.createScript();
        if (!script.isEmpty()) {
          applyScript(script);
        }
      }
      faults.heal();
      long lastStartMillis =
          histories.values().stream().mapToLong(ViewHistory::getLatestStart).max().orElseThrow();
      long endMillis = Math.max(lastStartMillis, world.getTrueWallMillis()) + 5000;
      while (!subscribers.stream().allMatch(subscriber -> subscriber.hasRead(endMillis))) {
        assertThat(world.getTrueWallMillis())
            .as("time to publish")
            .isLessThan(endMillis + TIMEOUT_MILLIS);
        sendSalesUntil(world.getTrueWallMillis() + 1000);
      }
      histories.values().forEach(history -> history.checkWindows(sales, endMillis));
    }

    private void applyScript(String script) {
      Catalog before = catalog;
      catalog = planner.apply(before, script);
      Command command = new Command.UpdateCatalog(catalogVersion++, catalog);
      WindowTable windows =
          waitFor(
                  "the commit of " + script,
                  () -> {
                    Optional<SequencerState> state = findState(this::hasFinalStarts);
                    if (state.isEmpty()) {
                      pickNode().ifPresent(node -> node.call(log -> log.submit(command), _ -> {}));
                    }
                    return state;
                  })
              .getWindows();
      model.getMeanings().forEach((name, meaning) -> recordVersion(name, meaning, before, windows));
    }

    private boolean hasFinalStarts(SequencerState state) {
      return state.getCatalogVersion() == catalogVersion
          && state.getWindows().getEventSteps().stream()
              .allMatch(steps -> steps.findCheckMillis().isEmpty());
    }

    private void recordVersion(
        String name, CatalogModel.Meaning meaning, Catalog before, WindowTable windows) {
      ViewDefinition view = catalog.findView(name).orElseThrow();
      long startMillis = windows.findDefinitionStart(view.id()).orElseThrow();
      ViewHistory history = histories.get(name);
      if (history != null) {
        history.addVersion(meaning, startMillis, windows.findStateRestart(view));
        return;
      }
      long stateStartMillis =
          before.views().isEmpty()
              ? 0
              : Objects.requireNonNull(histories.get(model.getUpstreamName(name)))
                  .getLatestStateStart();
      histories.put(name, new ViewHistory(name, meaning, startMillis, stateStartMillis));
      subscribers.add(new Subscriber(world, cluster, view.id()));
      subscribers.getLast().start();
    }

    private void sendSalesUntil(long endMillis) {
      while (world.getTrueWallMillis() < endMillis) {
        sendSale(0);
        runFor(Math.min(random.nextInt(400), Math.max(0, endMillis - world.getTrueWallMillis())));
      }
    }

    /** Only one event is in flight, and none is as far ahead as the delay, so none is late. */
    private void sendSale(long leadMillis) {
      long receivedMillis = world.getTrueWallMillis() + leadMillis;
      long createdMillis = receivedMillis - TRANSIT_MILLIS;
      int product = random.nextInt(CatalogModel.PRODUCT_COUNT);
      long amount = random.nextLong(1, 1_000_000);
      long arrivalMillis =
          append(
              "sales",
              "{\"product\":%d,\"amount\":%d,\"created_at\":%d,\"received_at\":%d}"
                  .formatted(product, amount, createdMillis, receivedMillis));
      sales.add(
          new Sale(
              product,
              amount,
              Map.of(
                  "created_at",
                  createdMillis,
                  "received_at",
                  receivedMillis,
                  "arrival_time",
                  arrivalMillis)));
    }

    /** Returns the arrival time. */
    private long append(String table, String json) {
      SimpleRecord record = new SimpleRecord(0, json.getBytes(StandardCharsets.UTF_8));
      ProducerBatch batch =
          new ProducerBatch(
              catalog.findTable(table).orElseThrow().id(),
              0,
              ProducerKey.forIdempotencyKey("batch" + ++batchCount),
              1,
              batchCount,
              MemoryRecords.withRecords(Compression.NONE, record).buffer());
      List<AppendResult> answers = new ArrayList<>();
      return waitFor(
              "the acknowledgement of " + json,
              () -> {
                pickNode().ifPresent(node -> node.call(log -> log.append(batch), answers::add));
                runFor(3 * POLL_MILLIS);
                return answers.stream().filter(AppendResult::isAcknowledged).findFirst();
              })
          .arrivalMillis();
    }

    private Optional<NodeProcess> pickNode() {
      return world.pick(cluster.getMachines()).findNode().filter(NodeProcess::isServing);
    }

    private Optional<SequencerState> findState(Predicate<SequencerState> condition) {
      return cluster.listNodes().stream()
          .map(node -> node.getLog().getState())
          .filter(condition)
          .findFirst();
    }

    private <T> T waitFor(String subject, Supplier<Optional<T>> attempt) {
      long deadlineMillis = world.getTrueWallMillis() + TIMEOUT_MILLIS;
      for (Optional<T> result = attempt.get(); ; result = attempt.get()) {
        if (result.isPresent()) {
          return result.get();
        }
        assertThat(world.getTrueWallMillis())
            .as("the wait for %s", subject)
            .isLessThan(deadlineMillis);
        runFor(POLL_MILLIS);
      }
    }

    private void runFor(long millis) {
      world.time().runUntil(world.history()::hasViolation, TimeUnit.MILLISECONDS.toNanos(millis));
      world.history().throwIfViolated();
    }
  }
}
