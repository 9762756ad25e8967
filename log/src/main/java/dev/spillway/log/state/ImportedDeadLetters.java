package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.log.state.command.Command;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * The records whose dead letters an earlier release has committed, in input that a view still
 * needs. There can be many millions, so each takes two bytes or less.
 */
public final class ImportedDeadLetters {
  /** The number of offsets that one bitmap covers. */
  private static final long PAGE_SIZE = 1L << 30;

  private record Page(int tableId, int partition, long startOffset) {}

  /** By page and output id. */
  private final Map<Page, Map<Integer, RoaringBitmap>> bitmaps = new LinkedHashMap<>();

  private long lastImportMillis;

  void addRecords(Command.ImportDeadLetters records, long timeMillis) {
    lastImportMillis = timeMillis;
    for (Command.OffsetRun run : records.runs()) {
      long endOffset = run.firstOffset() + run.count();
      for (long start = getPageStart(run.firstOffset()); start < endOffset; start += PAGE_SIZE) {
        getOrCreateBitmap(
                new Page(records.tableId(), records.partition(), start), records.outputId())
            .add(Math.max(0, run.firstOffset() - start), Math.min(PAGE_SIZE, endOffset - start));
      }
    }
  }

  private static long getPageStart(long offset) {
    return offset - offset % PAGE_SIZE;
  }

  private RoaringBitmap getOrCreateBitmap(Page page, int outputId) {
    return bitmaps
        .computeIfAbsent(page, _ -> new TreeMap<>())
        .computeIfAbsent(outputId, _ -> new RoaringBitmap());
  }

  /** Forgets an import that ended before {@code timeMillis}, when no older input remains. */
  void removeBefore(long timeMillis) {
    if (lastImportMillis < timeMillis) {
      bitmaps.clear();
    }
  }

  /** Splits {@code ranges}, and gives each imported record {@link BatchRange#PUBLISHED_REASON}. */
  public List<BatchRange> markRanges(int tableId, List<BatchRange> ranges) {
    if (bitmaps.isEmpty()) {
      return ranges;
    }
    List<BatchRange> marked = new ArrayList<>();
    for (BatchRange range : ranges) {
      Map<Integer, BitSet> indexesByOutputId = findRecordIndexes(tableId, range);
      for (int start = 0; start < range.recordCount(); start += marked.getLast().recordCount()) {
        marked.add(createRun(range, start, indexesByOutputId));
      }
    }
    return marked;
  }

  /** Returns the indexes in {@code range} of its imported records, by output id. */
  private Map<Integer, BitSet> findRecordIndexes(int tableId, BatchRange range) {
    Map<Integer, BitSet> indexes = new HashMap<>();
    long firstOffset = range.baseOffset() + range.firstRecord();
    long endOffset = firstOffset + range.recordCount();
    for (long start = getPageStart(firstOffset); start < endOffset; start += PAGE_SIZE) {
      for (var entry :
          bitmaps.getOrDefault(new Page(tableId, range.partition(), start), Map.of()).entrySet()) {
        var offsets = entry.getValue().getIntIterator();
        offsets.advanceIfNeeded((int) Math.max(0, firstOffset - start));
        while (offsets.hasNext() && start + offsets.peekNext() < endOffset) {
          indexes
              .computeIfAbsent(entry.getKey(), _ -> new BitSet())
              .set((int) (start + offsets.next() - firstOffset));
        }
      }
    }
    return indexes;
  }

  /** Returns the records of {@code range} from index {@code start} on that have the same marks. */
  private static BatchRange createRun(
      BatchRange range, int start, Map<Integer, BitSet> indexesByOutputId) {
    Map<Integer, String> reasons =
        new HashMap<>(Objects.requireNonNullElse(range.poisonReasons(), Map.of()));
    int end = range.recordCount();
    for (var entry : indexesByOutputId.entrySet()) {
      int nextMarked = entry.getValue().nextSetBit(start);
      if (nextMarked == start) {
        reasons.put(entry.getKey(), BatchRange.PUBLISHED_REASON);
        end = Math.min(end, entry.getValue().nextClearBit(start));
      } else if (nextMarked > start) {
        end = Math.min(end, nextMarked);
      }
    }
    return new BatchRange(
        range.batch(),
        range.partition(),
        range.baseOffset(),
        range.arrivalMillis(),
        range.declaredCount(),
        range.firstRecord() + start,
        end - start,
        reasons.isEmpty() ? null : reasons);
  }

  void restore(WireReader reader) {
    lastImportMillis = reader.readVarLong();
    for (int pageCount = reader.readCount(); pageCount > 0; pageCount--) {
      Page page = new Page(reader.readVarInt(), reader.readVarInt(), reader.readVarLong());
      for (int outputCount = reader.readCount(); outputCount > 0; outputCount--) {
        try {
          getOrCreateBitmap(page, reader.readInt()).deserialize(reader.readBuffer());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(lastImportMillis).writeVarInt(bitmaps.size());
    bitmaps.forEach(
        (page, byOutputId) -> {
          writer
              .writeVarInt(page.tableId)
              .writeVarInt(page.partition)
              .writeVarLong(page.startOffset);
          writer.writeList(byOutputId.entrySet(), ImportedDeadLetters::writeBitmap);
        });
  }

  private static void writeBitmap(Map.Entry<Integer, RoaringBitmap> entry, WireWriter writer) {
    ByteBuffer bytes = ByteBuffer.allocate(entry.getValue().serializedSizeInBytes());
    entry.getValue().serialize(bytes);
    writer.writeInt(entry.getKey()).writeBytes(bytes.rewind());
  }
}
