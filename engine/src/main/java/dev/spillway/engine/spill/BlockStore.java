package dev.spillway.engine.spill;

import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The destination of state that leaves the heap. The engine has no I/O, so its caller provides it.
 *
 * @param blockBytes the target size of a block. One element that is larger has a block of its own
 * @param writer stores a block and returns its reader. It may throw, and an operation that it
 *     interrupts changes nothing
 */
public record BlockStore(int blockBytes, Function<ByteBuffer, Supplier<ByteBuffer>> writer) {
  /** A reader that lets long-lived state tell the store that its block is no longer needed. */
  public interface ReleasableReader extends Supplier<ByteBuffer>, AutoCloseable {
    @Override
    void close();
  }

  /** Closes {@code reader}, a result of {@link #writer}, if it is a {@link ReleasableReader}. */
  public static void releaseBlock(Supplier<ByteBuffer> reader) {
    if (reader instanceof ReleasableReader releasable) {
      releasable.close();
    }
  }
}
