package dev.spillway.transport;

/** A moving average of one link's TCP retransmissions per message. One thread may write. */
public final class RetransmissionRate {
  /** About one second of a leader's messages to a voter. */
  private static final double MEMORY_MESSAGE_COUNT = 200;

  /** The average saturates, so that it falls soon after heavy loss has ended. */
  private static final double MAX_RATE = 0.04;

  private volatile double rate;

  /** Adds what the link has sent since the last call. {@code messageCount} must be positive. */
  public void record(int messageCount, long retransmissionCount) {
    double weight = -Math.expm1(-messageCount / MEMORY_MESSAGE_COUNT);
    double previousRate = rate;
    rate =
        Math.min(
            MAX_RATE,
            previousRate + weight * ((double) retransmissionCount / messageCount - previousRate));
  }

  public double getRate() {
    return rate;
  }
}
