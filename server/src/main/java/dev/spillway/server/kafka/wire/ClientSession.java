package dev.spillway.server.kafka.wire;

import dev.spillway.server.api.ClientSecurity.User;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What is known about the client of one connection. Only its event loop modifies it. */
public final class ClientSession {
  private final long openNanos = System.nanoTime();
  private final Channel channel;
  private final ConnectionSet connections;
  private @Nullable User user;
  private @Nullable Function<byte[], Optional<byte[]>> saslTokenHandler;
  private boolean modernClient;
  private boolean hasNegotiatedVersions;
  private String softwareName = "";
  private int inputPauseCount;

  ClientSession(Channel channel, ConnectionSet connections, @Nullable User anonymousUser) {
    this.channel = channel;
    this.connections = connections;
    this.user = anonymousUser;
  }

  public boolean isAuthenticated() {
    return user != null;
  }

  public void setUser(User user) {
    this.user = user;
    saslTokenHandler = null;
  }

  /**
   * Passes the frames up to {@link #setUser} to {@code handler}, which returns the answer or
   * nothing to disconnect. After SaslHandshake 0 they are tokens without a Kafka header.
   */
  public void expectSaslTokens(Function<byte[], Optional<byte[]>> handler) {
    saslTokenHandler = handler;
  }

  @Nullable Function<byte[], Optional<byte[]>> findSaslTokenHandler() {
    return saslTokenHandler;
  }

  /** Before authentication, the user has no right. */
  public User getUser() {
    return user == null ? User.UNAUTHENTICATED : user;
  }

  /**
   * Returns whether the client sent ApiVersions 3 or later on this connection, as the Java client,
   * librdkafka and franz-go do. Other clients, kafkajs in particular, are assumed to lack zstd and
   * to encode and partition their messages again on every retry.
   */
  public boolean isModernClient() {
    return modernClient;
  }

  public void setModernClient(boolean modernClient) {
    this.modernClient = modernClient;
    hasNegotiatedVersions = true;
  }

  /** Returns whether this connection has had ApiVersions. kafkajs sends it only to its seed. */
  public boolean hasNegotiatedVersions() {
    return hasNegotiatedVersions;
  }

  public boolean isJavaClient() {
    return softwareName.equals("apache-kafka-java");
  }

  public boolean isLibrdkafka() {
    return softwareName.contains("rdkafka") || softwareName.startsWith("confluent-kafka");
  }

  /** Returns whether a retry has the bytes of its batch, so that no values need to be read. */
  public boolean resendsSameBytes() {
    return isJavaClient() || isLibrdkafka() || softwareName.equals("kgo");
  }

  /** Returns the name from ApiVersions 3 or later, or an empty string. */
  public String getSoftwareName() {
    return softwareName;
  }

  void setSoftwareName(String softwareName) {
    this.softwareName = softwareName;
  }

  /**
   * Reserves memory for a response of {@code maxBytes}, and returns the size that it may have,
   * which is small while other responses are being read or sent.
   */
  public int reserveResponseBytes(int maxBytes) {
    return connections.reserveResponseBytes(maxBytes);
  }

  public void releaseResponseBytes(int reservedBytes) {
    connections.addResponseBytes(-reservedBytes);
  }

  /** Runs {@code task} once the responses that are written so far have left the node's memory. */
  public void runAfterSending(Runnable task) {
    var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> task.run());
  }

  /** While the sum of all {@code delta} is positive, the connection starts no further request. */
  public void addInputPauses(int delta) {
    inputPauseCount += delta;
  }

  boolean isInputPaused() {
    return inputPauseCount > 0;
  }

  public boolean isOpen() {
    return channel.isActive();
  }

  public String getHost() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "";
  }

  /** Returns the state that one handler keeps for this connection. */
  public <T> Attribute<T> getAttribute(AttributeKey<T> key) {
    return channel.attr(key);
  }

  /** Returns the state under {@code key}, which {@code factory} creates at its first use. */
  public <T> T getOrCreateState(AttributeKey<T> key, Supplier<T> factory) {
    Attribute<T> attribute = channel.attr(key);
    if (attribute.get() == null) {
      attribute.set(factory.get());
    }
    return attribute.get();
  }

  EventLoop getEventLoop() {
    return channel.eventLoop();
  }

  /** Returns the {@link System#nanoTime} at which the connection was accepted. */
  public long getOpenNanos() {
    return openNanos;
  }
}
