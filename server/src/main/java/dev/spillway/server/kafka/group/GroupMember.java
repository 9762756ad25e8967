package dev.spillway.server.kafka.group;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One member of a {@link ClassicGroup}, which owns and modifies it. */
final class GroupMember {
  private static final int SILENCE_STEP_COUNT = 6;
  static final int FIXED_BYTES = 128;
  private static final int FIXED_PROTOCOL_BYTES = 32;

  final String memberId;
  final @Nullable String instanceId;
  final String clientId;
  final String clientHost;

  /** Subscription metadata by assignor name, in the member's order of preference. */
  final Map<String, byte[]> protocols = new LinkedHashMap<>();

  int sessionTimeoutMillis;
  int rebalanceTimeoutMillis;
  byte[] assignment = new byte[0];
  long lastRequestMillis;
  boolean hasGeneration;

  /**
   * The part of the session that a later coordinator counts as used. If each began a new session, a
   * dead member would block its partitions and every rebalance for as long as coordinators keep
   * changing.
   */
  int storedSilenceMillis;

  @Nullable CompletableFuture<JoinGroupResponseData> pendingJoin;
  @Nullable CompletableFuture<SyncGroupResponseData> pendingSync;

  GroupMember(String memberId, @Nullable String instanceId, String clientId, String clientHost) {
    this.memberId = memberId;
    this.instanceId = instanceId;
    this.clientId = clientId;
    this.clientHost = clientHost;
  }

  /** Takes the settings of a JoinGroup request. Returns whether the subscription changed. */
  boolean updateSubscription(JoinGroupRequestData request) {
    sessionTimeoutMillis = request.sessionTimeoutMs();
    rebalanceTimeoutMillis =
        request.rebalanceTimeoutMs() < 0 ? sessionTimeoutMillis : request.rebalanceTimeoutMs();
    boolean changed =
        protocols.size() != request.protocols().size()
            || request.protocols().stream()
                .anyMatch(offer -> !Arrays.equals(protocols.get(offer.name()), offer.metadata()));
    protocols.clear();
    request.protocols().forEach(offer -> protocols.put(offer.name(), offer.metadata()));
    return changed;
  }

  /** Estimates the size of the member in the group's state. */
  long computeByteCount() {
    long byteCount = computeByteCount(instanceId, clientId) + assignment.length;
    for (var protocol : protocols.entrySet()) {
      byteCount += computeProtocolBytes(protocol.getKey(), protocol.getValue());
    }
    return byteCount;
  }

  /** Estimates the size of the member that {@code request} describes, without an assignment. */
  static long computeByteCount(JoinGroupRequestData request, String clientId) {
    return computeByteCount(request.groupInstanceId(), clientId)
        + request.protocols().stream()
            .mapToLong(offer -> computeProtocolBytes(offer.name(), offer.metadata()))
            .sum();
  }

  private static long computeByteCount(@Nullable String instanceId, String clientId) {
    return (long) FIXED_BYTES + clientId.length() + (instanceId == null ? 0 : instanceId.length());
  }

  private static long computeProtocolBytes(String name, byte[] metadata) {
    return (long) FIXED_PROTOCOL_BYTES + name.length() + metadata.length;
  }

  byte[] getMetadata(String protocolName) {
    return protocols.getOrDefault(protocolName, new byte[0]);
  }

  /** A member cannot send heartbeats while it waits for a response, so it does not expire then. */
  boolean isExpired(long nowMillis) {
    return !isWaitingForResponse() && nowMillis - lastRequestMillis > sessionTimeoutMillis;
  }

  /**
   * Returns whether {@link #storedSilenceMillis} changed. It moves in steps, and in a stable group
   * not before half of the session, so that ordinary heartbeats cause no write.
   */
  boolean updateStoredSilence(long nowMillis, boolean isGroupStable) {
    long silenceMillis = isWaitingForResponse() ? 0 : nowMillis - lastRequestMillis;
    int previousMillis = storedSilenceMillis;
    storedSilenceMillis =
        isGroupStable && silenceMillis < sessionTimeoutMillis / 2
            ? 0
            : (int) (silenceMillis - silenceMillis % (sessionTimeoutMillis / SILENCE_STEP_COUNT));
    return storedSilenceMillis != previousMillis;
  }

  boolean isWaitingForResponse() {
    return pendingJoin != null || pendingSync != null;
  }

  void completeJoin(JoinGroupResponseData response, long nowMillis) {
    if (pendingJoin != null) {
      pendingJoin.complete(response);
      pendingJoin = null;
      lastRequestMillis = nowMillis;
    }
  }

  void completeSync(SyncGroupResponseData response, long nowMillis) {
    if (pendingSync != null) {
      pendingSync.complete(response);
      pendingSync = null;
      lastRequestMillis = nowMillis;
    }
  }

  void failPendingRequests(Errors error, long nowMillis) {
    completeJoin(
        new JoinGroupResponseData().setErrorCode(error.code()).setMemberId(memberId), nowMillis);
    completeSync(new SyncGroupResponseData().setErrorCode(error.code()), nowMillis);
  }

  void writeTo(WireWriter writer) {
    writer
        .writeString(memberId)
        .writeString(instanceId == null ? "" : instanceId)
        .writeString(clientId)
        .writeString(clientHost)
        .writeInt(sessionTimeoutMillis)
        .writeInt(rebalanceTimeoutMillis)
        .writeInt(storedSilenceMillis)
        .writeBytes(assignment)
        .writeList(
            protocols.entrySet(),
            (entry, output) -> output.writeString(entry.getKey()).writeBytes(entry.getValue()));
  }

  static GroupMember readFrom(WireReader reader) {
    String memberId = reader.readString();
    String instanceId = reader.readString();
    var member =
        new GroupMember(
            memberId,
            instanceId.isEmpty() ? null : instanceId,
            reader.readString(),
            reader.readString());
    member.sessionTimeoutMillis = reader.readInt();
    member.rebalanceTimeoutMillis = reader.readInt();
    member.storedSilenceMillis = reader.readInt();
    member.hasGeneration = true;
    member.assignment = reader.readBytes();
    for (int count = reader.readCount(); count > 0; count--) {
      member.protocols.put(reader.readString(), reader.readBytes());
    }
    return member;
  }
}
