package dev.spillway.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds line ends, eight bytes at a time. */
public final class LineEnds {
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private LineEnds() {}

  /** Returns the index of the first CR or LF in a range of {@code bytes}, or else {@code end}. */
  public static int findFirst(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end) {
      while (index <= end - Long.BYTES
          && !hasByteUpToCarriageReturn((long) WORD.get(bytes, index))) {
        index += Long.BYTES;
      }
      for (int wordEnd = Math.min(end, index + Long.BYTES); index < wordEnd; index++) {
        if (bytes[index] == '\n' || bytes[index] == '\r') {
          return index;
        }
      }
    }
    return end;
  }

  private static boolean hasByteUpToCarriageReturn(long word) {
    return ((word - ('\r' + 1) * LOW_BITS) & ~word & (LOW_BITS << 7)) != 0;
  }
}
