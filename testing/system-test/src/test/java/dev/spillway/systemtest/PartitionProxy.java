package dev.spillway.systemtest;

import dev.spillway.codec.WireReader;
import dev.spillway.transport.Role;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/**
 * A TCP proxy in front of each node's internal port. A node sends only on connections that it has
 * opened, so blocking those of one sender and receiver is a one-way partition. A blocked connection
 * is silent, not reset, and delivers its old bytes after {@link #heal}, as TCP does.
 */
public final class PartitionProxy implements Closeable {
  /** Where the proxy listens. The nodes listen on the same ports of 127.0.0.1. */
  static final String HOST = "127.0.0.2";

  /** The sender id of every launcher, worker and resident executor. */
  private static final int EXECUTORS = -1;

  private record Link(int senderId, int receiverId) {}

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<Link> blockedLinks = new HashSet<>();

  /** Drops nothing, but holds back everything that {@code senderId} sends to {@code receiverId}. */
  public synchronized void blockLink(int senderId, int receiverId) {
    blockedLinks.add(new Link(senderId, receiverId));
  }

  public synchronized void heal() {
    blockedLinks.clear();
    notifyAll();
  }

  /** Interrupting a virtual thread closes the socket on which it waits. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  void listen(int nodeId, int port) throws IOException {
    ServerSocket listener = new ServerSocket(port, 128, InetAddress.getByName(HOST));
    threads.execute(() -> acceptConnections(listener, nodeId));
  }

  private void acceptConnections(ServerSocket listener, int nodeId) {
    try (listener) {
      while (true) {
        Socket client = listener.accept();
        threads.execute(() -> serveConnection(client, nodeId));
      }
    } catch (IOException | RejectedExecutionException _) {
      // The proxy is closed.
    }
  }

  private void serveConnection(Socket client, int nodeId) {
    try (client;
        Socket server = new Socket()) {
      DataInputStream input = new DataInputStream(client.getInputStream());
      byte[] hello = input.readNBytes(input.readInt());
      Link link = new Link(readSenderId(hello), nodeId);
      awaitUnblocked(link);
      server.connect(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), client.getLocalPort()));
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      server
          .getOutputStream()
          .write(ByteBuffer.allocate(4 + hello.length).putInt(hello.length).put(hello).array());
      threads.execute(() -> forwardBytes(server, client, link));
      forwardBytes(client, server, link);
    } catch (IOException | InterruptedException | RejectedExecutionException _) {
      // The node is down or the proxy is closed. The client sees its connection close.
    }
  }

  private void forwardBytes(Socket source, Socket target, Link link) {
    byte[] buffer = new byte[64 << 10];
    try (source;
        target) {
      while (true) {
        int length = source.getInputStream().read(buffer);
        awaitUnblocked(link);
        if (length < 0) {
          return;
        }
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException | InterruptedException _) {
      // One side has closed, and now both are.
    }
  }

  private synchronized void awaitUnblocked(Link link) throws InterruptedException {
    while (blockedLinks.contains(link)) {
      wait();
    }
  }

  /** See {@link dev.spillway.transport.security.Handshake}. A node's attachment starts with it. */
  private static int readSenderId(byte[] hello) {
    WireReader reader = new WireReader(ByteBuffer.wrap(hello));
    int _ = reader.readInt(); // magic
    int _ = reader.readByte(); // version
    if (reader.readEnum(Role.values()) != Role.NODE) {
      return EXECUTORS;
    }
    String _ = reader.readString(); // subject
    return new WireReader(ByteBuffer.wrap(reader.readBytes())).readVarInt();
  }
}
