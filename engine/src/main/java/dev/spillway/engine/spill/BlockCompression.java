package dev.spillway.engine.spill;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;

/**
 * Compresses spilled blocks. Input and results are stored compressed, so state with long, similar
 * strings would otherwise need far more disk space than either. Buffers must have arrays.
 */
public final class BlockCompression {
  private static final int LEVEL = 1;

  private BlockCompression() {}

  public static ByteBuffer compressBlock(ByteBuffer block) {
    byte[] output = new byte[Math.toIntExact(Zstd.compressBound(block.remaining()))];
    int offset = block.arrayOffset() + block.position();
    long length =
        Zstd.compressByteArray(
            output, 0, output.length, block.array(), offset, block.remaining(), LEVEL);
    return ByteBuffer.wrap(output, 0, (int) length);
  }

  /** {@code compressed} is a result of {@link #compressBlock} for a block of {@code length}. */
  public static ByteBuffer decompressBlock(ByteBuffer compressed, int length) {
    byte[] output = new byte[length];
    int offset = compressed.arrayOffset() + compressed.position();
    Zstd.decompressByteArray(output, 0, length, compressed.array(), offset, compressed.remaining());
    return ByteBuffer.wrap(output);
  }
}
