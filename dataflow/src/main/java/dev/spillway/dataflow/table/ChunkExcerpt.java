package dev.spillway.dataflow.table;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.RowChunk;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What one chunk of a keyed table has for a few keys. Immutable.
 *
 * @param changesByKey the result of {@link RowChunk#findChange} for each requested key in the range
 */
record ChunkExcerpt(RowCache.KeyRange range, Map<String, Optional<String>> changesByKey) {
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  static ChunkExcerpt create(RowChunk chunk, Collection<String> keys) {
    RowCache.KeyRange range = RowCache.KeyRange.of(chunk);
    Map<String, Optional<String>> changesByKey = new LinkedHashMap<>();
    for (String text : keys) {
      RowChunk.Key key = RowChunk.Key.encode(text);
      if (!key.isBefore(range.first()) && !range.last().isBefore(key)) {
        changesByKey.put(text, chunk.findChange(key));
      }
    }
    return new ChunkExcerpt(range, changesByKey);
  }

  /** {@code other} must be of the same chunk. */
  ChunkExcerpt merge(ChunkExcerpt other) {
    Map<String, Optional<String>> merged = new LinkedHashMap<>(changesByKey);
    merged.putAll(other.changesByKey);
    return new ChunkExcerpt(range, merged);
  }

  long getMemoryBytes() {
    long byteCount =
        (long) ENTRY_OVERHEAD_BYTES + range.first().getLength() + range.last().getLength();
    for (var entry : changesByKey.entrySet()) {
      long characterCount = (long) entry.getKey().length() + entry.getValue().orElse("").length();
      byteCount += ENTRY_OVERHEAD_BYTES + Character.BYTES * characterCount;
    }
    return byteCount;
  }

  static ChunkExcerpt readFrom(WireReader reader) {
    RowCache.KeyRange range =
        new RowCache.KeyRange(RowChunk.Key.readFrom(reader), RowChunk.Key.readFrom(reader));
    Map<String, Optional<String>> changesByKey = new LinkedHashMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      changesByKey.put(reader.readString(), reader.readOptional(WireReader::readString));
    }
    return new ChunkExcerpt(range, changesByKey);
  }

  void writeTo(WireWriter writer) {
    range.first().writeTo(writer);
    range.last().writeTo(writer);
    writer.writeList(
        changesByKey.entrySet(),
        (entry, output) ->
            output
                .writeString(entry.getKey())
                .writeOptional(entry.getValue(), (row, target) -> target.writeString(row)));
  }
}
