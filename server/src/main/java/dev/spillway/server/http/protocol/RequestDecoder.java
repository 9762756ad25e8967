package dev.spillway.server.http.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Netty's request decoder, with an estimate of the memory that unanswered requests hold. */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_REQUEST_LINE_BYTES = 8 * 1024;
  private static final int MAX_HEADER_BYTES = 16 * 1024;
  private static final int MAX_CONTENT_CHUNK_BYTES = 64 * 1024;

  /** The request line, the headers and the trailers. Chunk sizes are not retained. */
  private static final int MAX_TEXT_BYTES = MAX_REQUEST_LINE_BYTES + 2 * MAX_HEADER_BYTES;

  /** The objects of one header, query parameter or queued message, without their text. */
  static final int ENTRY_BYTES = 192;

  private static final class PendingRequest {
    boolean isHead;
    int textBytes;
    int headTextBytes;
    long totalBytes;
  }

  /** The oldest is being answered, and the newest is being decoded. */
  private final Deque<PendingRequest> requests = new ArrayDeque<>(List.of(new PendingRequest()));

  private long requestBytes;

  /** The parser keeps a buffer for the longest line until the connection closes. */
  private int maxTextBytes;

  RequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CONTENT_CHUNK_BYTES));
  }

  /** Returns the encoder of this connection, which omits the body of a response to HEAD. */
  HttpResponseEncoder createEncoder() {
    return new HttpResponseEncoder() {
      @Override
      protected boolean isContentAlwaysEmpty(HttpResponse response) {
        return requests.getFirst().isHead || super.isContentAlwaysEmpty(response);
      }
    };
  }

  /** Returns the bytes of undecoded input and of the unanswered requests without their bodies. */
  long getHeldBytes() {
    return internalBuffer().capacity() + 2L * maxTextBytes + requestBytes;
  }

  /** Forgets the oldest request, which is complete and has been answered. */
  void finishRequest() {
    requestBytes -= requests.removeFirst().totalBytes;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    int start = input.readerIndex();
    super.decode(context, input, messages);
    Object last = messages.isEmpty() ? null : messages.getLast();
    int bodyBytes = last instanceof HttpContent content ? content.content().readableBytes() : 0;
    PendingRequest request = requests.getLast();
    int textBytes =
        Math.min(input.readerIndex() - start - bodyBytes, MAX_TEXT_BYTES - request.textBytes);
    request.textBytes += textBytes;
    maxTextBytes = Math.max(maxTextBytes, request.textBytes);
    addBytes(2L * textBytes);
    if (last instanceof LastHttpContent) {
      requests.add(new PendingRequest());
    } else if (last instanceof HttpMessage) {
      request.headTextBytes = request.textBytes;
    } else if (last instanceof HttpContent) {
      // The text since the headers was a chunk size, which the parser has discarded.
      addBytes(-2L * (request.textBytes - request.headTextBytes));
      request.textBytes = request.headTextBytes;
    }
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    requests.getLast().isHead = initialLine[0].equals("HEAD");
    addBytes(
        ENTRY_BYTES * (2 + initialLine[1].chars().filter(character -> character == '&').count()));
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    addBytes(ENTRY_BYTES);
    return super.splitHeaderName(line, start, length);
  }

  private void addBytes(long byteCount) {
    requests.getLast().totalBytes += byteCount;
    requestBytes += byteCount;
  }
}
