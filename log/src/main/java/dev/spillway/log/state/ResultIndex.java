package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Assigns offsets to published results, finds them again, and deletes them by age and size. */
public final class ResultIndex {
  /** The stream of all tables' dead letters. */
  public static final int DEAD_LETTERS = -1;

  /** The stream that lists the windows of all views, with one offset for each. */
  public static final int WINDOW_RECEIPTS = -2;

  /** Bounds the index, which every node keeps in memory and every snapshot contains. */
  private static final int MAX_PART_COUNT = 100_000;

  /** Subscribers get at least this long to read a window, however large results are. */
  private static final long MIN_RETENTION_MILLIS = 30_000;

  private final ChunkTable chunks;
  private final NavigableMap<Integer, ResultStream> streams = new TreeMap<>();
  private final Deque<PublishedWindows> entries = new ArrayDeque<>();
  private long partCount;
  private long byteCount;

  ResultIndex(ChunkTable chunks) {
    this.chunks = chunks;
    streams.put(DEAD_LETTERS, new ResultStream(1));
    streams.put(WINDOW_RECEIPTS, new ResultStream(1));
  }

  /** Finds a stream by a view's id, {@link #DEAD_LETTERS} or {@link #WINDOW_RECEIPTS}. */
  public Optional<ResultStream> findStream(int streamId) {
    return Optional.ofNullable(streams.get(streamId));
  }

  void createStream(int viewId, int partitionCount) {
    streams.put(viewId, new ResultStream(partitionCount));
  }

  /** The view's receipts and chunks stay until they expire. */
  void dropStream(int viewId) {
    streams.remove(viewId);
  }

  /** Publishes the next window of {@code output}, or its next empty ones if there is no result. */
  void publish(
      Output output,
      long windowCount,
      Collection<List<Command.CommitResult>> results,
      long nowMillis,
      StateListener listener) {
    boolean isView = output.getId() > 0;
    if (!isView && results.stream().allMatch(result -> result.getFirst().chunk().isEmpty())) {
      return;
    }
    int streamId = isView ? output.getId() : DEAD_LETTERS;
    ResultStream stream = getStream(streamId);
    List<PublishedWindows.Part> parts = new ArrayList<>();
    if (isView) {
      results.forEach(result -> parts.add(assignOffsets(stream, parts.size(), result)));
    } else {
      parts.add(assignOffsets(stream, 0, results.stream().flatMap(List::stream).toList()));
    }
    long acknowledgedCount = 0;
    long deadLetterCount = 0;
    for (List<Command.CommitResult> result : results) {
      // Each group of a view covers the whole window. Each group of dead letters covers a share.
      ResultHeader header = result.getLast().header();
      acknowledgedCount = header.recordCount() + (isView ? 0 : acknowledgedCount);
      deadLetterCount =
          isView
              ? Math.max(deadLetterCount, header.deadLetterCount())
              : deadLetterCount + header.deadLetterCount();
    }
    while (parts.size() < stream.getPartitionCount()) {
      parts.add(new PublishedWindows.Part(stream.getEndOffset(parts.size()), List.of()));
    }
    add(
        new PublishedWindows(
            output.getId(),
            output.getName(),
            output.getNextWindowStart(),
            output.getWindowMillis(),
            windowCount,
            acknowledgedCount,
            deadLetterCount,
            List.copyOf(parts),
            getStream(WINDOW_RECEIPTS).assignOffsets(0, isView ? windowCount : 0),
            nowMillis));
    listener.onPublished(streamId, entries.getLast());
    if (isView) {
      listener.onPublished(WINDOW_RECEIPTS, entries.getLast());
    }
  }

  private static PublishedWindows.Part assignOffsets(
      ResultStream stream, int partition, List<Command.CommitResult> commands) {
    long baseOffset = stream.getEndOffset(partition);
    List<PublishedWindows.Chunk> chunks = new ArrayList<>();
    for (Command.CommitResult command : commands) {
      int rowCount = command.header().rowCount();
      command
          .chunk()
          .ifPresent(
              chunk ->
                  chunks.add(
                      new PublishedWindows.Chunk(
                          stream.assignOffsets(partition, rowCount), rowCount, chunk.chunkId())));
    }
    return new PublishedWindows.Part(baseOffset, List.copyOf(chunks));
  }

  /** Deletes windows that are too old at {@code expiryMillis}, or that exceed the size limits. */
  void expire(ClusterSettings settings, long expiryMillis, long nowMillis) {
    while (!entries.isEmpty()) {
      long publishedMillis = entries.getFirst().publishedMillis();
      boolean isFull = partCount > MAX_PART_COUNT || byteCount > settings.retentionBytes();
      if (expiryMillis - publishedMillis <= settings.retentionMillis()
          && !(isFull && nowMillis - publishedMillis > MIN_RETENTION_MILLIS)) {
        return;
      }
      PublishedWindows entry = entries.removeFirst();
      getStreamsOf(entry).forEach(ResultStream::removeFirst);
      partCount -= entry.parts().size();
      byteCount -= getByteCount(entry);
      entry.listChunks().forEach(chunk -> chunks.release(chunk.chunkId()));
    }
  }

  private void add(PublishedWindows entry) {
    entries.add(entry);
    getStreamsOf(entry).forEach(stream -> stream.add(entry));
    partCount += entry.parts().size();
    byteCount += getByteCount(entry);
  }

  private List<ResultStream> getStreamsOf(PublishedWindows entry) {
    if (entry.outputId() < 0) {
      return List.of(getStream(DEAD_LETTERS));
    }
    ResultStream view = streams.get(entry.outputId());
    ResultStream receipts = getStream(WINDOW_RECEIPTS);
    return view == null ? List.of(receipts) : List.of(receipts, view);
  }

  private ResultStream getStream(int streamId) {
    return findStream(streamId).orElseThrow();
  }

  private long getByteCount(PublishedWindows entry) {
    return entry.listChunks().stream().mapToLong(chunk -> chunks.getLength(chunk.chunkId())).sum();
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      streams.put(reader.readVarInt(), ResultStream.readFrom(reader));
    }
    reader.readList(PublishedWindows::readFrom).forEach(this::add);
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(streams.size());
    streams.forEach((streamId, stream) -> stream.writeTo(writer.writeVarInt(streamId)));
    writer.writeList(entries, PublishedWindows::writeTo);
  }
}
