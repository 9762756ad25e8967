package dev.spillway.log.state.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.input.Availability.Refusals;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WatermarkTest {
  private static final long DELAY_MILLIS = WatermarkDriver.DELAY_MILLIS;
  private static final long TICK_MILLIS = 100;
  private static final ProducerKey FAST = ProducerKey.forKafka(1, 0, 0);
  private static final ProducerKey SLOW = ProducerKey.forKafka(2, 0, 0);

  private long nowMillis = 1_000_000;
  private WatermarkDriver driver = new WatermarkDriver(2, nowMillis);
  private long blockingStepEndMillis = Long.MAX_VALUE;
  private long inputDelayMillis;
  private long oldestMillis = Long.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void followsTheLesserOfEventAndArrivalTimeAndThenTheClock(int featureLevel) {
    driver = new WatermarkDriver(featureLevel, nowMillis);
    runFor(20_000, () -> {});
    assertThat(driver.watermark.getMode()).isEqualTo(Watermark.Mode.NO_INPUT);

    long eventMillis = nowMillis - 30_000;
    write(FAST, eventMillis);
    runFor(9_000, () -> {});
    assertThat(driver.watermark.getMillis()).isEqualTo(eventMillis - DELAY_MILLIS);

    runFor(1_100, () -> {});
    assertThat(driver.watermark.getMode()).isEqualTo(Watermark.Mode.IDLE);
    runFor(1_000, () -> write(FAST, nowMillis + 50_000));
    assertThat(driver.watermark.getMillis()).isEqualTo(driver.previousMillis - DELAY_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void tableWithoutInputBecomesIdleAfterTheFirstBatchOfAJoinedOne(int featureLevel) {
    driver = new WatermarkDriver(featureLevel, nowMillis);
    Watermark joined = new Watermark();
    Runnable startWithJoined = () -> driver.watermark.startWith(joined, nowMillis);
    runFor(20_000, startWithJoined);
    assertThat(driver.watermark.getMode()).isEqualTo(Watermark.Mode.NO_INPUT);

    joined.addBatch(createBatch(FAST), Status.COMMITTED, 0, nowMillis);
    runFor(9_000, startWithJoined);
    assertThat(driver.watermark.getMillis()).isZero();

    runFor(2_000, startWithJoined);
    assertThat(driver.watermark.getMillis()).isEqualTo(driver.previousMillis - DELAY_MILLIS);
  }

  @Test
  void followsTheSlowestBacklogAfterAnOutage() {
    runFor(3_000, () -> List.of(FAST, SLOW).forEach(producer -> write(producer, nowMillis)));
    long[] slowMillis = {driver.previousMillis};
    nowMillis += 60_000;
    update(true);

    runFor(30_000, () -> write(FAST, nowMillis));
    assertThat(driver.watermark.getMillis()).isEqualTo(slowMillis[0] - DELAY_MILLIS);
    assertThat(driver.watermark.findWait().orElseThrow().writer())
        .contains("partition 0 of Kafka producer 2 via node 0");
    // 110 ticks: the hold of 10 s, the resolution of HoldQueue, and the processing of a batch.
    Deque<Long> slowHistory = new ArrayDeque<>(Collections.nCopies(110, slowMillis[0]));
    runFor(
        60_000,
        () -> {
          slowHistory.addLast(slowMillis[0]);
          assertThat(driver.watermark.getMillis())
              .isBetween(slowHistory.removeFirst() - DELAY_MILLIS - 2000, slowMillis[0] - 1);
          slowMillis[0] = Math.min(nowMillis, slowMillis[0] + 3 * TICK_MILLIS);
          write(FAST, nowMillis);
          write(SLOW, slowMillis[0]);
        });
    assertThat(driver.watermark.getMode()).isEqualTo(Watermark.Mode.EVENT_TIME);
  }

  @Test
  void followsTheSlowestBacklogAfterAnOutageAtLevel1() {
    driver = new WatermarkDriver(1, nowMillis);
    runFor(3_000, () -> List.of(FAST, SLOW).forEach(producer -> write(producer, nowMillis)));
    long[] slowMillis = {driver.previousMillis};
    nowMillis += 60_000;
    update(true);

    runFor(8_000, () -> write(FAST, nowMillis));
    assertThat(driver.watermark.getMillis()).isEqualTo(slowMillis[0] - DELAY_MILLIS);
    while (slowMillis[0] < nowMillis) {
      slowMillis[0] = Math.min(nowMillis + TICK_MILLIS, slowMillis[0] + 3 * TICK_MILLIS);
      write(FAST, nowMillis);
      write(SLOW, slowMillis[0]);
      update(false);
      assertThat(driver.watermark.getMillis())
          .isBetween(slowMillis[0] - DELAY_MILLIS - 2000, slowMillis[0]);
    }
    assertThat(driver.watermark.getMode()).isEqualTo(Watermark.Mode.EVENT_TIME);
  }

  @ParameterizedTest
  @CsvSource({"1, 11000", "2, 36000"})
  void standsWhileAProducerIsRefused(int featureLevel, long waitMillis) {
    driver = new WatermarkDriver(featureLevel, nowMillis);
    runFor(3_000, () -> List.of(FAST, SLOW).forEach(producer -> write(producer, nowMillis)));
    long heldMillis = driver.watermark.getMillis();

    runFor(
        60_000,
        () -> {
          write(FAST, nowMillis);
          refuse(SLOW);
        });
    assertThat(driver.watermark.getMillis()).isEqualTo(heldMillis);

    runFor(waitMillis, () -> write(FAST, nowMillis));
    assertThat(driver.watermark.getMillis())
        .as("after the refused producer has gone")
        .isEqualTo(driver.previousMillis - DELAY_MILLIS);
  }

  @Test
  void staysBehindTheInputThatASlowNodeHolds() {
    Runnable write = () -> write(ProducerKey.ANONYMOUS, nowMillis);
    runFor(3_000, write);
    long receivedMillis = nowMillis;

    runFor(
        40_000,
        () -> {
          write.run();
          inputDelayMillis = nowMillis < receivedMillis + 500 ? 0 : nowMillis - receivedMillis;
        });

    assertThat(driver.watermark.getMillis()).isLessThan(receivedMillis - 1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void steadyStragglersAreNoBacklog(int featureLevel) {
    driver = new WatermarkDriver(featureLevel, nowMillis);
    Runnable writeBoth =
        () -> {
          write(FAST, nowMillis);
          write(SLOW, nowMillis - 1500);
        };
    runFor(3_000, writeBoth);
    update(true);

    runFor(11_000, writeBoth);

    assertThat(driver.watermark.getMode()).isEqualTo(Watermark.Mode.EVENT_TIME);
  }

  @Test
  void stopsWaitingForAProducerWhoseClockStands() {
    runFor(3_000, () -> write(FAST, nowMillis));
    long stoppedMillis = nowMillis;
    update(true);

    runFor(
        240_000,
        () -> {
          write(FAST, nowMillis);
          write(SLOW, stoppedMillis);
        });

    assertThat(driver.watermark.getMode()).isEqualTo(Watermark.Mode.EVENT_TIME);
  }

  @Test
  void closesAStepThatCausesARefusalOnceItHasEnded() {
    runFor(3_000, () -> write(FAST, nowMillis));
    long heldMillis = driver.watermark.getMillis();
    blockingStepEndMillis = nowMillis + 60_000;

    runFor(60_000, () -> refuse(FAST));
    assertThat(driver.watermark.getMillis()).isEqualTo(heldMillis);
    assertThat(driver.watermark.getForcedMillis()).isZero();

    runFor(30_000, () -> refuse(FAST));
    assertThat(driver.watermark.getMillis()).isEqualTo(blockingStepEndMillis);
    assertThat(driver.watermark.getForcedMillis()).isEqualTo(blockingStepEndMillis + DELAY_MILLIS);
  }

  @Test
  void writerThatHasEndedTimesOutBeforeStepsAreClosedByForce() {
    runFor(3_000, () -> List.of(FAST, SLOW).forEach(producer -> write(producer, nowMillis)));
    update(true);
    runFor(10_000, () -> write(FAST, nowMillis));
    long sentMillis = driver.previousMillis;
    blockingStepEndMillis = sentMillis - 5_000;

    runFor(60_000, () -> refuse(FAST));

    assertThat(driver.watermark.getMillis()).isEqualTo(sentMillis - DELAY_MILLIS);
    assertThat(driver.watermark.getForcedMillis()).isZero();
  }

  @Test
  void repeatingAStoredBatchDoesNotProlongTheWait() {
    runFor(3_000, () -> List.of(FAST, SLOW).forEach(producer -> write(producer, nowMillis)));
    update(true);

    runFor(
        36_000,
        () -> {
          write(FAST, nowMillis);
          driver.watermark.addBatch(createBatch(SLOW), Status.DUPLICATE, 0, nowMillis);
        });

    assertThat(driver.watermark.getMode()).isEqualTo(Watermark.Mode.EVENT_TIME);
  }

  @Test
  void refusedProducersTakeBoundedSpace() {
    long[] producerId = {0};
    Runnable refuseNewProducers =
        () -> {
          for (int count = 0; count < 10_000; count++) {
            refuse(ProducerKey.forKafka(1_000_000 + producerId[0]++, 0, 0));
          }
        };
    runFor(1_000, refuseNewProducers);
    int byteCount = driver.reloadSnapshot();

    runFor(1_000, refuseNewProducers);

    assertThat(driver.reloadSnapshot())
        .as("after 100,000 more producers")
        .isLessThan(byteCount + 1000);
  }

  @Test
  void keepsABacklogAndASourceOfLevel1() {
    driver = new WatermarkDriver(1, nowMillis);
    runFor(3_000, () -> write(FAST, nowMillis));
    long heldMillis = driver.watermark.getMillis();
    long copiedMillis = nowMillis + 1_000;
    nowMillis += 60_000;
    driver.watermark.addSourceTimes(Map.of(1L, copiedMillis), nowMillis);
    update(true);

    driver.featureLevel = 2;
    runFor(9_000, () -> write(FAST, nowMillis));
    assertThat(driver.watermark.getMillis()).isEqualTo(heldMillis);
    runFor(2_000, () -> write(FAST, nowMillis));
    assertThat(driver.watermark.getMillis()).isEqualTo(copiedMillis - DELAY_MILLIS);
  }

  @Test
  void disruptionsSuspendTheWaitForAStoppedConnectTaskWithoutRestartingIt() {
    runFor(3_000, () -> write(FAST, nowMillis));
    long copiedMillis = nowMillis;
    driver.watermark.addSourceTimes(Map.of(1L, copiedMillis), nowMillis);
    Runnable writeAndPause =
        () -> {
          runFor(60_000, () -> write(FAST, nowMillis));
          nowMillis += 600_000;
          update(true);
        };

    IntStream.range(0, 4).forEach(_ -> writeAndPause.run());
    assertThat(driver.watermark.getMillis()).isEqualTo(copiedMillis - DELAY_MILLIS);

    runFor(61_000, () -> write(FAST, nowMillis));
    assertThat(driver.watermark.getMode()).isEqualTo(Watermark.Mode.EVENT_TIME);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void waitsTheIdleTimeoutForProducersWithoutIdentity(int featureLevel) {
    driver = new WatermarkDriver(featureLevel, nowMillis);
    Runnable write = () -> write(ProducerKey.forIdempotencyKey("key"), nowMillis);
    runFor(3_000, write);
    update(true);
    long heldMillis = driver.watermark.getMillis();

    runFor(9_000, write);
    assertThat(driver.watermark.getMillis()).isEqualTo(heldMillis);
    runFor(2_000, write);
    assertThat(driver.watermark.getMode()).isEqualTo(Watermark.Mode.EVENT_TIME);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void waitsAtMostFiveMinutesForAConnectTask(int featureLevel) {
    driver = new WatermarkDriver(featureLevel, nowMillis);
    Runnable writeAndLag =
        () -> {
          write(FAST, nowMillis);
          driver.watermark.addSourceTimes(Map.of(1L, nowMillis, 2L, nowMillis - 60_000), nowMillis);
        };
    runFor(3_000, writeAndLag);
    assertThat(driver.watermark.getMode()).isEqualTo(Watermark.Mode.SOURCE);
    long heldMillis = driver.previousMillis - 60_000 - DELAY_MILLIS;
    assertThat(driver.watermark.getMillis()).isEqualTo(heldMillis);

    runFor(230_000, () -> {});
    assertThat(driver.watermark.getMillis()).isEqualTo(heldMillis);
    runFor(71_000, () -> {});
    assertThat(driver.watermark.getMillis()).isEqualTo(driver.previousMillis - DELAY_MILLIS);
  }

  private void write(ProducerKey producer, long eventMillis) {
    driver.watermark.addBatch(createBatch(producer), Status.COMMITTED, 0, nowMillis);
    oldestMillis = Math.min(oldestMillis, eventMillis);
    driver.watermark.addEventTime(eventMillis);
  }

  private void refuse(ProducerKey producer) {
    driver.watermark.addBatch(createBatch(producer), Status.REFUSED, 0, nowMillis);
  }

  private static BatchDescriptor createBatch(ProducerKey producer) {
    return new BatchDescriptor(1, 0, producer, 1, 0, 10);
  }

  private void runFor(long durationMillis, Runnable action) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      action.run();
      update(false);
    }
  }

  /** Ends an entry, whose input a collector processes at once, and continues from a snapshot. */
  private void update(boolean isOutage) {
    driver.update(
        nowMillis,
        new Availability(isOutage, false, inputDelayMillis, Refusals.NONE, _ -> true),
        blockingStepEndMillis);
    nowMillis += TICK_MILLIS;
    driver.watermark.addInput(nowMillis, new EventTimes(0, oldestMillis, 0, List.of()));
    oldestMillis = Long.MAX_VALUE;
    driver.reloadSnapshot();
  }
}
