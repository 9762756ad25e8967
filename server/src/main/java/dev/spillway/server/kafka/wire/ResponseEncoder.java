package dev.spillway.server.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/** Serializes a response frame into one pooled buffer of the exact size. */
final class ResponseEncoder {
  private ResponseEncoder() {}

  static ByteBuf encode(ByteBufAllocator allocator, Request request, ApiMessage response) {
    short version = selectVersion(request, response);
    short headerVersion = request.getApiKey().responseHeaderVersion(version);
    var header = new ResponseHeaderData().setCorrelationId(request.getCorrelationId());
    var cache = new ObjectSerializationCache();
    int payloadLength = header.size(cache, headerVersion) + response.size(cache, version);
    int frameLength = Integer.BYTES + payloadLength;
    ByteBuf frame = allocator.directBuffer(frameLength, frameLength);
    try {
      ByteBuffer target = frame.nioBuffer(0, frameLength).putInt(payloadLength);
      var writer = new ByteBufferAccessor(target);
      header.write(writer, cache, headerVersion);
      response.write(writer, cache, version);
      return frame.writerIndex(frameLength);
    } catch (RuntimeException e) {
      frame.release();
      throw e;
    }
  }

  /** A client that sent an unknown ApiVersions version expects the refusal in version 0. */
  private static short selectVersion(Request request, ApiMessage response) {
    return response instanceof ApiVersionsResponseData versions
            && versions.errorCode() == Errors.UNSUPPORTED_VERSION.code()
        ? 0
        : request.getVersion();
  }
}
