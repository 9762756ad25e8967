package dev.spillway.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class WireEncodingTest {
  @Test
  void writesAndReadsAFixedEncoding() {
    byte[] encoded =
        new WireWriter(0)
            .writeInt(0x8182F384)
            .writeLong(0x01020304F5060708L)
            .writeVarInt(300)
            .writeSignedVarLong(Long.MIN_VALUE)
            .writeString("ab")
            .toArray();

    assertThat(HexFormat.of().formatHex(encoded))
        .isEqualTo("8182f384" + "01020304f5060708" + "ac02" + "ffffffffffffffffff01" + "026162");
    WireReader reader = new WireReader(encoded);
    assertThat(reader.readInt()).isEqualTo(0x8182F384);
    assertThat(reader.readLong()).isEqualTo(0x01020304F5060708L);
    assertThat(reader.readVarInt()).isEqualTo(300);
    assertThat(reader.readSignedVarLong()).isEqualTo(Long.MIN_VALUE);
    assertThat(reader.readString()).isEqualTo("ab");
    assertThat(reader.remaining()).isZero();
  }

  @Test
  void readsOnlyTheRemainingBytesOfAnyKindOfBuffer() {
    ByteBuffer slice = ByteBuffer.wrap(new byte[] {1, 2, 3, 4, 5, 6}).slice(1, 4).position(1);
    ByteBuffer direct = ByteBuffer.allocateDirect(3).put(slice.duplicate()).flip();

    for (ByteBuffer source : List.of(slice, slice.asReadOnlyBuffer(), direct)) {
      WireReader reader = new WireReader(source);

      assertThat(reader.readByte()).isEqualTo(3);
      assertThat(reader.readRaw(2).getShort(0)).isEqualTo((short) 0x0405);
      assertThatThrownBy(reader::readByte)
          .isInstanceOf(FormatException.class)
          .hasMessage("expected 1 bytes at position 3, but 0 remain");
      assertThat(new WireWriter(0).writeRaw(source).toArray()).containsExactly(3, 4, 5);
      assertThat(source.remaining()).isEqualTo(3);
    }
  }
}
