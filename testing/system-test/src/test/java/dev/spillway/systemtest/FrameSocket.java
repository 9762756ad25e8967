package dev.spillway.systemtest;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** A blocking socket that carries Kafka frames. */
public final class FrameSocket implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream input;

  public FrameSocket(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
  }

  public static FrameSocket connect(int port) throws IOException {
    return new FrameSocket(new Socket(InetAddress.getLoopbackAddress(), port));
  }

  public ByteBuffer readFrame() throws IOException {
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    return ByteBuffer.wrap(frame);
  }

  /** Sends a request frame and waits for its response. */
  public ApiMessage exchange(ByteBuffer request) throws IOException {
    writeFrame(request.duplicate());
    return AbstractResponse.parseResponse(readFrame(), RequestHeader.parse(request.duplicate()))
        .data();
  }

  public ApiMessage exchange(RequestHeader header, ApiMessage body) throws IOException {
    return exchange(
        RequestUtils.serialize(header.data(), header.headerVersion(), body, header.apiVersion()));
  }

  public void writeResponse(RequestHeader request, ApiMessage body) throws IOException {
    ResponseHeader header = request.toResponseHeader();
    writeFrame(
        RequestUtils.serialize(header.data(), header.headerVersion(), body, request.apiVersion()));
  }

  public void writeFrame(ByteBuffer payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + payload.remaining());
    frame.putInt(payload.remaining()).put(payload);
    socket.getOutputStream().write(frame.array());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
