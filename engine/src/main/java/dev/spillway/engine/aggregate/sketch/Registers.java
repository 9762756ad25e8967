package dev.spillway.engine.aggregate.sketch;

/**
 * The HyperLogLog registers of one group. The first 14 bits of a value's hash select a register,
 * which keeps the highest <em>rank</em>: the position of the first 1 among the other bits. The
 * standard error is 1.04 / 2^7, or 0.81%.
 *
 * <p>An <em>entry</em> is a register's index and a rank in one int. The estimate depends only on
 * the final ranks, so it has the same bits for any order of values and any form of the registers.
 */
public abstract sealed class Registers permits MergedRegisters, SlidingRegisters {
  static final int INDEX_BITS = 14;
  public static final int REGISTER_COUNT = 1 << INDEX_BITS;
  static final int RANK_BITS = 6;

  /** With this limit, {@link #inverseSum} fits a long. It matters only beyond 10^18 values. */
  public static final int MAX_RANK = 48;

  private static final double ALPHA = 0.5 / StrictMath.log(2);

  private static final double MIN_POWER = 0x1p-100;

  /** The number of registers whose rank is above 0. */
  private int usedCount;

  /** The sum of 2^(MAX_RANK - rank) over those registers. */
  private long inverseSum;

  public static int createEntry(int register, int rank) {
    return register << RANK_BITS | rank;
  }

  public static int toEntry(long hash) {
    int rank = Math.min(Long.numberOfLeadingZeros(hash << INDEX_BITS) + 1, MAX_RANK);
    return createEntry((int) (hash >>> (Long.SIZE - INDEX_BITS)), rank);
  }

  public static int getEntryRegister(int entry) {
    return entry >>> RANK_BITS;
  }

  public static int getEntryRank(int entry) {
    return entry & ((1 << RANK_BITS) - 1);
  }

  /** Returns 0 for a register that no value has selected. */
  abstract int getRank(int register);

  public abstract long getMemoryBytes();

  public final int getUsedCount() {
    return usedCount;
  }

  /** Must be called for each change of a register's rank. */
  final void recordRankChange(int oldRank, int newRank) {
    usedCount += Integer.signum(newRank) - Integer.signum(oldRank);
    inverseSum += getInverse(newRank) - getInverse(oldRank);
  }

  private static long getInverse(int rank) {
    return (long) Integer.signum(rank) << (MAX_RANK - rank);
  }

  public final long estimateCount() {
    return estimateCount(usedCount, inverseSum);
  }

  /** Returns the estimate after a merge with {@code other}, and changes neither. */
  public final long estimateUnion(MergedRegisters other) {
    int unionUsedCount = usedCount;
    long unionSum = inverseSum;
    int[] entries = other.listEntries();
    for (int index = 0; index < other.getUsedCount(); index++) {
      int entry = entries[index];
      int rank = getRank(getEntryRegister(entry));
      unionUsedCount += 1 - Integer.signum(rank);
      unionSum += getInverse(Math.max(rank, getEntryRank(entry))) - getInverse(rank);
    }
    return estimateCount(unionUsedCount, unionSum);
  }

  /**
   * The improved raw estimator of Otmar Ertl, "New cardinality estimation algorithms for
   * HyperLogLog sketches". It needs no table of corrections for small counts.
   */
  private static long estimateCount(int usedCount, long inverseSum) {
    if (usedCount == 0) {
      return 0;
    }
    double power = 1 - (double) usedCount / REGISTER_COUNT;
    double unusedTerm = power;
    // Smaller powers change no bit of the sum, and multiplying subnormal numbers is slow.
    for (double weight = 1; power > MIN_POWER; weight *= 2) {
      power *= power;
      unusedTerm += weight * power;
    }
    double denominator = REGISTER_COUNT * unusedTerm + Math.scalb((double) inverseSum, -MAX_RANK);
    return Math.round(ALPHA * REGISTER_COUNT * REGISTER_COUNT / denominator);
  }
}
