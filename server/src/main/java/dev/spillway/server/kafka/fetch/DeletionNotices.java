package dev.spillway.server.kafka.fetch;

import dev.spillway.codec.BatchFormat;
import dev.spillway.log.state.result.DeletedRows.Deletion;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.ResultStreams.FetchResult;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/**
 * Puts a row into each gap of {@code dead_letters} that precedes a deleted row which the reader may
 * read. An error code would make a consumer repeat or skip the retained rows around the gap.
 */
final class DeletionNotices {
  /** {@code position} is the number of bytes before the gap. */
  private record Gap(int position, long startOffset, long endOffset) {}

  private DeletionNotices() {}

  /**
   * Returns {@code fetched}, or its rows before such a gap, or the row of a gap at {@code offset}.
   */
  static CompletableFuture<FetchResult> reportGap(
      ResultStreams results, StreamAccess access, long offset, FetchResult fetched) {
    Optional<Gap> gap =
        access.streamId() == ResultStreams.DEAD_LETTERS
            ? findGap(fetched.batches(), offset)
            : Optional.empty();
    return gap.isEmpty()
        ? CompletableFuture.completedFuture(fetched)
        : results
            .getRetention(access.streamId(), access::canRead)
            .thenApply(
                retention ->
                    new FetchResult(
                        fetched.range(),
                        selectBatches(fetched.batches(), gap.get(), retention.deletions())));
  }

  private static Optional<Gap> findGap(ByteBuffer batches, long offset) {
    int position = 0;
    long nextOffset = offset;
    for (var batch : MemoryRecords.readableRecords(batches.slice()).batches()) {
      long rowOffset =
          batch.sizeInBytes() == BatchFormat.HEADER_BYTES ? batch.nextOffset() : batch.baseOffset();
      if (rowOffset > nextOffset) {
        return Optional.of(new Gap(position, nextOffset, rowOffset));
      }
      position += batch.sizeInBytes();
      nextOffset = batch.nextOffset();
    }
    return Optional.empty();
  }

  private static ByteBuffer selectBatches(ByteBuffer batches, Gap gap, List<Deletion> deletions) {
    Deletion last =
        deletions.stream().max(Comparator.comparingLong(Deletion::endOffset)).orElse(null);
    if (last == null || last.endOffset() <= gap.startOffset()) {
      return batches;
    }
    if (gap.position() > 0) {
      return batches.slice(batches.position(), gap.position());
    }
    byte[] row =
        Utils.utf8(
            """
      {"table":null,"view":null,"partition":null,"offset":null,"record_count":0,\
      "arrival_time":null,"window_start":null,\
      "reason":"retention has deleted dead letters between offsets %d and %d of this topic",\
      "payload_length":0,"payload_encoding":"utf-8","payload":null}"""
                .formatted(gap.startOffset(), last.endOffset() - 1));
    var record = new SimpleRecord(Math.max(0, last.endMillis() - 1), row);
    return MemoryRecords.withRecords(gap.endOffset() - 1, Compression.NONE, record).buffer();
  }
}
