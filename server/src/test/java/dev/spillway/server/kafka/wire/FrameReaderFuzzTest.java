package dev.spillway.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.server.FuzzInputs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Frames do not depend on how the bytes arrive, and no buffer leaks. Also a Jazzer target. */
public final class FrameReaderFuzzTest {
  private static final int MAX_FRAME_BYTES = 300;

  @Test
  void cutsMutatedStreamsIntoTheSameFrames() throws IOException {
    byte[] seed = {2, 0, 0, 0, 3, 7, 8, 9, 0, 0, 0, 0, 0, 0, 0, 1, 5, 0, 0, 0, 2, 6};
    FuzzInputs.runMutations(getClass(), List.of(seed), FrameReaderFuzzTest::fuzzerTestOneInput);
  }

  /** The first byte selects the size of the pieces in which the others arrive. */
  public static void fuzzerTestOneInput(byte[] input) {
    if (input.length == 0) {
      return;
    }
    FrameReader reader = new FrameReader(FrameReaderFuzzTest::isAdmitted);
    List<ByteBuf> pieces = new ArrayList<>();
    List<ByteBuffer> frames = new ArrayList<>();
    int pieceLength = 1 + Byte.toUnsignedInt(input[0]);
    for (int offset = 1; offset < input.length; offset += pieceLength) {
      pieces.add(
          Unpooled.wrappedBuffer(input, offset, Math.min(pieceLength, input.length - offset)));
      reader.addInput(pieces.getLast());
      for (ByteBuffer frame = reader.readFrame(); frame != null; frame = reader.readFrame()) {
        frames.add(frame);
      }
    }
    reader.releaseBuffers();
    assertThat(frames).isEqualTo(splitFrames(ByteBuffer.wrap(input).position(1)));
    assertThat(pieces).allMatch(piece -> piece.refCnt() == 0);
  }

  private static List<ByteBuffer> splitFrames(ByteBuffer stream) {
    List<ByteBuffer> frames = new ArrayList<>();
    while (stream.remaining() >= Integer.BYTES) {
      int length = stream.getInt();
      if (!isAdmitted(length) || length > stream.remaining()) {
        break;
      }
      frames.add(stream.slice(stream.position(), length));
      stream.position(stream.position() + length);
    }
    return frames;
  }

  private static boolean isAdmitted(int length) {
    return length >= 0 && length <= MAX_FRAME_BYTES;
  }
}
