package dev.spillway.log.state.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WatermarkTest {
  private static final long DELAY_MILLIS = 2000;
  private static final long TICK_MILLIS = 100;
  private static final WatermarkDefinition DEFINITION =
      new WatermarkDefinition(
          "time", new Expression.ColumnReference(DataType.TIMESTAMP, 0), DELAY_MILLIS, 10_000);
  private static final ProducerKey FAST = ProducerKey.forKafka(1, 0, 0);
  private static final ProducerKey SLOW = ProducerKey.forKafka(2, 0, 0);

  private Watermark watermark = new Watermark();
  private long nowMillis = 1_000_000;
  private long previousMillis = nowMillis;
  private long oldestMillis = Long.MAX_VALUE;

  @Test
  void followsTheLesserOfEventAndArrivalTimeAndThenTheClock() {
    runFor(20_000, () -> {});
    assertThat(watermark.getMode()).isEqualTo(Watermark.Mode.NO_INPUT);

    long eventMillis = nowMillis - 30_000;
    write(FAST, eventMillis);
    runFor(9_000, () -> {});
    assertThat(watermark.getMillis()).isEqualTo(eventMillis - DELAY_MILLIS);

    runFor(1_100, () -> {});
    assertThat(watermark.getMode()).isEqualTo(Watermark.Mode.IDLE);
    runFor(1_000, () -> write(FAST, nowMillis + 50_000));
    assertThat(watermark.getMillis()).isEqualTo(previousMillis - DELAY_MILLIS);
  }

  @Test
  void tableWithoutInputBecomesIdleAfterTheFirstBatchOfAJoinedOne() {
    Watermark joined = new Watermark();
    Runnable startWithJoined = () -> watermark.startWith(joined, nowMillis);
    runFor(20_000, startWithJoined);
    assertThat(watermark.getMode()).isEqualTo(Watermark.Mode.NO_INPUT);

    joined.addBatch(createBatch(FAST), true, nowMillis);
    runFor(9_000, startWithJoined);
    assertThat(watermark.getMillis()).isZero();

    runFor(2_000, startWithJoined);
    assertThat(watermark.getMillis()).isEqualTo(previousMillis - DELAY_MILLIS);
  }

  @Test
  void followsTheSlowestBacklogAfterAnOutage() {
    runFor(3_000, () -> List.of(FAST, SLOW).forEach(producer -> write(producer, nowMillis)));
    long[] slowMillis = {previousMillis};
    nowMillis += 60_000;
    update(true);

    runFor(8_000, () -> write(FAST, nowMillis));
    assertThat(watermark.getMillis()).isEqualTo(slowMillis[0] - DELAY_MILLIS);
    while (slowMillis[0] < nowMillis) {
      runFor(
          TICK_MILLIS,
          () -> {
            slowMillis[0] = Math.min(nowMillis + TICK_MILLIS, slowMillis[0] + 3 * TICK_MILLIS);
            write(FAST, nowMillis);
            write(SLOW, slowMillis[0]);
          });
      assertThat(watermark.getMillis())
          .isBetween(slowMillis[0] - DELAY_MILLIS - 2000, slowMillis[0]);
    }
    assertThat(watermark.getMode()).isEqualTo(Watermark.Mode.EVENT_TIME);
  }

  @Test
  void standsWhileAProducerIsRefused() {
    runFor(3_000, () -> List.of(FAST, SLOW).forEach(producer -> write(producer, nowMillis)));
    long heldMillis = watermark.getMillis();

    runFor(
        60_000,
        () -> {
          write(FAST, nowMillis);
          watermark.addBatch(createBatch(SLOW), false, nowMillis);
        });
    assertThat(watermark.getMillis()).isEqualTo(heldMillis);

    runFor(11_000, () -> write(FAST, nowMillis));
    assertThat(watermark.getMillis())
        .as("after the refused producer has gone")
        .isEqualTo(previousMillis - DELAY_MILLIS);
  }

  @Test
  void steadyStragglersAreNoBacklog() {
    Runnable writeBoth =
        () -> {
          write(FAST, nowMillis);
          write(SLOW, nowMillis - 1500);
        };
    runFor(3_000, writeBoth);
    update(true);

    runFor(11_000, writeBoth);

    assertThat(watermark.getMode()).isEqualTo(Watermark.Mode.EVENT_TIME);
  }

  @Test
  void waitsTheIdleTimeoutForProducersWithoutIdentity() {
    Runnable write = () -> write(ProducerKey.forIdempotencyKey("key"), nowMillis);
    runFor(3_000, write);
    update(true);
    long heldMillis = watermark.getMillis();

    runFor(9_000, write);
    assertThat(watermark.getMillis()).isEqualTo(heldMillis);
    runFor(2_000, write);
    assertThat(watermark.getMode()).isEqualTo(Watermark.Mode.EVENT_TIME);
  }

  @Test
  void waitsAtMostFiveMinutesForAConnectTask() {
    Runnable writeAndLag =
        () -> {
          write(FAST, nowMillis);
          watermark.addSourceTimes(Map.of(1L, nowMillis, 2L, nowMillis - 60_000), nowMillis);
        };
    runFor(3_000, writeAndLag);
    assertThat(watermark.getMode()).isEqualTo(Watermark.Mode.SOURCE);
    long heldMillis = previousMillis - 60_000 - DELAY_MILLIS;
    assertThat(watermark.getMillis()).isEqualTo(heldMillis);

    runFor(230_000, () -> {});
    assertThat(watermark.getMillis()).isEqualTo(heldMillis);
    runFor(71_000, () -> {});
    assertThat(watermark.getMillis()).isEqualTo(previousMillis - DELAY_MILLIS);
  }

  private void write(ProducerKey producer, long eventMillis) {
    watermark.addBatch(createBatch(producer), true, nowMillis);
    oldestMillis = Math.min(oldestMillis, eventMillis);
    watermark.addEventTime(eventMillis);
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
  private void update(boolean isDisrupted) {
    watermark.update(DEFINITION, previousMillis, nowMillis, isDisrupted, Long.MAX_VALUE);
    previousMillis = nowMillis;
    nowMillis += TICK_MILLIS;
    watermark.addInput(nowMillis, new EventTimes(0, oldestMillis, 0, List.of()));
    oldestMillis = Long.MAX_VALUE;
    WireWriter writer = new WireWriter();
    watermark.writeTo(writer);
    watermark = new Watermark();
    watermark.restore(new WireReader(writer.toBuffer()));
  }
}
