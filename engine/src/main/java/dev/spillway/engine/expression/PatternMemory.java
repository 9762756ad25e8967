package dev.spillway.engine.expression;

/**
 * The memory of the patterns of one compiler and its siblings. Their result caches share one limit,
 * so a plan with more patterns has smaller caches.
 */
final class PatternMemory {
  private final int maxCacheBytes;
  private long cacheBytes;
  private long programBytes;

  PatternMemory(int maxCacheBytes) {
    this.maxCacheBytes = maxCacheBytes;
  }

  long getByteCount() {
    return programBytes + cacheBytes;
  }

  void addProgram(long byteCount) {
    programBytes += byteCount;
  }

  /** Slots are reserved before any entry, and leave half of the limit to the entries. */
  boolean tryReserveSlots(int byteCount) {
    return cacheBytes + byteCount <= maxCacheBytes / 2 && tryReserveEntries(byteCount);
  }

  boolean tryReserveEntries(int byteCount) {
    if (cacheBytes + byteCount > maxCacheBytes) {
      return false;
    }
    cacheBytes += byteCount;
    return true;
  }
}
