package dev.spillway.engine;

/**
 * The output at which an executor gives up a task, to protect its own heap and that of its node.
 * The sizes are measured while the task runs. The node then divides the task, first by records and
 * then by views.
 *
 * @param tableBytes the memory of the groups of all views. The node's combiner needs as much
 * @param groupBytes their encoded size
 * @param deadLetterBytes the memory of the dead letters
 * @param partialBytes the encoded size of groups and dead letters together
 */
public record TaskLimits(
    long tableBytes, long groupBytes, long deadLetterBytes, long partialBytes) {
  static final TaskLimits NONE =
      new TaskLimits(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  public static final int MAX_ORDINARY_PARTIAL_BYTES = 16 << 20;

  /** The partial of one record must fit an executor's message. */
  public static final int MAX_RECORD_PARTIAL_BYTES = 127 << 20;

  /**
   * For one record that exceeds the ordinary limits. They are the same on every node, because a
   * record that exceeds them in one view is a dead letter of that view. A heap of 768 MiB can merge
   * and encode groups of this size.
   */
  public static final TaskLimits LARGE_RECORD =
      new TaskLimits(128 << 20, 32 << 20, 192 << 20, MAX_RECORD_PARTIAL_BYTES);

  private static final int MAX_ORDINARY_TABLE_BYTES = 32 << 20;

  /** Returns the limits of a task whose node takes a partial of {@code partialBytes}. */
  public static TaskLimits forPartialBytes(int partialBytes) {
    return partialBytes > MAX_ORDINARY_PARTIAL_BYTES
        ? LARGE_RECORD
        : new TaskLimits(
            MAX_ORDINARY_TABLE_BYTES, partialBytes, LARGE_RECORD.deadLetterBytes, partialBytes);
  }
}
