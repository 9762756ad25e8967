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
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys in one version of a keyed table. Each key is searched in the latest segment first, by
 * a binary search of its key group's chunks, until it meets a chunk that is not in memory. One
 * thread at a time may use it.
 */
final class RowSearch {
  /** The chunks that one round loads. */
  private static final int MAX_ROUND_CHUNK_COUNT = 16;

  /** A chunk with a long row exceeds the usual 512 KiB, so a round is limited by size too. */
  private static final int MAX_ROUND_CHUNK_BYTES = 8 << 20;

  /** The first round also loads this much of new, small chunks, which would each take a round. */
  private static final int MAX_PREFETCH_BYTES = 6 << 20;

  /** A shorter chunk counts with this length, which limits their number to 512. */
  private static final int MIN_PREFETCH_BYTES = MAX_PREFETCH_BYTES / 512;

  /** The excerpts that one round requests. */
  private static final int MAX_ROUND_EXCERPT_COUNT = 64;

  /** The chunks that their replicas read for them. */
  private static final int MAX_ROUND_EXCERPT_BYTES = 32 << 20;

  /** A chunk is fetched once its excerpt would have more keys, or a request longer ones. */
  private static final int MAX_EXCERPT_KEY_COUNT = 64;

  private static final int MAX_REQUEST_CHARACTER_COUNT = 8 << 10;

  /** Most of a longer chunk is one row, so an excerpt would save little. */
  private static final int MAX_ORDINARY_CHUNK_BYTES = 1 << 20;

  private final RowCache cache;
  private final int smallChunkBytes;
  private final List<StateSegment> segments;
  private final IntPredicate canDecode;
  private final BiConsumer<String, Optional<String>> rows;

  /** The keys that wait, by the chunk that they need next. */
  private final Map<Long, List<Cursor>> waitingCursors = new LinkedHashMap<>();

  private Map<Long, RowChunk> roundChunks = Map.of();
  private Map<Long, ChunkExcerpt> roundExcerpts = Map.of();

  /** By key group, one for each segment. They last for a round, so that they pin no chunk. */
  private final Map<Integer, List<Part>> partsByKeyGroup = new HashMap<>();

  /** Asks for an excerpt with {@code keys}, or for the whole chunk if there are none. */
  record Request(long chunkId, int chunkBytes, List<String> keys) {
    /**
     * A chunk is in memory as it was read and as a {@link RowChunk}. An excerpt can be all of it.
     */
    long getMemoryBytes() {
      return keys.isEmpty() ? 2L * chunkBytes : chunkBytes;
    }
  }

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
        ChunkExcerpt excerpt = roundExcerpts.get(chunks.get(index).chunkId());
        ranges[index] =
            content != null
                ? RowCache.KeyRange.of(content)
                : excerpt != null ? excerpt.range() : range;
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

    /** The length of the chunk that it waits for. */
    int chunkBytes;

