package dev.spillway.engine.batch;

import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one committed Kafka record batch.
 *
 * @param batch the whole batch, from its position to its limit; never modified
 * @param baseOffset the offset of the batch's first record, not of the range's
 * @param declaredCount the record count for which the batch was acknowledged
 * @param firstRecord the index in the batch of the range's first record
 * @param poisonReasons if not null, the reasons for which outputs dead-letter the records without
 *     evaluating them, by view id. The negated table id stands for all views, and the id of a UDF
 *     call for those that make it
 * @param watermarkMillis that of the batch's slice, or 0
 */
public record BatchRange(
    ByteBuffer batch,
    int partition,
    long baseOffset,
    long arrivalMillis,
    int declaredCount,
    int firstRecord,
    int recordCount,
    @Nullable Map<Integer, String> poisonReasons,
    long watermarkMillis) {
  public BatchRange {
    if (firstRecord < 0 || recordCount < 0 || recordCount > declaredCount - firstRecord) {
      throw new IllegalArgumentException(
          "firstRecord %d and recordCount %d exceed declaredCount %d"
              .formatted(firstRecord, recordCount, declaredCount));
    }
  }

  /** Creates a range of a table without a watermark. */
  public BatchRange(
      ByteBuffer batch,
      int partition,
      long baseOffset,
      long arrivalMillis,
      int declaredCount,
      int firstRecord,
      int recordCount,
      @Nullable Map<Integer, String> poisonReasons) {
    this(
        batch,
        partition,
        baseOffset,
        arrivalMillis,
        declaredCount,
        firstRecord,
        recordCount,
        poisonReasons,
        0);
  }

  /** Returns whether this range has the next records of the buffer of {@code previous}. */
  @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost time per byte.
  public boolean isContinuationOf(BatchRange previous) {
    return batch == previous.batch
        && declaredCount == previous.declaredCount
        && firstRecord == previous.firstRecord + previous.recordCount;
  }

  /** The poison reason of a record whose dead letter is published already, and needs no other. */
  public static final String PUBLISHED_REASON = "(published)";

  /**
   * The key in {@code poisonReasons} of records for which an earlier release has committed the dead
   * letters of the table. Each view reports such a record itself if it is invalid now.
   */
  public static final int FINAL_TABLE_DEAD_LETTERS = 0;

  private static final int FIRST_EARLIER_RULES_KEY = -(1 << 29);
  private static final int MAX_EARLIER_RULES_VERSION = 5;

  /**
   * Returns the key in {@code poisonReasons} of records that a view has aggregated by the input
   * rules of sequencer entry version {@code entryVersion}. The table's dead letters follow those
   * rules, and each view reports a record itself that is invalid only now. The value is ignored.
   */
  public static int getEarlierRulesKey(int entryVersion) {
    return FIRST_EARLIER_RULES_KEY + entryVersion;
  }

  /** Returns the entry version of this range's {@link #getEarlierRulesKey}, or 0. */
  public int getEarlierRulesVersion() {
    for (int version = MAX_EARLIER_RULES_VERSION; poisonReasons != null && version > 0; version--) {
      if (poisonReasons.containsKey(getEarlierRulesKey(version))) {
        return version;
      }
    }
    return 0;
  }

  /** Returns whether an earlier release has committed the dead letter of an invalid batch. */
  public boolean hasPublishedDeadLetter() {
    int rulesKey = getEarlierRulesKey(getEarlierRulesVersion());
    return poisonReasons != null
        && poisonReasons.entrySet().stream()
            .anyMatch(
                mark -> mark.getKey() != rulesKey && mark.getValue().equals(PUBLISHED_REASON));
  }
}
