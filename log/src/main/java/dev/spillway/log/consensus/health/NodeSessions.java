package dev.spillway.log.consensus.health;

import dev.spillway.log.consensus.message.ConsensusMessage.Heartbeat;
import dev.spillway.log.state.command.Member;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The leader's sessions, and the cluster time that it derives from their clocks. */
public final class NodeSessions {
  private static final long CLOCK_SAMPLE_TIMEOUT_MILLIS = 60_000;
  private static final long CLOCK_TOLERANCE_MILLIS = 1_000;

  private final Map<Integer, NodeSession> sessions = new TreeMap<>();

  public NodeSession get(int nodeId) {
    return sessions.computeIfAbsent(nodeId, NodeSession::new);
  }

  /** Returns the latest heartbeat of the member's node, if the member's incarnation sent it. */
  public Optional<Heartbeat> findHeartbeat(Member member) {
    return get(member.nodeId())
        .findHeartbeat(Long.MAX_VALUE)
        .filter(heartbeat -> heartbeat.token() == member.token());
  }

  public Collection<NodeSession> getAll() {
    return sessions.values();
  }

  /**
   * Returns the median of the nodes' clocks as an offset from the leader's monotonic clock, or
   * nothing until {@code minClockCount} are known. Of two middle values it takes the one nearer to
   * {@code previousOffset}, or else the earlier, so one wrong clock does not move time even among
   * two.
   */
  public OptionalLong getClockOffsetMillis(int minClockCount, OptionalLong previousOffset) {
    long[] offsets = new long[sessions.size()];
    int count = 0;
    for (NodeSession session : sessions.values()) {
      if (session.findHeartbeat(CLOCK_SAMPLE_TIMEOUT_MILLIS).isPresent()) {
        offsets[count++] = session.getClockOffsetMillis();
      }
    }
    if (count < minClockCount) {
      return OptionalLong.empty();
    }
    Arrays.sort(offsets, 0, count);
    long lower = offsets[(count - 1) / 2];
    long upper = offsets[count / 2];
    long previous = previousOffset.orElse(lower);
    return OptionalLong.of(Math.abs(upper - previous) < Math.abs(lower - previous) ? upper : lower);
  }

  /**
   * Returns whether more clocks could move the median far. That is so unless a majority of {@code
   * nodeCount} confirms {@code offsetMillis}, or all known clocks and {@code previousOffset} do.
   */
  public boolean isClockDisputed(long offsetMillis, int nodeCount, OptionalLong previousOffset) {
    long[] distances =
        streamClockOffsets().map(offset -> Math.abs(offset - offsetMillis)).toArray();
    long confirmingCount =
        Arrays.stream(distances).filter(distance -> distance <= CLOCK_TOLERANCE_MILLIS).count();
    boolean isContinuous =
        previousOffset.isPresent()
            && offsetMillis - previousOffset.getAsLong() <= CLOCK_TOLERANCE_MILLIS;
    return confirmingCount <= nodeCount / 2
        && (confirmingCount < distances.length || !isContinuous);
  }

  /**
   * Returns {@code medianMillis}, unless it is far from {@code previousOffset} and disputed. Then
   * the result is the offset of the clock that is nearest to {@code previousOffset}.
   */
  public long selectClockOffsetMillis(
      long medianMillis, int nodeCount, OptionalLong previousOffset) {
    long previousMillis = previousOffset.orElse(medianMillis);
    if (Math.abs(medianMillis - previousMillis) <= CLOCK_TOLERANCE_MILLIS
        || !isClockDisputed(medianMillis, nodeCount, previousOffset)) {
      return medianMillis;
    }
    return streamClockOffsets()
        .boxed()
        .min(Comparator.comparingLong(offset -> Math.abs(offset - previousMillis)))
        .orElse(medianMillis);
  }

  private LongStream streamClockOffsets() {
    return sessions.values().stream()
        .filter(session -> session.findHeartbeat(CLOCK_SAMPLE_TIMEOUT_MILLIS).isPresent())
        .mapToLong(NodeSession::getClockOffsetMillis);
  }
}
