package dev.spillway.log.consensus.health;

import dev.spillway.log.state.command.Member;
import dev.spillway.transport.Clock;

/**
 * Says how much work one incarnation can take, as a limit on its {@link Member#rampStep}. The step
 * falls as soon as the node is slow, and rises only after the node has not been slow for a whole
 * recovery time. Each relapse makes that time four times as long.
 *
 * <ul>
 *   <li>A long round trip with timers on time is a slow link. It delays every window however little
 *       work the node has, so it gets step 0.
 *   <li>Late timers show a lack of CPU time. The later they are, the lower the step.
 *   <li>Late input, or a long round trip with late timers, is often only overload, which moving all
 *       work would pass on to the other nodes. It costs one step per second, and the first only
 *       while two thirds of the nodes stay warm.
 * </ul>
 *
 * <p>For example, with a limit of 7 for the stall percentage, a node that reaches 10 falls to step
 * 2, and at 14 to step 0. Its work starts to return after 2.5 s at 5 or less. If it then loses work
 * again, it needs 10 s. See journal/flapping-nodes.md.
 */
public final class NodeHealth {
  private static final long MIN_RECOVERY_MILLIS = 2_500;
  private static final long MAX_RECOVERY_MILLIS = 40_000;
  private static final int RELAPSE_FACTOR = 4;
  private static final long RELAPSE_MEMORY_MILLIS = 120_000;

  private static final double PEAK_MEMORY_MILLIS = 5_000;

  /** Each such excess over the limit costs a step, and a recovery must stay this far below it. */
  private static final int STALL_PERCENT_PER_STEP = 2;

  /**
   * A smaller excess must last longer in proportion. A node with 15% steal time has such peaks for
   * a second, and the others would pay more for its work than it costs.
   */
  private static final double CERTAIN_STALL_EXCESS = 8;

  /** In this time the producers follow a step, and the age of the input shows its effect. */
  private static final long INPUT_STEP_MILLIS = 1_000;

  private final SlownessDetector roundTrip;

  /** Late input and late timers share a detector, because a starved node shows either first. */
  private final SlownessDetector capacity;

  /** Consecutive falls of the step are one loss of work. */
  private final RecentEvents workLosses;

  private int step;
  private int maxStep = Member.WARM_STEP;
  private boolean isFalling;
  private long millisSinceFall = INPUT_STEP_MILLIS;
  private double peakStallPercent;
  private long healthyMillis;

  /**
   * @param timeoutMillis the time for which a measurement must exceed its limit
   * @param isSlow whether the node must first recover
   */
  public NodeHealth(Clock clock, long timeoutMillis, int step, boolean isSlow) {
    this.step = step;
    roundTrip = new SlownessDetector(timeoutMillis, isSlow);
    capacity = new SlownessDetector(timeoutMillis, isSlow);
    workLosses = new RecentEvents(clock, RELAPSE_MEMORY_MILLIS);
    healthyMillis = isSlow ? 0 : MAX_RECOVERY_MILLIS;
  }

  /**
   * Notes the last {@code elapsedMillis}, at whose end the node has {@code currentStep}.
   *
   * @param canSpareWarmNode whether two thirds of the nodes would stay warm without one more
   */
  public void record(
      int currentStep,
      HealthSample sample,
      HealthSample limits,
      boolean canSpareWarmNode,
      long elapsedMillis) {
    recordStep(currentStep, elapsedMillis);
    long stallExcess = sample.stallPercent() - limits.stallPercent();
    long maxStallExcess = step == Member.WARM_STEP ? 0 : -STALL_PERCENT_PER_STEP;
    boolean areTimersLate = stallExcess > maxStallExcess;
    boolean isAnswerLate = sample.roundTripMillis() > limits.roundTripMillis();
    boolean isInputLate =
        sample.inputDelayMillis() > limits.inputDelayMillis() || (isAnswerLate && areTimersLate);
    double weight =
        isInputLate ? 1 : Math.clamp((stallExcess - maxStallExcess) / CERTAIN_STALL_EXCESS, 0, 1);
    boolean lacksCapacity = capacity.record(weight, elapsedMillis);
    boolean isRoundTripLong = roundTrip.record(isAnswerLate && !areTimersLate, elapsedMillis);

    long limit = isRoundTripLong ? 0 : Member.WARM_STEP;
    if (lacksCapacity && stallExcess > 0) {
      limit =
          Math.min(limit, Member.ALL_PARTITIONS_STEP - 1 - stallExcess / STALL_PERCENT_PER_STEP);
    }
    if (lacksCapacity
        && isInputLate
        && millisSinceFall >= INPUT_STEP_MILLIS
        && (step < Member.WARM_STEP || canSpareWarmNode)) {
      limit = Math.min(limit, step - 1);
    }
    boolean isSlow = lacksCapacity || isRoundTripLong;
    maxStep = isSlow ? Math.clamp(limit, 0, maxStep) : Member.WARM_STEP;
    healthyMillis = isSlow || step == Member.SILENT_STEP ? 0 : healthyMillis + elapsedMillis;
    long stallPercent = isRoundTripLong ? 100 : sample.stallPercent();
    peakStallPercent =
        Math.max(
            (double) stallPercent,
            peakStallPercent * Math.exp(-elapsedMillis / PEAK_MEMORY_MILLIS));
  }

  private void recordStep(int currentStep, long elapsedMillis) {
    millisSinceFall = currentStep < step ? 0 : millisSinceFall + elapsedMillis;
    if (currentStep < step && !isFalling) {
      workLosses.record();
    }
    // The end of a silence, which raises the step to 0, returns no work.
    isFalling = currentStep < step || (isFalling && currentStep <= Math.max(0, step));
    step = currentStep;
  }

  /** Returns the highest step that all measurements allow since the node became slow. */
  public int getMaxStep() {
    return maxStep;
  }

  /** Returns the highest stall percentage, decayed by its age. A slow link counts as 100. */
  public int getPeakStallPercent() {
    return (int) peakStallPercent;
  }

  /** Returns whether the node has not been slow for the shortest recovery time. */
  public boolean isHealthy() {
    return healthyMillis >= MIN_RECOVERY_MILLIS;
  }

  /** Returns whether the node has not been slow for the recovery time that its relapses require. */
  public boolean hasRecovered() {
    double factor = Math.pow(RELAPSE_FACTOR, Math.max(0, workLosses.count() - 1));
    return healthyMillis >= Math.min(MAX_RECOVERY_MILLIS, MIN_RECOVERY_MILLIS * factor);
  }
}
