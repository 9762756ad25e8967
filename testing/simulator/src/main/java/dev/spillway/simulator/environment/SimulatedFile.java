package dev.spillway.simulator.environment;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The content of one file: what the page cache holds, and what has reached the device. */
final class SimulatedFile {
  /** Smaller than a real sector, so that the simulator's short records tear too. */
  private static final int SECTOR_BYTES = 64;

  private final List<Range> unsyncedRanges = new ArrayList<>();
  private Content cached = new Content();
  private Content durable = new Content();

  private record Range(int position, int length) {}

  int getSize() {
    return cached.size;
  }

  void write(int position, ByteBuffer source) {
    cached.write(position, source);
    unsyncedRanges.add(new Range(position, source.remaining()));
  }

  ByteBuffer read(int position, int length) throws EOFException {
    if (position + length > cached.size) {
      throw new EOFException("file ends before position " + (position + length));
    }
    return ByteBuffer.wrap(Arrays.copyOfRange(cached.bytes, position, position + length));
  }

  /** Passes each range that becomes durable to {@code observer}. */
  void sync(Consumer<ByteBuffer> observer) {
    for (Range range : unsyncedRanges) {
      persist(range.position, range.length);
      observer.accept(ByteBuffer.wrap(cached.bytes, range.position, range.length));
    }
    unsyncedRanges.clear();
  }

  /** Each unsynced sector reaches the device with {@code survivalProbability}. */
  void losePower(RandomGenerator random, double survivalProbability) {
    for (Range range : unsyncedRanges) {
      int end = range.position + range.length;
      for (int position = range.position; position < end; ) {
        int length = Math.min(end - position, SECTOR_BYTES - position % SECTOR_BYTES);
        if (random.nextDouble() < survivalProbability) {
          persist(position, length);
        }
        position += length;
      }
    }
    cached = durable.copy();
    // What has survived is reported by the next sync.
    unsyncedRanges.removeIf(range -> range.position + range.length > cached.size);
  }

  void flipBit(RandomGenerator random) {
    flipBit(random.nextInt(findContentLength()), random.nextInt(Byte.SIZE));
  }

  /** Leaves out preallocated zeros, where damage would have no effect. */
  int findContentLength() {
    int length = cached.size;
    while (length > 0 && cached.bytes[length - 1] == 0) {
      length--;
    }
    return length;
  }

  void flipBit(int position, int bitIndex) {
    cached.bytes[position] ^= (byte) (1 << bitIndex);
    if (position < durable.size) {
      persist(position, 1);
    }
  }

  /** Returns a file that holds only the synced content. */
  SimulatedFile copyDurableContent() {
    SimulatedFile copy = new SimulatedFile();
    copy.cached = durable.copy();
    copy.durable = durable.copy();
    return copy;
  }

  private void persist(int position, int length) {
    durable.write(position, ByteBuffer.wrap(cached.bytes, position, length));
  }

  private static final class Content {
    byte[] bytes = new byte[0];
    int size;

    void write(int position, ByteBuffer source) {
      int end = position + source.remaining();
      if (end > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
      }
      source.get(source.position(), bytes, position, source.remaining());
      size = Math.max(size, end);
    }

    Content copy() {
      Content copy = new Content();
      copy.bytes = Arrays.copyOf(bytes, size);
      copy.size = size;
      return copy;
    }
  }
}
