package dev.spillway.log;

import java.nio.ByteBuffer;

/**
 * The final rows of one group in one window.
 *
 * @param batches Kafka record batches whose offsets count from 0; empty if there are no rows
 * @param recordCount the input records that the result covers, dead letters included
 */
public record WindowResult(
    int outputId,
    long windowStartMillis,
    int group,
    ByteBuffer batches,
    int rowCount,
    long recordCount,
    long deadLetterCount) {}
