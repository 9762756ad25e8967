package dev.spillway.engine;

import dev.spillway.engine.eventtime.StepSummary;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Consecutive rows of one window and result group.
 *
 * @param index counts the result's chunks from 0
 * @param batches concatenated zstd Kafka record batches with offsets from 0; empty only if the
 *     whole result has no rows. For a pane, an argument of {@link WindowMerger#add}
 * @param recordCount the input records that the whole result covers, dead letters included
 * @param deadLetterCount how many of them this view did not count; for the dead-letter output, the
 *     sum of {@code record_count} over the whole result
 * @param deadLetterDigest identifies the records that failed in this view only; 0 if none did
 * @param partition that of all its rows, if the result is split by a {@code Partitioning}
 * @param steps present for a chunk of a collector
 */
public record ResultChunk(
    int index,
    boolean isLast,
    ByteBuffer batches,
    int rowCount,
    long recordCount,
    long deadLetterCount,
    long deadLetterDigest,
    int partition,
    Optional<StepSummary> steps) {}
