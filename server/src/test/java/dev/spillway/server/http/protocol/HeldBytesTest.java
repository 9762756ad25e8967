package dev.spillway.server.http.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.ImmediateExecutor;
import java.security.NoSuchAlgorithmException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class HeldBytesTest {
  @Test
  void partialTlsRecordDoesNotRetainTheReadBuffer() throws NoSuchAlgorithmException {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(false);
    var handler = new MeteredSslHandler(engine, ImmediateExecutor.INSTANCE);
    var channel = new EmbeddedChannel(handler);
    // The first 1,000 bytes of a handshake record with a length of 8,000.
    ByteBuf readBuffer =
        Unpooled.buffer(65_536).writeByte(22).writeShort(0x303).writeShort(8000).writeZero(995);
    channel.writeInbound(readBuffer);
    assertThat(readBuffer.refCnt()).isZero();
    assertThat(handler.getHeldBytes(true)).isEqualTo(1000);
    channel.writeInbound(Unpooled.buffer(65_536).writeZero(500));
    assertThat(handler.getHeldBytes(true)).isEqualTo(1500);
  }

  @Test
  void chunkSizesAreNotCharged() {
    var decoder = new RequestDecoder();
    var channel = new EmbeddedChannel(decoder);
    channel.writeInbound(
        Unpooled.copiedBuffer(
            "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + "2\r\n{}\r\n".repeat(8000),
            UTF_8));
    assertThat(decoder.getHeldBytes()).isBetween(1L, 2048L);
    channel.releaseInbound();
  }
}
