package dev.spillway.worker.launcher;

/**
 * Faults that a launcher injects for the straggler benchmark. Each share is from 0 to 1.
 *
 * @param lateStartShare the share of workers that start 5 s late
 * @param killShare the share of running workers that get SIGKILL every 5 s
 * @param pauseShare the share of running workers that get SIGSTOP every 5 s, for 5 s
 */
public record FaultPlan(double lateStartShare, double killShare, double pauseShare) {
  public static final FaultPlan NONE = new FaultPlan(0, 0, 0);

  public FaultPlan {
    checkShare("lateStartShare", lateStartShare);
    checkShare("killShare", killShare);
    checkShare("pauseShare", pauseShare);
  }

  private static void checkShare(String name, double share) {
    if (!(share >= 0 && share <= 1)) {
      throw new IllegalArgumentException(name + " is " + share + ", expected 0 to 1");
    }
  }
}
