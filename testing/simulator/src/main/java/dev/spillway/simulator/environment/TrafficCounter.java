package dev.spillway.simulator.environment;

import java.util.Map;
import java.util.TreeMap;

/** The messages and bytes that one process has exchanged with others, by kind of traffic. */
public final class TrafficCounter {
  /** The kind of all messages from other nodes. A sent one has the name of its channel. */
  static final String RECEIVED = "received";

  private final Map<String, Totals> totalsByKind = new TreeMap<>();

  /** A number of messages, and their size without transport framing. */
  public record Totals(long messageCount, long byteCount) {}

  public Map<String, Totals> getTotals() {
    return totalsByKind;
  }

  public void reset() {
    totalsByKind.clear();
  }

  void addMessage(String kind, int length) {
    Totals old = totalsByKind.getOrDefault(kind, new Totals(0, 0));
    totalsByKind.put(kind, new Totals(old.messageCount + 1, old.byteCount + length));
  }
}
