package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * Decides each node's {@link Member#rampStep}. Every window waits for every node that has work, so
 * under load a node that returns with a cold JVM gets its work back in steps, and a node that is
 * much slower than the others gives work away. See journal/slow-nodes.md.
 */
final class RampPolicy {
  private static final long STEP_MILLIS = 4_000;

  /** A slow machine often stays slow, and each attempt to use it again can delay a window. */
  private static final long SLOW_STEP_MILLIS = 20_000;

  /** Owners change at this offset in a second, when the previous window is normally published. */
  private static final long STEP_OFFSET_MILLIS = 600;

  /** A cold or slow node handles this many events per second without delaying a window. */
  private static final long LOW_EVENT_RATE = 50_000;

  /** A slow node's input latency exceeds both this, and the median times the factor. */
  private static final long SLOW_LATENCY_MILLIS = 60;

  private static final int SLOW_LATENCY_FACTOR = 2;

  /** The first two steps hold only the key groups and at most a quarter of the partitions. */
  private static final int SLOW_STEP_COUNT = 4;

  private long second;
  private long eventCount;
  private long eventRate;

  /** Returns true once per second, when steps may be taken. */
  boolean advance(long nowMillis, long totalEventCount) {
    long nowSecond = Math.floorDiv(nowMillis - STEP_OFFSET_MILLIS, 1_000);
    if (nowSecond <= second) {
      return false;
    }
    eventRate = (totalEventCount - eventCount) / (nowSecond - second);
    second = nowSecond;
    eventCount = totalEventCount;
    return true;
  }

  /** Returns the step of a node that registers again. {@code membership} has it as fenced. */
  int chooseFirstStep(
      Incarnation incarnation, Membership membership, List<NodeReport> reports, long nowMillis) {
    incarnation.nextStepMillis = nowMillis + STEP_MILLIS;
    return canMoveWork(membership.getWarmMembers().size(), membership, reports)
        ? 0
        : Member.WARM_STEP;
  }

  int chooseNextStep(
      Member member,
      Incarnation incarnation,
      Membership membership,
      List<NodeReport> reports,
      long nowMillis) {
    int otherWarmCount = membership.getWarmMembers().size() - (member.isWarm() ? 1 : 0);
    if (!canMoveWork(otherWarmCount, membership, reports)) {
      return Member.WARM_STEP;
    }
    if (isSlow(incarnation.getReport(), reports)) {
      incarnation.nextStepMillis = nowMillis + SLOW_STEP_MILLIS;
      return Math.max(0, member.rampStep() - SLOW_STEP_COUNT);
    }
    if (member.isWarm() || nowMillis < incarnation.nextStepMillis) {
      return member.rampStep();
    }
    incarnation.nextStepMillis = second * 1_000 + STEP_OFFSET_MILLIS + STEP_MILLIS;
    return member.rampStep() + 1;
  }

  /** Returns whether the load is high, and {@code warmCount} nodes are able to carry it. */
  private boolean canMoveWork(int warmCount, Membership membership, List<NodeReport> reports) {
    return membership.canCarryLoad(warmCount)
        && reports.stream().allMatch(report -> report.overloadReason().isEmpty())
        && (reports.stream().anyMatch(NodeReport::isReshaped)
            || eventRate > LOW_EVENT_RATE * warmCount);
  }

  private static boolean isSlow(NodeReport report, List<NodeReport> reports) {
    if (report.inputLatencyMillis() <= SLOW_LATENCY_MILLIS) {
      return false;
    }
    long[] latencies =
        reports.stream().mapToLong(NodeReport::inputLatencyMillis).sorted().toArray();
    return report.inputLatencyMillis() > SLOW_LATENCY_FACTOR * latencies[latencies.length / 2];
  }

  void restore(WireReader reader) {
    second = reader.readVarLong();
    eventCount = reader.readVarLong();
    eventRate = reader.readVarLong();
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(second).writeVarLong(eventCount).writeVarLong(eventRate);
  }
}
