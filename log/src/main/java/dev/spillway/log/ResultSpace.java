package dev.spillway.log;

/**
 * The disk space for the results and temporary files of windows that are not published yet.
 *
 * <p>Input is refused for all tables once a disk is down to its reserve. So a large window, whose
 * size is known only as it is written, stops at one and a half reserves, and only its own table is
 * refused. Small results may also take half of the reserve itself, so that the accepted input is
 * published even if another program fills the disks.
 *
 * @param freeBytes the free space that a majority of the nodes have
 * @param copyCount a disk also holds the results of other nodes, and so this many nodes' shares
 */
public record ResultSpace(long reservedBytes, long freeBytes, int copyCount) {
  /** Returns the free space that large results and temporary files leave. */
  public static long getMinFreeBytes(long reservedBytes) {
    return reservedBytes + reservedBytes / 2;
  }

  /**
   * Returns the free space that the temporary files of a sliding window leave. Its steps need them
   * to expire its state.
   */
  public static long getMinFreeBytesForExpiry(long reservedBytes) {
    return reservedBytes + reservedBytes / 8;
  }

  /** Returns the size of the further results of one node that the disks have space for. */
  public long getQuotaBytes() {
    return Math.max(getGuaranteedBytes(), getUnreservedBytes());
  }

  /** Returns one node's share of the space above {@link #getMinFreeBytes}. It can be negative. */
  public long getUnreservedBytes() {
    return (freeBytes - getMinFreeBytes(reservedBytes)) / copyCount;
  }

  /** Returns the size of the results that one node may write whatever the free space is. */
  public long getGuaranteedBytes() {
    return reservedBytes / 2 / copyCount;
  }
}
