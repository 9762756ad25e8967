package dev.spillway.engine.aggregate.values;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.spill.Iterators;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;

/**
 * The stored format of one set: any number of sections, and a 0. A section is its number of entries
 * and those entries, which ascend through the whole set.
 *
 * <p>An entry of fixed width is its difference from the previous key, or the signed key at the
 * start of a section. Any other is its length and bytes. In a multiset, the count follows.
 */
record ValueCodec(boolean hasCounts, boolean hasTexts) {
  static final byte[] NO_TEXT = {};

  /** Returns the key of a value in a padded array. It orders stored sets, so it cannot change. */
  static long hashText(byte[] bytes, int offset, int length) {
    return Bytes.computeHash(bytes, offset, length, 0);
  }

  ValueBatch createBatch() {
    return new ValueBatch(hasCounts, hasTexts);
  }

  void writeSet(WireWriter writer, Iterator<ValuePage> pages) {
    pages.forEachRemaining(page -> writeSection(writer, page));
    writeEnd(writer);
  }

  static void writeEnd(WireWriter writer) {
    writer.writeByte(0);
  }

  void writeSection(WireWriter writer, ValuePage page) {
    writer.writeVarInt(page.size);
    for (int index = 0; index < page.size; index++) {
      if (hasTexts) {
        writer.writeBytes(page.texts[index]);
      } else if (index == 0) {
        writer.writeSignedVarLong(page.keys[index]);
      } else {
        writer.writeVarLong(page.keys[index] - page.keys[index - 1]);
      }
      if (hasCounts) {
        writer.writeSignedVarLong(page.counts[index]);
      }
    }
  }

  /** Encodes a page that is not empty as a whole set. */
  ByteBuffer encodePage(ValuePage page) {
    WireWriter writer = new WireWriter(4 * page.size);
    writeSection(writer, page);
    writeEnd(writer);
    return writer.toBuffer();
  }

  /** Reverses {@link #encodePage}. */
  ValuePage decodePage(ByteBuffer encoded) {
    ValueBatch batch = createBatch();
    var _ = new Decoder(this, new WireReader(encoded)).readBatch(batch, 1);
    return batch.toPage();
  }

  /** Returns the {@link #slicePages slices} of {@code pages}, each encoded as a whole set. */
  Iterator<ByteBuffer> encodeSlices(Iterator<ValuePage> pages, int sliceBytes) {
    return Iterators.transform(slicePages(pages, sliceBytes), this::encodePage);
  }

  /**
   * Copies {@code pages} to new ones that take about {@code sliceBytes} of memory each. The entries
   * of one key stay in one page.
   */
  Iterator<ValuePage> slicePages(Iterator<ValuePage> pages, int sliceBytes) {
    return new Iterator<>() {
      private final ValueBatch slice = createBatch();
      private ValuePage page = slice.toPage();
      private int start;

      @Override
      public boolean hasNext() {
        return start < page.size || pages.hasNext();
      }

      @Override
      public ValuePage next() {
        slice.clear();
        long byteCount = 0;
        while (byteCount < sliceBytes && hasNext()) {
          if (start == page.size) {
            page = pages.next();
            start = 0;
          }
          int end = start;
          while (end < page.size
              && (byteCount < sliceBytes || page.keys[end] == page.keys[end - 1])) {
            byteCount += page.getEntryBytes(end++);
          }
          slice.appendAll(page, start, end);
          start = end;
        }
        return slice.toPage();
      }
    };
  }

  /** Reads consecutive sets, in batches. It throws {@link FormatException} unless they ascend. */
  static final class Decoder {
    private final ValueCodec codec;
    private final WireReader reader;
    private final ByteArena paddedText = new ByteArena(0);

    /** Whether the last batch ended before its set did. */
    private boolean isInsideSet;

    private long previousKey;
    private byte[] previousText = NO_TEXT;

    Decoder(ValueCodec codec, WireReader reader) {
      this.codec = codec;
      this.reader = reader;
    }

    /**
     * Replaces the content of {@code batch} with the next entries, whose counts it multiplies by
     * {@code sign}. Returns whether the set continues.
     */
    boolean readBatch(ValueBatch batch, int sign) {
      batch.clear();
      while (batch.entries.size < ValueBatch.MAX_SIZE) {
        int entryCount = reader.readCount();
        if (entryCount == 0) {
          isInsideSet = false;
          return false;
        }
        batch.reserve(entryCount);
        for (int index = 0; index < entryCount; index++) {
          readValue(index == 0);
          long count = codec.hasCounts ? reader.readSignedVarLong() : 1;
          batch.appendEntry(previousKey, sign * count, previousText);
        }
      }
      return true;
    }

    private void readValue(boolean startsSection) {
      long key;
      byte[] text = NO_TEXT;
      if (codec.hasTexts) {
        text = reader.readBytes();
        paddedText.append(text);
        key = hashText(paddedText.getArray(), 0, text.length);
        paddedText.clearAndTrim();
      } else {
        key = startsSection ? reader.readSignedVarLong() : previousKey + reader.readVarLong();
      }
      if (key <= previousKey
          && isInsideSet
          && (key < previousKey || Arrays.compare(text, previousText) <= 0)) {
        throw new FormatException("the key " + key + " of a set follows the key " + previousKey);
      }
      isInsideSet = true;
      previousKey = key;
      previousText = text;
    }
  }
}
