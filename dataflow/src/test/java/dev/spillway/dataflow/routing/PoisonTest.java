package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.RouterFixture.CONFIG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.runtime.Nanos;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that end their executors. All times are virtual. */
class PoisonTest {
  private final RouterFixture fixture = new RouterFixture(CONFIG, 1);

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"FAILED_INITIALIZER", "KILL"})
  void deadLettersExactlyThePoisonRecords(FakeExecutor.Poison poison) {
    for (long offset : List.of(0L, 700L, 701L, 2_999L)) {
      fixture.poisonByOffset.put(offset, poison);
    }
    fixture.submitJob(1, 999, 2_000);
    fixture.assertExactCoverage();
    assertThat(fixture.deadLetterOffsets.stream()).containsExactly(0, 700, 701, 2_999);
  }

  @Test
  void skipsARecordOnlyAfterItsPoisonMarkHasCommitted() {
    fixture.poisonByOffset.put(5L, FakeExecutor.Poison.EXIT);
    fixture.cluster.isCommittingPoisonMarks = false;
    fixture.submitJob(100);
    fixture.time.runFor(20_000);
    assertThat(fixture.cluster.proposedPoisonMarks).hasSizeGreaterThan(1);
    assertThat(fixture.delaysMillis).isEmpty();
    fixture.cluster.isCommittingPoisonMarks = true;
    fixture.assertExactCoverage();
    assertThat(fixture.deadLetterOffsets.stream()).containsExactly(5);
  }

  @Test
  void appliesThePoisonMarkOfAnotherNodeWithoutAFailure() {
    fixture.poisonByOffset.put(5L, FakeExecutor.Poison.EXIT);
    fixture.cluster.poisonReasons.put(5L, Map.of(-FakeCluster.PLAN.table().id(), "exit"));
    fixture.submitJob(100);
    fixture.assertExactCoverage();
    assertThat(fixture.attemptCount).isOne();
    assertThat(fixture.deadLetterOffsets.stream()).containsExactly(5);
  }

  @Test
  void neverMarksARecordWhoseExecutorsArePausedAndThenKilled() {
    fixture.submitJob(1);
    for (int round = 0; round < 20; round++) {
      fixture.getExecutors().forEach(executor -> executor.setPaused(true));
      fixture.time.runFor(10);
      fixture.getExecutors().forEach(FakeExecutor::close);
      fixture.time.runFor(367);
    }
    fixture.assertExactCoverage();
    assertThat(fixture.cluster.proposedPoisonMarks).isEmpty();
  }

  @Test
  void turnsOffAWarmUpThatEndsExecutors() {
    fixture.isWarmUpFatal = true;
    fixture.getExecutors().forEach(FakeExecutor::close);
    fixture.submitJob(100);
    fixture.assertExactCoverage();
    assertThat(fixture.deadLetterOffsets.isEmpty()).isTrue();
  }

  @Test
  void neverMarksARecordWhoseExecutorsAreKilledWhileTheyRunIt() {
    fixture.nanosPerRecord = Nanos.SECOND;
    fixture.submitJob(1);

    int killCount = 0;
    for (int round = 0; round < 200; round++) {
      fixture.time.runFor(300);
      for (FakeExecutor executor : fixture.getExecutors()) {
        if (executor.isRunningTask()) {
          executor.close();
          killCount++;
        }
      }
    }

    fixture.assertExactCoverage();
    assertThat(fixture.cluster.proposedPoisonMarks).isEmpty();
    assertThat(killCount).isGreaterThan(50);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"FAILED_INITIALIZER", "KILL"})
  void marksOnlyTheViewAtFault(FakeExecutor.Poison poison) {
    fixture.poisonByOffset.put(5L, poison);
    fixture.poisonViewId = 7;

    fixture.submitJob(100);

    fixture.assertExactCoverage();
    assertThat(fixture.cluster.poisonReasons.get(5L)).containsOnlyKeys(7);
  }

  @Test
  void aTaskCarriesABatchOnceHoweverManyMarksItHas() {
    for (long offset = 1; offset < 100; offset += 2) {
      fixture.cluster.poisonReasons.put(offset, Map.of(7, "exit"));
    }

    fixture.submitJob(RouterFixture.MAX_BATCH_BYTES);

    fixture.assertExactCoverage();
    assertThat(fixture.deadLetterOffsets.cardinality()).isEqualTo(50);
    assertThat(fixture.largestMessageBytes).isLessThan(2 * RouterFixture.MAX_BATCH_BYTES);
  }

  @Test
  void aRecordThatCrashesWorkersInABurstIsMarkedByResidentExecutors() {
    fixture.enterBurst();
    int offset = fixture.coveredOffsets.length() + RouterFixture.PEAK_RATE;
    fixture.poisonByOffset.put((long) offset, FakeExecutor.Poison.SILENT_CRASH);

    fixture.runLoad(RouterFixture.PEAK_RATE, 10_000);

    assertThat(fixture.deadLetterOffsets.stream()).containsExactly(offset);
    fixture.assertExactCoverage();
  }

  @ParameterizedTest
  @ValueSource(ints = {2_500, 4_000, 5_000})
  void neverMarksASlowRecordWhoseExecutorIsPaused(int pauseStartMillis) {
    RouterFixture node = new RouterFixture(RouterConfig.forNodeCores(16).withMaxWorkers(0), 1);
    node.nanosPerRecord = 6_500 * Nanos.MILLISECOND;
    node.submitJob(2);
    node.time.runFor(pauseStartMillis);

    List<FakeExecutor> paused =
        node.getExecutors().stream().filter(FakeExecutor::isRunningTask).toList();
    paused.forEach(executor -> executor.setPaused(true));
    node.time.runFor(3_000);
    paused.forEach(executor -> executor.setPaused(false));

    node.assertExactCoverage();
    assertThat(node.cluster.proposedPoisonMarks).isEmpty();
  }

  /** A worker's host can give it a smaller heap. */
  @Test
  void neverMarksARecordThatExhaustsOnlyTheHeapsOfWorkers() {
    fixture.enterBurst();
    int offset = fixture.coveredOffsets.length() + RouterFixture.PEAK_RATE;
    fixture.poisonByOffset.put((long) offset, FakeExecutor.Poison.OUT_OF_MEMORY);
    fixture.areResidentsExemptFromFaults = true;
    List<FakeExecutor> residents =
        fixture.getExecutors().stream().filter(executor -> executor.isResident).toList();

    residents.forEach(resident -> resident.setPaused(true));
    fixture.runLoad(RouterFixture.PEAK_RATE, 5_000);
    residents.forEach(resident -> resident.setPaused(false));
    fixture.runLoad(RouterFixture.PEAK_RATE, 5_000);

    fixture.assertExactCoverage();
    assertThat(fixture.failedTaskCount).isPositive();
    assertThat(fixture.cluster.proposedPoisonMarks).isEmpty();
  }
}
