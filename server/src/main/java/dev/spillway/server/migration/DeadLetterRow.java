package dev.spillway.server.migration;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.spillway.log.UnavailableException;
import dev.spillway.server.api.ChunkUnavailableException;
import dev.spillway.server.api.ResultStreams;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A row of {@code dead_letters}. It omits the payload, which the parser skips at any length. */
record DeadLetterRow(
    String table,
    @Nullable String view,
    int partition,
    long offset,
    long recordCount,
    String arrivalTime) {
  private static final long READ_TIMEOUT_SECONDS = 8;
  private static final int FETCH_BYTES = 64 << 10;
  private static final ObjectReader READER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .readerFor(DeadLetterRow.class)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  long getArrivalMillis() {
    return Instant.parse(arrivalTime).toEpochMilli();
  }

  /** Returns the rows of Kafka record batches whose offsets are at least {@code firstOffset}. */
  static List<DeadLetterRow> decodeRows(ByteBuffer batches, long firstOffset) throws IOException {
    List<DeadLetterRow> rows = new ArrayList<>();
    for (var row : MemoryRecords.readableRecords(batches.slice()).records()) {
      if (row.offset() >= firstOffset) {
        rows.add(READER.readValue(Utils.toArray(row.value())));
      }
    }
    return rows;
  }

  /**
   * Passes the published rows to {@code consumer} in pages, until it returns false. They include
   * all whose records arrived from {@code startMillis} on, except those in lost chunks.
   */
  static void readPublishedRows(
      ResultStreams results,
      long startMillis,
      LongPredicate isChunkLost,
      Predicate<List<DeadLetterRow>> consumer)
      throws IOException {
    int streamId = ResultStreams.DEAD_LETTERS;
    ResultStreams.OffsetRange range = results.getOffsetRange(streamId, 0).join();
    long offset =
        awaitRead(results.findOffset(streamId, 0, startMillis), isChunkLost)
            .map(first -> first.map(ResultStreams.TimedOffset::offset).orElse(Long.MAX_VALUE))
            .orElse(range.startOffset());
    while (offset < range.endOffset()) {
      long firstOffset = offset++;
      Optional<ResultStreams.FetchResult> page =
          awaitRead(
              results.fetch(
                  streamId, 0, firstOffset, FETCH_BYTES, Long.MAX_VALUE, _ -> true, _ -> true),
              isChunkLost);
      if (page.isPresent()) {
        offset = Math.max(offset, page.get().range().startOffset());
        for (var batch : MemoryRecords.readableRecords(page.get().batches().slice()).batches()) {
          offset = Math.max(offset, batch.nextOffset());
        }
        if (!consumer.test(decodeRows(page.get().batches(), firstOffset))) {
          return;
        }
      }
    }
  }

  /** Returns nothing if {@code read} needs a lost chunk. */
  private static <T> Optional<T> awaitRead(CompletableFuture<T> read, LongPredicate isChunkLost) {
    try {
      return Optional.of(read.orTimeout(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS).join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof ChunkUnavailableException failure
          && isChunkLost.test(failure.getChunkId())) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Returns whether a failed read may succeed later. A chunk can be archived while it is read. */
  static boolean isRetriable(CompletionException failure) {
    return failure.getCause() instanceof UnavailableException
        || failure.getCause() instanceof NoSuchElementException
        || failure.getCause() instanceof TimeoutException;
  }
}
