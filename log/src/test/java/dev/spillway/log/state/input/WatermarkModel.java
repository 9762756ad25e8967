package dev.spillway.log.state.input;

import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.input.Availability.Refusals;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One table under seeded faults that overlap and recur: outages, lost nodes, refusals and slow
 * processing. It records violations of the watermark's rules from its own knowledge of the events.
 */
final class WatermarkModel {
  static final int NODE_COUNT = 3;
  static final long TICK_MILLIS = 100;

  private static final long START_MILLIS = 1_000_000_000;
  private static final long FAULT_START_MILLIS = START_MILLIS + 5_000;
  private static final long FAULT_END_MILLIS = START_MILLIS + 300_000;
  private static final long DETECTION_MILLIS = 300;

  /** The longest timeout, and twice the longest processing delay. */
  private static final long MAX_HOLD_MILLIS = 70_000 + 2 * 8_000 + 2_000;

  /** The delay, and the lag of the slowest clock. */
  private static final long MAX_CLOCK_LAG_MILLIS = WatermarkDriver.DELAY_MILLIS + 20_000;

  final long upstreamLagMillis;

  /** The time without outages. */
  long uptimeMillis;

  private final RandomGenerator random;
  private final WatermarkDriver driver;
  private final List<ModelProducer> producers = new ArrayList<>();
  private final long[] lostMillis = new long[NODE_COUNT];
  private final long[] returnMillis = new long[NODE_COUNT];
  private final long meanFaultGapMillis;

  /** Whether all faults are restarts of a node that has no producers. */
  private final boolean isCrashLoop;

  /** The input of each entry that no collector has processed. */
  private final Deque<Input> unprocessed = new ArrayDeque<>();

  /** For each recent entry that could have accepted input, the time of the oldest unsent event. */
  private final Deque<Long> progressHistory = new ArrayDeque<>();

  private long nowMillis = START_MILLIS;
  private long outageEndMillis;
  private long refusalEndMillis;
  private double refusedShare;
  private long processingDelayMillis;
  private long greatestMillis;
  private long oldestBatchMillis = Long.MAX_VALUE;
  private Optional<String> falseLateness = Optional.empty();
  private Optional<String> unboundedWait = Optional.empty();

  private record Input(long endMillis, EventTimes times) {}

  WatermarkModel(int featureLevel, long seed) {
    random = new SplittableRandom(seed);
    driver = new WatermarkDriver(featureLevel, START_MILLIS);
    upstreamLagMillis = random.nextInt(4) == 0 ? 45_000 : 0;
    isCrashLoop = random.nextInt(5) == 0;
    meanFaultGapMillis = isCrashLoop ? 2_000 : random.nextLong(5_000, 100_000);
    for (int id = 0, count = random.nextInt(2, 8); id < count; id++) {
      producers.add(new ModelProducer(this, id, random, START_MILLIS));
    }
  }

  Optional<String> findFalseLateness() {
    return falseLateness;
  }

  Optional<String> findUnboundedWait() {
    return unboundedWait;
  }

  /** Runs until the watermark has been released after the last fault. */
  WatermarkModel run() {
    long deadlineMillis = FAULT_END_MILLIS + 1_800_000;
    while (nowMillis < FAULT_END_MILLIS + 120_000
        || driver.watermark.getMode() == Watermark.Mode.BACKLOG) {
      if (nowMillis > deadlineMillis) {
        unboundedWait = Optional.of("the watermark is held half an hour after the last fault");
        break;
      }
      runTick();
    }
    return this;
  }

  private void runTick() {
    nowMillis += TICK_MILLIS;
    if (nowMillis > FAULT_START_MILLIS
        && nowMillis < FAULT_END_MILLIS
        && random.nextLong(meanFaultGapMillis) < TICK_MILLIS) {
      startFault();
    }
    producers.forEach(producer -> producer.runTick(nowMillis));
    if (nowMillis >= outageEndMillis) {
      uptimeMillis += TICK_MILLIS;
      applyEntry();
    }
  }

  private void startFault() {
    switch (isCrashLoop ? -1 : random.nextInt(4)) {
      case 0 ->
          outageEndMillis = Math.max(outageEndMillis, nowMillis + random.nextLong(1_500, 40_000));
      case 1 -> {
        refusalEndMillis = nowMillis + random.nextLong(60_000);
        refusedShare = random.nextBoolean() ? 1 : random.nextDouble();
      }
      case 2 -> processingDelayMillis = random.nextLong(8_000);
      default -> {
        int nodeId = random.nextInt(NODE_COUNT);
        if (IntStream.range(0, NODE_COUNT).allMatch(this::isReachable)) {
          lostMillis[nodeId] = nowMillis;
          returnMillis[nodeId] = nowMillis + (isCrashLoop ? 500 : random.nextLong(500, 90_000));
        }
      }
    }
  }

