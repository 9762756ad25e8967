package dev.spillway.log.consensus.raft;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** The latest applied entries, from which a node that missed some catches up without a snapshot. */
public final class EntryHistory {
  /** Covers the fence timeout, so a node that was silent but is not fenced keeps its state. */
  private static final int MAX_ENTRY_COUNT = 4_096;

  private static final long MAX_BYTES = 64 << 20;

  private final ArrayDeque<ByteBuffer> entries = new ArrayDeque<>();
  private long lastNumber;
  private long byteCount;

  /** Adds the entry that brought the state's entry count to {@code number}. */
  void add(long number, ByteBuffer entry) {
    entries.add(entry);
    lastNumber = number;
    byteCount += entry.remaining();
    while (entries.size() > MAX_ENTRY_COUNT || byteCount > MAX_BYTES) {
      byteCount -= entries.removeFirst().remaining();
    }
  }

  void clear() {
    entries.clear();
    byteCount = 0;
  }

  /** Returns all entries after {@code number}, or nothing if some of them are forgotten. */
  public Optional<List<ByteBuffer>> findAfter(long number) {
    long count = lastNumber - number;
    if (entries.isEmpty() || count > entries.size()) {
      return Optional.empty();
    }
    List<ByteBuffer> newestFirst = new ArrayList<>();
    for (Iterator<ByteBuffer> iterator = entries.descendingIterator(); count > 0; count--) {
      newestFirst.add(iterator.next());
    }
    return Optional.of(newestFirst.reversed());
  }
}
