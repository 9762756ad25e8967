package dev.spillway.engine;

import java.nio.ByteBuffer;

/**
 * The rows of one window and result group.
 *
 * @param batches concatenated zstd Kafka record batches with offsets from 0; empty without rows
 * @param recordCount the window's input records, dead letters included
 * @param deadLetterCount how many of them this view did not count; for the dead-letter output, the
 *     sum of the rows' {@code record_count}
 */
public record EncodedResult(
    ByteBuffer batches, int rowCount, long recordCount, long deadLetterCount) {}
