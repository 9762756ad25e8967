package dev.spillway.server.kafka.wire;

import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.function.BiFunction;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.requests.RequestHeader;

/** One request frame with a parsed header. The body is a heap buffer that is never reused. */
public final class Request {
  private static final int MAX_ENTRY_COUNT = 8192;

  private final RequestHeader header;
  private final ApiKeys apiKey;
  private final ByteBuffer body;
  private final ClientSession session;
  private boolean responseExpected = true;
  private boolean lastOfConnection;

  Request(ByteBuffer frame, ClientSession session) {
    this.header = RequestHeader.parse(frame);
    this.apiKey = header.apiKey();
    this.body = frame;
    this.session = session;
  }

  /** Parses the body with the constructor of a message class. Call it once. */
  public <T> T parseBody(BiFunction<Readable, Short, T> parser) {
    ByteBuffer bytes =
        OffsetCommitVersion1.matches(header) ? OffsetCommitVersion1.convertBody(body) : body;
    return parser.apply(new ByteBufferAccessor(bytes), getVersion());
  }

  /** Bounds the entries of a request in which each causes work or enlarges the response. */
  public static void checkEntryCount(int count) {
    if (count > MAX_ENTRY_COUNT) {
      throw new InvalidRequestException(
          "a request may name at most " + MAX_ENTRY_COUNT + " topics, partitions or groups");
    }
  }

  public ApiKeys getApiKey() {
    return apiKey;
  }

  public short getVersion() {
    return OffsetCommitVersion1.matches(header)
        ? OffsetCommitVersion1.CONVERTED_VERSION
        : header.apiVersion();
  }

  public String getClientId() {
    return header.clientId();
  }

  public ClientSession getSession() {
    return session;
  }

  public EventLoop getEventLoop() {
    return session.getEventLoop();
  }

  /** Discards the response, as a producer with {@code acks=0} expects. */
  public void suppressResponse() {
    responseExpected = false;
  }

  /** Closes the connection after this response. Call it before the response future completes. */
  public void disconnectAfterResponse() {
    lastOfConnection = true;
  }

  boolean isLastOfConnection() {
    return lastOfConnection;
  }

  boolean isResponseExpected() {
    return responseExpected;
  }

  public int getFrameLength() {
    return body.capacity();
  }

  int getCorrelationId() {
    return header.correlationId();
  }
}
