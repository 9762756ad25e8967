package dev.spillway.connect;

import java.util.Map;

/**
 * Where a task starts to copy one source partition.
 *
 * @param sourceId the partition's id in the table
 * @param generation rises when an operator moves the position
 * @param requiredOffset the table's position in that generation, or 0
 * @param initialOffset where the copy of the partition has begun, or 0 if that is unknown
 * @param lastRecord the record after which the task continues
 */
record Start(
    long sourceId, int generation, long requiredOffset, long initialOffset, RecordId lastRecord) {
  /** Returns the source offset of a record, from which {@link AddSourceOffset} makes its label. */
  Map<String, Object> createSourceOffset(RecordId id) {
    return Map.of(
        "source_id",
        sourceId,
        "generation",
        generation,
        "required_offset",
        requiredOffset,
        "initial_offset",
        initialOffset,
        "offset",
        id.offset(),
        "leader_epoch",
        id.leaderEpoch(),
        "checksum",
        id.checksum());
  }
}