  boolean isReachable(int nodeId) {
    return isCrashLoop || (nowMillis >= outageEndMillis && nowMillis >= returnMillis[nodeId]);
  }

  boolean isDetectedAsLost(int nodeId) {
    return nowMillis >= lostMillis[nodeId] + DETECTION_MILLIS && nowMillis < returnMillis[nodeId];
  }

  int findResponsiveNode() {
    return IntStream.range(0, NODE_COUNT)
        .filter(nodeId -> nowMillis >= returnMillis[nodeId])
        .findFirst()
        .orElse(0);
  }

  /** Nothing shows that an anonymous producer is refused while others are accepted. */
  Status attemptBatch(BatchDescriptor batch, int nodeId, boolean isIdentified) {
    boolean isRefused =
        nowMillis < refusalEndMillis
            && (isIdentified ? random.nextDouble() < refusedShare : refusedShare == 1);
    Status status = isRefused ? Status.REFUSED : Status.COMMITTED;
    driver.watermark.addBatch(batch, status, nodeId, nowMillis);
    return status;
  }

  void commitEvents(ModelProducer producer, long firstMillis, long lastMillis) {
    long watermarkMillis = driver.watermark.getMillis();
    if (producer.isOnTime && firstMillis < watermarkMillis && falseLateness.isEmpty()) {
      falseLateness =
          Optional.of(
              "at %d ms, an event of %s is %d ms behind the watermark"
                  .formatted(nowMillis - START_MILLIS, producer, watermarkMillis - firstMillis));
    }
    greatestMillis = Math.max(greatestMillis, lastMillis);
    if (lastMillis >= watermarkMillis) {
      oldestBatchMillis = Math.min(oldestBatchMillis, lastMillis);
    }
  }

  private void applyEntry() {
    unprocessed.add(
        new Input(nowMillis + 1, new EventTimes(greatestMillis, oldestBatchMillis, 0, List.of())));
    oldestBatchMillis = Long.MAX_VALUE;
    boolean isOutage = nowMillis - driver.previousMillis > TICK_MILLIS;
    boolean hasLostNode =
        IntStream.range(0, NODE_COUNT)
            .mapToLong(nodeId -> lostMillis[nodeId] + DETECTION_MILLIS)
            .anyMatch(millis -> millis > driver.previousMillis && millis <= nowMillis);
    Refusals refusals =
        nowMillis >= refusalEndMillis
            ? Refusals.NONE
            : refusedShare == 1 ? Refusals.ALL_NODES : Refusals.SOME_NODES;
    driver.update(
        nowMillis,
        new Availability(isOutage, hasLostNode, 0, refusals, nodeId -> !isDetectedAsLost(nodeId)),
        Long.MAX_VALUE);
    while (!unprocessed.isEmpty()
        && unprocessed.getFirst().endMillis + processingDelayMillis <= nowMillis) {
      Input input = unprocessed.removeFirst();
      driver.watermark.addInput(input.endMillis, input.times);
    }
    processingDelayMillis = Math.max(0, processingDelayMillis - 5);
    if (random.nextInt(20) == 0) {
      driver.reloadSnapshot();
    }
    if (!isOutage && nowMillis >= refusalEndMillis + 2_000) {
      checkProgress();
    }
  }

  /** The watermark must reach what all producers had sent a bounded service time ago. */
  private void checkProgress() {
    long sentMillis = Math.min(greatestMillis, nowMillis - upstreamLagMillis);
    progressHistory.add(
        producers.stream()
            .mapToLong(producer -> producer.getProgressMillis(sentMillis))
            .reduce(sentMillis, Math::min));
    if (progressHistory.size() > MAX_HOLD_MILLIS / TICK_MILLIS) {
      long expectedMillis = progressHistory.removeFirst() - MAX_CLOCK_LAG_MILLIS;
      if (driver.watermark.getMillis() < expectedMillis && unboundedWait.isEmpty()) {
        unboundedWait =
            Optional.of(
                "at %d ms, the watermark is %d ms behind its bound"
                    .formatted(
                        nowMillis - START_MILLIS, expectedMillis - driver.watermark.getMillis()));
      }
    }
  }
}
