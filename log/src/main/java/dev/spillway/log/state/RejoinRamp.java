package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * Decides how fast a node that returns under load gets its work back. Its JVM is cold and it has no
 * workers, and every window would wait for it. See journal/rejoin.md.
 */
final class RejoinRamp {
  private static final long STEP_MILLIS = 4_000;

  /** Owners change at this offset in a second, when the previous window is normally published. */
  private static final long STEP_OFFSET_MILLIS = 600;

  /** A cold node handles this many events per second without delaying a window. */
  private static final long COLD_EVENT_RATE = 50_000;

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

  /** Returns whether the load is high, and the other nodes are able to carry it for a while. */
  boolean isNeeded(Membership membership, List<NodeReport> reports) {
    int warmCount = membership.getWarmMembers().size();
    return 3 * warmCount >= 2 * membership.getPermanentCount()
        && reports.stream().allMatch(report -> report.overloadReason().isEmpty())
        && (reports.stream().anyMatch(NodeReport::isReshaped)
            || eventRate > COLD_EVENT_RATE * warmCount);
  }

  static int getStep(Member member, long nowMillis) {
    return (int) Math.min(Member.WARM_STEP, (nowMillis - member.sinceMillis()) / STEP_MILLIS);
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
