package dev.spillway.promisecheck.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * One thing that a client sent or received. {@code timeMillis} is the recorder's clock; arrival
 * times, windows and the horizon are in cluster time.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(Entry.Start.class),
  @JsonSubTypes.Type(Entry.Request.class),
  @JsonSubTypes.Type(Entry.Acknowledgement.class),
  @JsonSubTypes.Type(Entry.Failure.class),
  @JsonSubTypes.Type(Entry.Abandonment.class),
  @JsonSubTypes.Type(Entry.Reader.class),
  @JsonSubTypes.Type(Entry.Fetch.class),
  @JsonSubTypes.Type(Entry.Commit.class),
  @JsonSubTypes.Type(Entry.OffsetLookup.class),
  @JsonSubTypes.Type(Entry.Window.class),
  @JsonSubTypes.Type(Entry.Status.class),
  @JsonSubTypes.Type(Entry.ClientError.class),
  @JsonSubTypes.Type(Entry.End.class)
})
public sealed interface Entry {
  int FORMAT_VERSION = 6;

  /** The offset of an acknowledgement that carries neither an offset nor an arrival time. */
  long NO_OFFSET = -1;

  record Start(int version, long seed, long timeMillis) implements Entry {}

  /** Recorded before the first attempt to send the events of {@code requestId}. */
  record Request(long requestId, String producer, long timeMillis) implements Entry {}

  /** Covers {@code eventCount} events from {@code firstIndex}, at consecutive offsets. */
  record Acknowledgement(
      long requestId,
      int firstIndex,
      int eventCount,
      int partition,
      long firstOffset,
      long arrivalMillis,
      long timeMillis)
      implements Entry {}

  /** An attempt that was explicitly refused, or else has an unknown outcome. */
  record Failure(long requestId, boolean refusal, String cause, long timeMillis) implements Entry {}

  /** The producer chose not to retry, so the request needs no acknowledgement. */
  record Abandonment(long requestId) implements Entry {}

  enum ReaderKind {
    /** A stock consumer that is assigned every partition. */
    ASSIGNED,
    /** A member of the consumer group, from one rebalance to the next. */
    GROUP,
    /** Reads every partition from one node, after the load. */
    REREAD,
    /** Follows one view as server-sent events. */
    STREAM,
    /** Reads one view's past windows after the load, each page from a random node. */
    RANGE,
    /** Polls the latest window of each view. */
    POLL
  }

  /** Recorded before the reader's first read. */
  record Reader(String name, ReaderKind kind) implements Entry {}

  record Row(long offset, long timestamp, String json) {}

  record Fetch(String reader, String topic, int partition, List<Row> rows, long timeMillis)
      implements Entry {}

  /** A confirmed commit of the consumer group. */
  record Commit(String topic, int partition, long nextOffset) implements Entry {}

  /** The answer of {@code offsetsForTimes}, with {@link #NO_OFFSET} if it found no row. */
  record OffsetLookup(String topic, int partition, long timestamp, long offset) implements Entry {}

  /** A whole window that was received over HTTP. */
  record Window(String reader, View view, String json, long timeMillis) implements Entry {}

  record Status(int workerCount, int leaderId, long timeMillis) implements Entry {}

  /** An answer that the documentation rules out, or a timeout after the load. */
  record ClientError(String client, String message) implements Entry {}

  /** Every reader must have every window that ends at or before {@code horizonMillis}. */
  record End(long horizonMillis, long loadEndMillis) implements Entry {}
}
