package dev.spillway.transport;

/** The time source of one process. */
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        @Override
        public long getMonotonicNanos() {
          return System.nanoTime();
        }

        @Override
        public long getWallMillis() {
          return System.currentTimeMillis();
        }
      };

  /** Returns a value for measuring intervals. It never decreases and has an arbitrary origin. */
  long getMonotonicNanos();

  /** Returns milliseconds since the epoch. The value may be wrong and may step either way. */
  long getWallMillis();

  default long getMonotonicMillis() {
    return Math.floorDiv(getMonotonicNanos(), 1_000_000);
  }
}
