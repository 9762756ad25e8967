package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.FakeCluster.OTHER_PLAN;
import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static dev.spillway.dataflow.routing.RouterFixture.NORMAL_RATE;
import static dev.spillway.dataflow.routing.RouterFixture.PEAK_RATE;
import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.routing.task.Job;
import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan whose UDF is slow or hangs, beside one that is cheap. All times are virtual. */
class SlowPlanTest {
  private static final RouterConfig ONE_RESIDENT = RouterConfig.forNodeCores(2);

  @ParameterizedTest
  @CsvSource({"1, 10000", "50, 10000", "1500, 100", "7000, 20"})
  void finishesASlowUdfWithoutDeadLetters(long callMillis, int recordCount) {
    RouterFixture node = new RouterFixture(ONE_RESIDENT, 1);
    node.otherNanosPerRecord = callMillis * MILLISECOND;
    // Equal records in an HTTP body compress to far less than a byte each.
    node.maxBatchBytes = callMillis > 1 ? 100 : recordCount;
    node.submitOtherJob(recordCount);
    node.assertExactCoverage();

    assertThat(node.deadLetterOffsets.isEmpty()).isTrue();
    assertThat(node.launcher.launchMillis).isNotEmpty();
    assertThat(node.workerCpuNanos + node.residentCpuNanos)
        .isLessThan(recordCount * node.otherNanosPerRecord * 5 / 4);
    assertThat(node.failedTaskCount).isLessThanOrEqualTo(callMillis < 2_000 ? 0 : 4);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 50", "0, 1500", "400, 1", "400, 50", "400, 1500"})
  void keepsACheapPlanOnTimeBesideASlowBacklog(int maxWorkers, long callMillis) {
    RouterFixture node = new RouterFixture(ONE_RESIDENT.withMaxWorkers(maxWorkers), 1);
    node.runLoad(NORMAL_RATE / 2.0, 5_000);
    node.otherNanosPerRecord = callMillis * MILLISECOND;
    node.submitOtherJob(50_000);
    node.runLoad(NORMAL_RATE / 2.0, 20_000);

    // The first slow task is cut with the old estimate, and holds the only resident executor.
    assertThat(node.getWorstDelayMillis()).isLessThan(500);
    assertThat(node.delaysMillis.subList(7, 24)).allMatch(delay -> delay < 200);
    RouterStatus status = node.router.getStatus();
    assertThat(status.backlogMillisByTableId().get(1)).isLessThan(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void keepsACheapPlanOnTimeBesideAHangAndFreesTheExecutorsOfACancelledJob(int maxWorkers) {
    RouterFixture node = new RouterFixture(ONE_RESIDENT.withMaxWorkers(maxWorkers), 1);
    node.runLoad(NORMAL_RATE / 2.0, 5_000);
    node.otherNanosPerRecord = 3_600_000 * MILLISECOND;
    Job job = node.submitOtherJob(200);
    node.runLoad(NORMAL_RATE / 2.0, 30_000);
    assertThat(node.getWorstDelayMillis()).isLessThan(200);

    List<FakeExecutor> hungExecutors =
        node.getExecutors().stream().filter(FakeExecutor::isBusyWithOtherPlan).toList();
    job.cancel();
    node.runLoad(NORMAL_RATE / 2.0, 1_100);
    assertThat(hungExecutors).isNotEmpty();
    assertThat(node.getExecutors()).doesNotContainAnyElementsOf(hungExecutors);

    node.runLoad(NORMAL_RATE / 2.0, 12_000);
    assertThat(node.getExecutors()).hasSize(1);
  }

  @Test
  void keepsACheapPlanOnTimeWhileAnotherNeedsTenTimesAllWorkers() {
    RouterFixture node = new RouterFixture(CONFIG.withMaxWorkers(80), 1);
    node.nanosPerRecord = 2_000;
    node.otherNanosPerRecord = 180_000;
    node.runLoad(NORMAL_RATE, 5_000);
    for (int second = 0; second < 10; second++) {
      node.submitOtherJob(PEAK_RATE);
      node.runLoad(PEAK_RATE, 1_000);
    }

    assertThat(node.router.getNanosPerRecord(OTHER_PLAN)).isBetween(170_000.0, 190_000.0);
    assertThat(node.router.getStatus().backlogMillisByTableId().get(2)).isGreaterThan(10_000);
    assertThat(node.delaysMillis.subList(7, 14)).allMatch(delay -> delay < 200);
  }

  @Test
  void oneSlowRecordDoesNotMakeATaskOfEachRecordOfItsBatch() {
    RouterFixture largeBatch = new RouterFixture(RouterFixture.CONFIG.withMaxWorkers(0), 1);
    largeBatch.nanosPerRecord = 1_000;
    largeBatch.firstRecordNanos = 700 * Nanos.MILLISECOND;
    largeBatch.rereadNanos = 60 * Nanos.MILLISECOND;

    largeBatch.submitJob(RouterFixture.MAX_BATCH_BYTES);

    largeBatch.assertExactCoverage();
    assertThat(largeBatch.attemptCount).isLessThan(500);
  }

  @Test
  void residentExecutorsCallNoUdfWithSyntheticArgumentsBesideAnotherTable() {
    RouterFixture twoTables = new RouterFixture(RouterFixture.CONFIG, 1);
    twoTables.isUdfWarmUpFatal = true;

    twoTables.openJob(createUdfPlan(2), 0);
    twoTables.time.runFor(2_000);

    assertThat(twoTables.exitCodesByWorkerId).isEmpty();
  }

  @Test
  void sendsLargePlansOnlyAsFastAsTheExecutorLoadsThem() {
    RouterFixture node = new RouterFixture(ONE_RESIDENT.withMaxWorkers(0), 1);
    String sql = " ".repeat(1 << 20);
    for (int tableId = 10; tableId < 30; tableId++) {
      TableDefinition table =
          new TableDefinition(tableId, "large", sql, false, List.of(), List.of());
      node.openJob(new TablePlan(table, List.of()), node.time.getWallMillis());
    }

    node.time.runFor(20_000);

    assertThat(node.loadedPlanCount).isGreaterThan(20);
    assertThat(node.peakInboxSize).isLessThanOrEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void aHangingUdfLeavesAResidentExecutorToOtherTables(int nodeCores) {
    RouterFixture node =
        new RouterFixture(RouterConfig.forNodeCores(nodeCores).withMaxWorkers(0), 1);
    // An open job keeps the plan registered, as the catalog does.
    node.openJob(createUdfPlan(2), 0);

    assertThat(measureDelayBesideHang(node)).isLessThan(200);
  }

  @Test
  void aUdfThatHangsAsSoonAsItIsDeployedDelaysNoOtherTable() {
    RouterFixture node = new RouterFixture(ONE_RESIDENT.withMaxWorkers(0), 1);

    assertThat(measureDelayBesideHang(node)).isLessThan(200);
  }

  @ParameterizedTest
  @CsvSource({"2, 2, false", "2, 3, true", "4, 3, true", "2, 12, true"})
  void hangingUdfsOfSeveralTablesDelayNoOtherTable(
      int nodeCores, int tableCount, boolean isDeployedEarly) {
    RouterFixture node =
        new RouterFixture(RouterConfig.forNodeCores(nodeCores).withMaxWorkers(0), 1);
    List<TablePlan> plans =
        IntStream.range(2, 2 + tableCount).mapToObj(SlowPlanTest::createUdfPlan).toList();
    if (isDeployedEarly) {
      plans.forEach(plan -> node.openJob(plan, 0));
    }

    assertThat(measureDelayBesideHang(node, plans)).isLessThan(200);
  }

  @Test
  void keepsTheExecutorThatHasInitializedAUdfUntilItsTableHasNone() {
    RouterFixture node = new RouterFixture(ONE_RESIDENT.withMaxWorkers(0), 1);
    node.firstRecordNanos = 1_500 * MILLISECOND;
    // As the catalog's plan does beside a separated scan, this one stays idle and fast.
    Job idleJob = node.openJob(createUdfPlan(2, "deployed"), 0);
    Job job = node.openJob(createUdfPlan(2), node.time.getWallMillis());
    job.addChunk(node.createChunk(1));
    job.flush();
    node.time.runFor(1_000);
    List<FakeExecutor> initialized =
        node.getExecutors().stream().filter(FakeExecutor::isBusyWithOtherPlan).toList();

    node.time.runFor(20_000);
    assertThat(initialized).hasSize(1).isSubsetOf(node.getExecutors());

    job.cancel();
    idleJob.cancel();
    node.time.runFor(20_000);
    assertThat(node.getExecutors()).hasSize(1);
  }

  @Test
  void hangsOfTwoPlansDelayNoViewWithoutUdfsOfTheOnlyTable() {
    RouterFixture node = new RouterFixture(ONE_RESIDENT.withMaxWorkers(0), 1);
    node.otherNanosPerRecord = 3_600_000 * MILLISECOND;
    for (String viewName : List.of("deployed", "separated")) {
      Job job = node.openJob(createUdfPlan(FakeCluster.PLAN.table().id(), viewName), 0);
      job.addChunk(node.createChunk(1));
      job.close();
      node.runLoad(NORMAL_RATE / 10.0, 1_000);
    }

    node.runLoad(NORMAL_RATE / 10.0, 8_000);

    assertThat(node.getWorstDelayMillis()).isLessThan(500);
  }

  @Test
  void failedWarmUpIsNotRepeatedForOtherPlansOfItsTable() {
    RouterFixture node = new RouterFixture(ONE_RESIDENT.withMaxWorkers(0), 1);
    node.isUdfWarmUpFatal = true;
    int tableId = FakeCluster.PLAN.table().id();
    node.openJob(createUdfPlan(tableId, "deployed"), 0);
    node.time.runFor(5_000);

    node.openJob(createUdfPlan(tableId, "separated"), 0);
    node.time.runFor(5_000);

    assertThat(node.exitCodesByWorkerId).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9, 20})
  void eachTableWithUdfsHasAnExecutor(int tableCount) {
    RouterFixture node = new RouterFixture(ONE_RESIDENT.withMaxWorkers(0), 1);
    node.otherNanosPerRecord = 3_600_000 * MILLISECOND;
    for (int tableId = 2; tableId < 2 + tableCount; tableId++) {
      Job job = node.openJob(createUdfPlan(tableId), node.time.getWallMillis());
      job.addChunk(node.createChunk(1));
      job.close();
    }

    node.time.runFor(1_000);

    assertThat(node.getExecutors())
        .filteredOn(FakeExecutor::isBusyWithOtherPlan)
        .hasSize(tableCount);
  }

  private static long measureDelayBesideHang(RouterFixture node) {
    return measureDelayBesideHang(node, List.of(createUdfPlan(2)));
  }

  /** Returns the cheap table's worst delay in ms, if a UDF hangs just before a window's end. */
  private static long measureDelayBesideHang(RouterFixture node, List<TablePlan> plans) {
    node.runLoad(NORMAL_RATE / 2.0, 5_950);
    node.otherNanosPerRecord = 3_600_000 * MILLISECOND;
    for (int index = 0; index < 4 * plans.size(); index++) {
      Job job = node.openJob(plans.get(index % plans.size()), node.time.getWallMillis());
      job.addChunk(node.createChunk(200));
      job.close();
    }
    node.runLoad(NORMAL_RATE / 2.0, 20_000);
    assertThat(node.delaysMillis).hasSize(25);
    return node.getWorstDelayMillis();
  }

  static TablePlan createUdfPlan(int tableId) {
    return createUdfPlan(tableId, "open");
  }

  private static TablePlan createUdfPlan(int tableId, String viewName) {
    return createUdfPlan(
        tableId, viewName, new FunctionDefinition("is_open", "Shops", "isOpen", List.of()));
  }

  static TablePlan createUdfPlan(int tableId, String viewName, FunctionDefinition function) {
    return createUdfPlan(tableId, 3, viewName, function);
  }

  static TablePlan createUdfPlan(
      int tableId, int viewId, String viewName, FunctionDefinition function) {
    var filter = new Expression.UdfCall(DataType.BOOLEAN, function, List.of());
    var view =
        new ViewDefinition(
            viewId,
            viewName,
            "",
            tableId,
            1_000,
            Optional.empty(),
            filter,
            List.of(),
            List.of(),
            Expression.Literal.TRUE,
            Optional.empty(),
            List.of());
    return new TablePlan(
        new TableDefinition(tableId, "shops", "", false, List.of(), List.of()), List.of(view));
  }
}
