package dev.spillway.server.kafka.wire;

import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.requests.RequestHeader;

/** One request frame with a parsed header. The body is a heap buffer that is never reused. */
public final class Request {
  private static final int MAX_ENTRY_COUNT = 8192;

  /** A topic with one partition has up to 12 fields. */
  private static final int MAX_FIELD_COUNT = 16 * MAX_ENTRY_COUNT;

  private static final int MAX_HEADER_FIELD_COUNT = 64;
  private static final long MAX_DERIVED_BYTES = 16 << 20;

  private final RequestHeader header;
  private final ApiKeys apiKey;
  private final ByteBuffer body;
  private final ClientSession session;
  private boolean responseExpected = true;
  private boolean lastOfConnection;
  private long derivedBytes;

  Request(ByteBuffer frame, ClientSession session) {
    this.header = parseHeader(frame);
    this.apiKey = header.apiKey();
    this.body = frame;
    this.session = session;
  }

  private static RequestHeader parseHeader(ByteBuffer frame) {
    short headerVersion =
        ApiKeys.forId(frame.getShort(0)).requestHeaderVersion(frame.getShort(Short.BYTES));
    var data = new RequestHeaderData(new FieldReader(frame, MAX_HEADER_FIELD_COUNT), headerVersion);
    return new RequestHeader(data.clientId() == null ? data.setClientId("") : data, headerVersion);
  }

  /** Parses the body with the constructor of a message class. */
  public <T> T parseBody(BiFunction<Readable, Short, T> parser) {
    return parser.apply(openBody(), getVersion());
  }

  /** Parses the body and discards it. Returns 0 for an unknown version, which is never parsed. */
  int countFields() {
    if (!apiKey.isVersionSupported(getVersion())) {
      return 0;
    }
    FieldReader reader = openBody();
    apiKey.messageType.newRequest().read(reader, getVersion());
    return reader.getFieldCount();
  }

  private FieldReader openBody() {
    ByteBuffer bytes = body.duplicate();
    return new FieldReader(
        OffsetCommitVersion1.matches(header) ? OffsetCommitVersion1.convertBody(bytes) : bytes,
        MAX_FIELD_COUNT);
  }

  /** Bounds the entries of a request in which each causes work or enlarges the response. */
  public static void checkEntryCount(int count) {
    if (count > MAX_ENTRY_COUNT) {
      throw new InvalidRequestException(
          "a request may name at most " + MAX_ENTRY_COUNT + " topics, partitions or groups");
    }
  }

  /**
   * As {@link #checkEntryCount}, for the topics and their partitions. Returns the partition count.
   */
  public static <T> int checkPartitionCount(
      Collection<T> topics, Function<T, Collection<?>> getPartitions) {
    checkEntryCount(topics.size());
    int partitionCount = 0;
    for (T topic : topics) {
      partitionCount += getPartitions.apply(topic).size();
    }
    checkEntryCount(partitionCount);
    return partitionCount;
  }

  /** Counts a buffer that the handler makes before it returns, and keeps until the response. */
  public void addDerivedBytes(int byteCount) {
    if (derivedBytes + byteCount > getFrameLength() + MAX_DERIVED_BYTES) {
      throw new InvalidRequestException(
          "re-encoding enlarges the batches of a request by more than "
              + MAX_DERIVED_BYTES
              + " bytes");
    }
    derivedBytes += byteCount;
  }

  long getDerivedBytes() {
    return derivedBytes;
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

  public boolean isResponseExpected() {
    return responseExpected;
  }

  public int getFrameLength() {
    return body.capacity();
  }

  int getCorrelationId() {
    return header.correlationId();
  }
}
