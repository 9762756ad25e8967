package dev.spillway.engine;

import dev.spillway.engine.expression.RowLookup;
import dev.spillway.engine.json.RowText;
import dev.spillway.engine.vector.DataException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows of keyed tables that the groups of one merge join, in the version of its window. One
 * thread adds them before the merge ends, and any may then read them.
 *
 * <p>If they exceed the limit, none is kept, and each lookup fails. The result then reports that as
 * it does any failure of a group expression.
 */
public final class JoinedRows implements RowLookup {
  /** The entry of a key, and its state while it is searched. */
  private static final int BYTES_PER_KEY = 200;

  private final long maxBytes;
  private final Map<Integer, Map<String, byte[]>> rowsByTableId = new HashMap<>();
  private Set<String> columnNames = Set.of();
  private long byteCount;
  private int maxRowBytes;

  JoinedRows(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Sets the columns that are kept of the rows that are added afterwards. */
  void setColumnNames(Set<String> names) {
    columnNames = names;
  }

  /** Adds {@code key} to {@code keys}, unless the limit is exceeded. */
  void addKey(Set<String> keys, String key) {
    if (!isOverLimit() && keys.add(key)) {
      addBytes(BYTES_PER_KEY + 2L * key.length());
    }
  }

  /** Adds the stored row of a key that {@link WindowMerger#listLookupKeys} has returned. */
  public void addRow(int tableId, String key, String row) {
    byte[] text = RowText.selectMembers(row, columnNames);
    if (!isOverLimit()
        && rowsByTableId.computeIfAbsent(tableId, _ -> new HashMap<>()).put(key, text) == null) {
      maxRowBytes = Math.max(maxRowBytes, text.length);
      addBytes(text.length);
    }
  }

  private void addBytes(long addedBytes) {
    byteCount += addedBytes;
    if (isOverLimit()) {
      rowsByTableId.clear();
    }
  }

  boolean isOverLimit() {
    return byteCount > maxBytes;
  }

  long getMemoryBytes() {
    return isOverLimit() ? 0 : byteCount;
  }

  @Override
  public int getMaxRowBytes() {
    return maxRowBytes;
  }

  @Override
  public byte @Nullable [] findRow(int tableId, String key) {
    if (isOverLimit()) {
      throw new DataException(
          "the joined rows of one key group exceed the limit of %d bytes; select fewer groups before the join"
              .formatted(maxBytes));
    }
    return rowsByTableId.getOrDefault(tableId, Map.of()).get(key);
  }
}
