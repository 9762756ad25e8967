package dev.spillway.engine.running;

import dev.spillway.engine.spill.BlockStore;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Immutable bytes that are in memory or in a {@link BlockStore}. */
final class Block {
  private static final int OBJECT_BYTES = 128;

  private final int length;
  private Supplier<ByteBuffer> reader;
  private UnaryOperator<ByteBuffer> decorator = UnaryOperator.identity();
  private boolean isSpilled;

  /** Copies {@code bytes}, whose array may be much longer. */
  Block(ByteBuffer bytes) {
    length = bytes.remaining();
    reader = ByteBuffer.allocate(length).put(bytes.duplicate()).flip()::duplicate;
  }

  /** Returns the length without the changes of the decorator. */
  int getLength() {
    return length;
  }

  long getMemoryBytes() {
    return OBJECT_BYTES + (isSpilled ? 0L : length);
  }

  boolean isSpilled() {
    return isSpilled;
  }

  /** Applies {@code function} to the result of each read, which spares rewriting stored bytes. */
  void setDecorator(UnaryOperator<ByteBuffer> function) {
    decorator = function;
  }

  ByteBuffer read() {
    return decorator.apply(reader.get());
  }

  void spill(BlockStore store) {
    reader = store.writer().apply(reader.get());
    isSpilled = true;
  }

  void release() {
    BlockStore.releaseBlock(reader);
  }
}
