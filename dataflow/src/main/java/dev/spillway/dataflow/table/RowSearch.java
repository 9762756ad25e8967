package dev.spillway.dataflow.table;

import dev.spillway.engine.RowChunk;
import dev.spillway.log.state.window.StateSegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys in one version of a keyed table. Each key is searched in the latest segment first, by
 * a binary search of its key group's chunks, until it meets a chunk that is not in memory. One
 * thread at a time may use it.
 */
final class RowSearch {
  /** The chunks that one round loads, about 8 MiB. */
  private static final int MAX_ROUND_CHUNK_COUNT = 16;

  /** The first round also loads this many new, small chunks, which would each take a round. */
  private static final int MAX_PREFETCHED_CHUNK_COUNT = 48;

  private static final int MAX_PREFETCHED_CHUNK_BYTES = 128 << 10;

  private final RowCache cache;
  private final List<StateSegment> segments;
  private final BiConsumer<String, Optional<String>> rows;

  /** The keys that wait, by the chunk that they need next. */
  private final Map<Long, List<Cursor>> waitingCursors = new LinkedHashMap<>();

  private Map<Long, RowChunk> roundChunks = Map.of();

  /** By key group, one for each segment. They last for a round, so that they pin no chunk. */
  private final Map<Integer, List<Part>> partsByKeyGroup = new HashMap<>();

  /** One key group of one segment. It asks the shared cache at most once for each chunk. */
  private final class Part {
    final List<StateSegment.Chunk> chunks;
    private final RowCache.@Nullable KeyRange[] ranges;
    private final @Nullable RowChunk[] contents;

    Part(List<StateSegment.Chunk> chunks) {
      this.chunks = chunks;
      ranges = new RowCache.KeyRange[chunks.size()];
      contents = new RowChunk[chunks.size()];
    }

    RowCache.@Nullable KeyRange findRange(int index) {
      if (ranges[index] == null) {
        RowCache.KeyRange range = cache.findRange(chunks.get(index).chunkId());
        RowChunk content = range == null ? findContent(index) : null;
        ranges[index] = content == null ? range : RowCache.KeyRange.of(content);
      }
      return ranges[index];
    }

    @Nullable RowChunk findContent(int index) {
      if (contents[index] == null) {
        long chunkId = chunks.get(index).chunkId();
        RowChunk loaded = roundChunks.get(chunkId);
        contents[index] = loaded == null ? cache.findChunk(chunkId) : loaded;
      }
      return contents[index];
    }
  }

  /** The position of one key. It can only be in the chunks from {@code low} to {@code high}. */
  private static final class Cursor {
    final String text;
    final RowChunk.Key key;
    int keyGroup;
    int segmentIndex;
    int low;
    int high = -1;

    Cursor(String text) {
      this.text = text;
      key = RowChunk.Key.encode(text);
    }
  }

  /** {@code rows} receives each key with its row, or with nothing if the table lacks it. */
  RowSearch(
      RowCache cache, List<StateSegment> segments, BiConsumer<String, Optional<String>> rows) {
    this.cache = cache;
    this.segments = segments;
    this.rows = rows;
  }

  /** Returns the chunks to pass to {@link #resume}, or none if all keys are decided. */
  List<Long> start(Collection<String> keys) {
    BitSet keyGroups = new BitSet();
    for (String key : keys) {
      Cursor cursor = new Cursor(key);
      cursor.segmentIndex = segments.size();
      cursor.keyGroup =
          segments.isEmpty() ? 0 : cursor.key.getKeyGroup(segments.getFirst().keyGroups());
      keyGroups.set(cursor.keyGroup);
      advance(cursor);
    }
    partsByKeyGroup.clear();
    if (waitingCursors.isEmpty()) {
      return List.of();
    }
    Stream<Long> prefetchedIds =
        segments.reversed().stream()
            .flatMap(segment -> keyGroups.stream().mapToObj(segment.chunksByGroup()::get))
            .filter(
                chunks ->
                    chunks.size() == 1 && chunks.getFirst().length() <= MAX_PREFETCHED_CHUNK_BYTES)
            .map(chunks -> chunks.getFirst().chunkId())
            .filter(chunkId -> cache.findRange(chunkId) == null)
            .limit(MAX_PREFETCHED_CHUNK_COUNT);
    return Stream.concat(listNextChunkIds().stream(), prefetchedIds).distinct().toList();
  }

  /** As {@link #start}, with the contents of the chunks that the previous call has returned. */
  List<Long> resume(SequencedMap<Long, ByteBuffer> contents) {
    roundChunks = new HashMap<>();
    contents.forEach(
        (chunkId, content) -> roundChunks.put(chunkId, cache.addChunk(chunkId, content)));
    for (long chunkId : contents.keySet()) {
      Objects.requireNonNullElse(waitingCursors.remove(chunkId), List.<Cursor>of())
          .forEach(this::advance);
    }
    partsByKeyGroup.clear();
    roundChunks = Map.of();
    return listNextChunkIds();
  }

  private List<Long> listNextChunkIds() {
    return waitingCursors.keySet().stream().limit(MAX_ROUND_CHUNK_COUNT).toList();
  }

  private void advance(Cursor cursor) {
    List<Part> parts =
        partsByKeyGroup.computeIfAbsent(
            cursor.keyGroup,
            group ->
                segments.stream()
                    .map(segment -> new Part(segment.chunksByGroup().get(group)))
                    .toList());
    while (cursor.low <= cursor.high || startEarlierSegment(cursor, parts)) {
      Part part = parts.get(cursor.segmentIndex);
      int middle = (cursor.low + cursor.high) >>> 1;
      // The only chunk that can have the key needs no comparison, if it is in memory.
      RowChunk chunk = cursor.low == cursor.high ? part.findContent(middle) : null;
      if (chunk == null) {
        RowCache.KeyRange range = part.findRange(middle);
        if (range != null && skipChunk(cursor, range, middle)) {
          continue;
        }
        chunk = range == null ? null : part.findContent(middle);
      }
      if (chunk == null) {
        waitingCursors
            .computeIfAbsent(part.chunks.get(middle).chunkId(), _ -> new ArrayList<>())
            .add(cursor);
        return;
      }
      Optional<String> change = chunk.findChange(cursor.key);
      if (change.isPresent()) {
        rows.accept(cursor.text, change.filter(row -> !row.isEmpty()));
        return;
      }
      cursor.high = -1;
    }
    rows.accept(cursor.text, Optional.empty());
  }

  /** Narrows the search and returns true, if the key is outside the chunk at {@code index}. */
  private static boolean skipChunk(Cursor cursor, RowCache.KeyRange range, int index) {
    if (cursor.key.isBefore(range.first())) {
      cursor.high = index - 1;
    } else if (range.last().isBefore(cursor.key)) {
      cursor.low = index + 1;
    } else {
      return false;
    }
    return true;
  }

  private static boolean startEarlierSegment(Cursor cursor, List<Part> parts) {
    while (--cursor.segmentIndex >= 0) {
      cursor.low = 0;
      cursor.high = parts.get(cursor.segmentIndex).chunks.size() - 1;
      if (cursor.high >= 0) {
        return true;
      }
    }
    return false;
  }
}
