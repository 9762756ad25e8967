package dev.spillway.simulator.environment;

import dev.spillway.transport.PeerChannel;
import java.util.EnumMap;
import java.util.Map;

/** Message and byte counts per channel. */
public final class TrafficCounter {
  private final Map<PeerChannel, Totals> totalsByChannel = new EnumMap<>(PeerChannel.class);

  private static final class Totals {
    long messageCount;
    long byteCount;
  }

  public long getMessageCount(PeerChannel channel) {
    return getTotals(channel).messageCount;
  }

  public long getByteCount(PeerChannel channel) {
    return getTotals(channel).byteCount;
  }

  void addMessage(PeerChannel channel, int length) {
    Totals totals = getTotals(channel);
    totals.messageCount++;
    totals.byteCount += length;
  }

  private Totals getTotals(PeerChannel channel) {
    return totalsByChannel.computeIfAbsent(channel, _ -> new Totals());
  }
}
