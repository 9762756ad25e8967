package dev.spillway.engine.running;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Iterators;
import dev.spillway.engine.vector.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Values on disk, in the order of their keys' hashes. Finding those of a hash reads one small page,
 * and a Bloom filter spares that read for about 98% of the absent hashes.
 */
final class HashRun {
  private static final int MAX_PAGE_BYTES = 2 << 10;
  private static final int PAGE_READER_BYTES = 72;
  private static final int HASHES_PER_FILTER_WORD = 6;

  private final List<Supplier<ByteBuffer>> pages = new ArrayList<>();
  private final long[] filter;
  private int[] firstHashes = new int[0];
  private WireWriter openPage = new WireWriter(0);
  private int hashCount;
  private long contentBytes;

  record Entry(int hash, ByteBuffer value) {}

  /** Creates an empty run for up to {@code maxHashCount} different hashes. */
  HashRun(int maxHashCount) {
    filter = new long[maxHashCount / HASHES_PER_FILTER_WORD + 1];
  }

  int getHashCount() {
    return hashCount;
  }

  /** Returns the length of the pages. */
  long getContentBytes() {
    return contentBytes;
  }

  long getMemoryBytes() {
    return 8L * filter.length + (long) PAGE_READER_BYTES * pages.size();
  }

  /** Adds all {@code values} of {@code hash}, which must be above all earlier hashes. */
  void append(int hash, List<ByteBuffer> values, BlockStore store) {
    if (openPage.size() == 0) {
      if (pages.size() == firstHashes.length) {
        firstHashes = Arrays.copyOf(firstHashes, 2 * pages.size() + 1);
      }
      firstHashes[pages.size()] = hash;
    }
    values.forEach(value -> openPage.writeInt(hash).writeBytes(value));
    filter[getFilterIndex(hash)] |= getFilterBits(hash);
    hashCount++;
    if (openPage.size() >= Math.min(MAX_PAGE_BYTES, store.blockBytes())) {
      flush(store);
    }
  }

  /** Must follow the last {@link #append}. */
  void flush(BlockStore store) {
    if (openPage.size() > 0) {
      pages.add(store.writer().apply(openPage.toBuffer()));
      contentBytes += openPage.size();
      openPage = new WireWriter(0);
    }
  }

  /** Passes on the values of {@code hashes}, which must ascend. It reads no page twice. */
  void findValues(int[] hashes, Consumer<ByteBuffer> consumer) {
    int[] probes = Arrays.stream(hashes).filter(this::canContain).toArray();
    for (int index = 0; index < probes.length; ) {
      int position = Arrays.binarySearch(firstHashes, 0, pages.size(), probes[index]);
      int page = position >= 0 ? position : -position - 2;
      WireReader reader = new WireReader(pages.get(page).get());
      while (reader.remaining() > 0 && index < probes.length) {
        int hash = reader.readInt();
        while (index < probes.length && probes[index] < hash) {
          index++;
        }
        ByteBuffer value = reader.readBuffer();
        if (index < probes.length && probes[index] == hash) {
          consumer.accept(value);
        }
      }
      while (index < probes.length
          && (page + 1 == pages.size() || probes[index] < firstHashes[page + 1])) {
        index++;
      }
    }
  }

  Iterator<Entry> readEntries() {
    return Iterators.flatten(
        pages.iterator(),
        page -> {
          List<Entry> entries = new ArrayList<>();
          for (WireReader reader = new WireReader(page.get()); reader.remaining() > 0; ) {
            entries.add(new Entry(reader.readInt(), reader.readBuffer()));
          }
          return entries.iterator();
        });
  }

  void releasePages() {
    pages.forEach(BlockStore::releaseBlock);
  }

  private boolean canContain(int hash) {
    long bits = getFilterBits(hash);
    return (filter[getFilterIndex(hash)] & bits) == bits && hash >= firstHashes[0];
  }

  private int getFilterIndex(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * filter.length) >>> Integer.SIZE);
  }

  /** Returns up to four bits. Each shift uses only the lowest six bits of its distance. */
  private static long getFilterBits(int hash) {
    long mixed = Bytes.mixBits(hash);
    return 1L << (mixed >>> 58)
        | 1L << (mixed >>> 52)
        | 1L << (mixed >>> 46)
        | 1L << (mixed >>> 40);
  }
}