    Cursor(String text) {
      this.text = text;
      key = RowChunk.Key.encode(text);
    }
  }

  /**
   * {@code rows} receives each key with its row. It gets no row if the table lacks the key, or if
   * {@code canDecode} rejects the row's length.
   */
  RowSearch(
      RowCache cache,
      int smallChunkBytes,
      List<StateSegment> segments,
      IntPredicate canDecode,
      BiConsumer<String, Optional<String>> rows) {
    this.canDecode = canDecode;
    this.smallChunkBytes = smallChunkBytes;
    this.cache = cache;
    this.segments = segments;
    this.rows = rows;
  }

  /** Returns what to load for {@link #resume}, or nothing if all keys are decided. */
  List<Request> start(Collection<String> keys) {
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
    return Stream.concat(listNextRequests().stream(), listPrefetches(keyGroups).stream())
        .distinct()
        .toList();
  }

  private List<Request> listPrefetches(BitSet keyGroups) {
    List<Request> requests = new ArrayList<>();
    long byteCount = 0;
    for (StateSegment segment : segments.reversed()) {
      for (int group : keyGroups.stream().toArray()) {
        List<StateSegment.Chunk> chunks = segment.chunksByGroup().get(group);
        if (chunks.size() == 1
            && chunks.getFirst().length() <= smallChunkBytes
            && cache.findRange(chunks.getFirst().chunkId()) == null) {
          byteCount += Math.max(MIN_PREFETCH_BYTES, chunks.getFirst().length());
          if (byteCount > MAX_PREFETCH_BYTES) {
            return requests;
          }
          requests.add(
              new Request(chunks.getFirst().chunkId(), chunks.getFirst().length(), List.of()));
        }
      }
    }
    return requests;
  }

  /**
   * As {@link #start}, with answers to requests that the previous call has returned. Those without
   * an answer are returned again, unless the cache has one by now.
   */
  List<Request> resume(
      List<Request> requests,
      SequencedMap<Long, ByteBuffer> contents,
      SequencedMap<Long, ChunkExcerpt> excerpts) {
    roundExcerpts = new HashMap<>();
    excerpts.forEach(
        (chunkId, excerpt) -> roundExcerpts.put(chunkId, cache.addExcerpt(chunkId, excerpt)));
    roundChunks = new HashMap<>();
    contents.forEach(
        (chunkId, content) -> roundChunks.put(chunkId, cache.addChunk(chunkId, content)));
    for (Request request : requests) {
      Objects.requireNonNullElse(waitingCursors.remove(request.chunkId), List.<Cursor>of())
          .forEach(this::advance);
    }
    partsByKeyGroup.clear();
    roundChunks = Map.of();
    roundExcerpts = Map.of();
    return listNextRequests();
  }

  private List<Request> listNextRequests() {
    List<Request> requests = new ArrayList<>();
    int chunkCount = 0;
    long chunkBytes = 0;
    long excerptBytes = 0;
    for (var entry : waitingCursors.entrySet()) {
      List<String> keys = selectExcerptKeys(entry.getKey(), entry.getValue());
      int length = entry.getValue().getFirst().chunkBytes;
      requests.add(new Request(entry.getKey(), length, keys));
      if (keys.isEmpty()) {
        chunkCount++;
        chunkBytes += length;
      } else {
        excerptBytes += length;
      }
      if (chunkCount == MAX_ROUND_CHUNK_COUNT
          || chunkBytes >= MAX_ROUND_CHUNK_BYTES
          || excerptBytes >= MAX_ROUND_EXCERPT_BYTES
          || requests.size() - chunkCount == MAX_ROUND_EXCERPT_COUNT) {
        break;
      }
    }
    return requests;
  }

  /** Returns no keys if the whole chunk should be fetched. */
  private List<String> selectExcerptKeys(long chunkId, List<Cursor> cursors) {
    ChunkExcerpt earlier = cache.findExcerpt(chunkId);
    int keyCount = cursors.size() + (earlier == null ? 0 : earlier.changesByKey().size());
    int chunkBytes = cursors.getFirst().chunkBytes;
    return chunkBytes <= smallChunkBytes
            || chunkBytes > MAX_ORDINARY_CHUNK_BYTES
            || keyCount > MAX_EXCERPT_KEY_COUNT
            || cursors.stream().mapToLong(cursor -> cursor.text.length()).sum()
                > MAX_REQUEST_CHARACTER_COUNT
        ? List.of()
        : cursors.stream().map(cursor -> cursor.text).toList();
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
      long chunkId = part.chunks.get(middle).chunkId();
      Map<String, Optional<String>> excerpt = chunk == null ? getExcerptChanges(chunkId) : Map.of();
      if (chunk == null && !excerpt.containsKey(cursor.text)) {
        cursor.chunkBytes = part.chunks.get(middle).length();
        // Asking now avoids loading a long row that is then rejected.
        if (cursor.chunkBytes > MAX_ORDINARY_CHUNK_BYTES && !canDecode.test(cursor.chunkBytes)) {
          break;
        }
        waitingCursors.computeIfAbsent(chunkId, _ -> new ArrayList<>()).add(cursor);
        return;
      }
      Optional<String> change =
          chunk == null
              ? Objects.requireNonNull(excerpt.get(cursor.text))
                  .map(row -> canDecode.test(row.length()) ? row : "")
              : findChange(chunk, cursor.key);
      if (change.isPresent()) {
        rows.accept(cursor.text, change.filter(row -> !row.isEmpty()));
        return;
      }
      cursor.high = -1;
    }
    rows.accept(cursor.text, Optional.empty());
  }

  /** As {@link RowChunk#findChange}, but a row that may not be decoded has no text. */
  private Optional<String> findChange(RowChunk chunk, RowChunk.Key key) {
    int index = chunk.findIndex(key);
    return index < 0
        ? Optional.empty()
        : Optional.of(canDecode.test(chunk.getRowBytes(index)) ? chunk.decodeRow(index) : "");
  }

  /** An excerpt has only keys in its chunk's range, which therefore are in no other chunk. */
  private Map<String, Optional<String>> getExcerptChanges(long chunkId) {
    ChunkExcerpt loaded = roundExcerpts.get(chunkId);
    ChunkExcerpt excerpt = loaded == null ? cache.findExcerpt(chunkId) : loaded;
    return excerpt == null ? Map.of() : excerpt.changesByKey();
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
