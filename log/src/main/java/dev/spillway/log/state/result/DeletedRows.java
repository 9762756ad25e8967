package dev.spillway.log.state.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What retention has deleted from a system stream, so that a reader learns whether it lost rows.
 */
public final class DeletedRows {
  /** The source of rows that may have belonged to any table or view. */
  static final String ANY_SOURCE = "";

  private static final String NAME_SEPARATOR = "\0";
  private static final int MAX_SOURCE_COUNT = 1024;

  /**
   * The deleted rows of one source.
   *
   * @param endOffset the offset past the last one
   * @param endMillis none of their windows ended later
   * @param deletedMillis the time of the latest deletion
   */
  public record Deletion(long endOffset, long endMillis, long deletedMillis) {
    private Deletion merge(Deletion other) {
      return new Deletion(
          Math.max(endOffset, other.endOffset),
          Math.max(endMillis, other.endMillis),
          Math.max(deletedMillis, other.deletedMillis));
    }
  }

  /** The least recently deleted source is first. */
  private final SequencedMap<String, Deletion> deletionsBySource = new LinkedHashMap<>();

  private long endOffset;

  DeletedRows() {}

  /** Returns the source of dead letters that need the right for each of these tables. */
  static String formatSource(String tableName, List<String> joinedTableNames) {
    return Stream.concat(Stream.of(tableName), joinedTableNames.stream())
        .collect(Collectors.joining(NAME_SEPARATOR));
  }

  /**
   * Returns the offset past the last row of each source, in consecutive entries of dead letters.
   */
  static Map<String, Long> computeEndOffsets(List<PublishedWindows> entries) {
    Map<String, Long> offsets = new TreeMap<>();
    for (PublishedWindows entry : entries) {
      for (PublishedWindows.Chunk chunk : entry.listChunks()) {
        offsets.put(
            formatSource(entry.outputName(), chunk.joinedTableNames()), chunk.getEndOffset());
      }
    }
    return offsets;
  }

  /** Returns the deletions that can concern a source whose names all meet {@code isReadable}. */
  public List<Deletion> listDeletions(Predicate<String> isReadable) {
    return deletionsBySource.entrySet().stream()
        .filter(
            entry ->
                entry.getKey().equals(ANY_SOURCE)
                    || Arrays.stream(entry.getKey().split(NAME_SEPARATOR, -1)).allMatch(isReadable))
        .map(Map.Entry::getValue)
        .toList();
  }

  long getEndOffset() {
    return endOffset;
  }

  void addDeletion(String source, Deletion deletion) {
    endOffset = Math.max(endOffset, deletion.endOffset());
    deletionsBySource.putLast(
        source, deletionsBySource.getOrDefault(source, deletion).merge(deletion));
    if (deletionsBySource.size() > MAX_SOURCE_COUNT) {
      addDeletion(ANY_SOURCE, deletionsBySource.pollFirstEntry().getValue());
    }
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      addDeletion(
          reader.readString(),
          new Deletion(reader.readVarLong(), reader.readVarLong(), reader.readVarLong()));
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(deletionsBySource.size());
    deletionsBySource.forEach(
        (source, deletion) -> {
          writer.writeString(source).writeVarLong(deletion.endOffset());
          writer.writeVarLong(deletion.endMillis()).writeVarLong(deletion.deletedMillis());
        });
  }
}
