package dev.spillway.server.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.spillway.server.kafka.group.GroupStore.StreamPartition;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.wire.ApiHandler;
import dev.spillway.server.kafka.wire.Request;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Answers ConsumerGroupHeartbeat, the only membership request of the consumer protocol. */
public final class ConsumerHeartbeatHandler implements ApiHandler {
  /** A partition changes its owner within two intervals. Kafka's default is 5 s. */
  private static final int HEARTBEAT_INTERVAL_MILLIS = 500;

  /** A member id is also stored before a comma. */
  private static final String MEMBER_ID_SYNTAX = "[^,]{1,255}";

  private final GroupCoordinator coordinator;
  private final MetadataCache cache;

  public ConsumerHeartbeatHandler(GroupCoordinator coordinator, MetadataCache cache) {
    this.coordinator = coordinator;
    this.cache = cache;
  }

  @Override
  public CompletableFuture<ConsumerGroupHeartbeatResponseData> handle(Request request) {
    var body = request.parseBody(ConsumerGroupHeartbeatRequestData::new);
    if (body.memberId().isEmpty() && body.memberEpoch() == 0) {
      // Before version 1, the coordinator chooses the id.
      body.setMemberId(Uuid.randomUuid().toString());
    }
    if (body.memberEpoch() == 0
        && (body.rebalanceTimeoutMs() <= 0 || !body.memberId().matches(MEMBER_ID_SYNTAX))) {
      return completedFuture(
          createError(Errors.INVALID_REQUEST)
              .setErrorMessage(
                  "a join needs a rebalance timeout, and a member id that matches "
                      + MEMBER_ID_SYNTAX));
    }
    if (body.subscribedTopicNames() != null) {
      Request.checkEntryCount(body.subscribedTopicNames().size());
    }
    return coordinator.updateGroup(
        request,
        body.groupId(),
        (group, _) -> processHeartbeat(request, body, group),
        ConsumerHeartbeatHandler::createError);
  }

  private CompletableFuture<ConsumerGroupHeartbeatResponseData> processHeartbeat(
      Request request, ConsumerGroupHeartbeatRequestData body, ConsumerGroup group) {
    ClusterMetadata metadata = cache.getMetadata();
    AssignedGroup assigned = group.getAssigned();
    var response =
        new ConsumerGroupHeartbeatResponseData()
            .setMemberId(body.memberId())
            .setMemberEpoch(body.memberEpoch())
            .setHeartbeatIntervalMs(HEARTBEAT_INTERVAL_MILLIS);
    try {
      assigned
          .processHeartbeat(
              new AssignedGroup.Heartbeat(
                  body,
                  request.getClientId(),
                  request.getSession().getHost(),
                  parseOwnedPartitions(body),
                  metadata.topics(),
                  subscription -> subscription.resolveStreams(metadata, request.getSession()),
                  group.getClassic().hasMembers()))
          .ifPresent(member -> addAssignment(response, member, metadata));
    } catch (ApiException e) {
      return completedFuture(createError(Errors.forException(e)).setErrorMessage(e.getMessage()));
    }
    if (!assigned.hasUnstoredChange()) {
      return completedFuture(response);
    }
    long changeCount = assigned.getChangeCount();
    return coordinator
        .commitState(body.groupId(), group)
        .thenApplyAsync(
            isStored -> {
              if (!isStored) {
                return createError(Errors.GROUP_MAX_SIZE_REACHED)
                    .setErrorMessage("the cluster's store of groups and offsets is full");
              }
              assigned.markStored(changeCount);
              return response;
            },
            coordinator.getExecutor());
  }

  private static @Nullable Set<StreamPartition> parseOwnedPartitions(
      ConsumerGroupHeartbeatRequestData body) {
    if (body.topicPartitions() == null) {
      return null;
    }
    return body.topicPartitions().stream()
        .flatMap(
            topic ->
                topic.partitions().stream()
                    .map(
                        index -> new StreamPartition(ClusterMetadata.toId(topic.topicId()), index)))
        .collect(toSet());
  }

  /** Each response has the whole assignment, so a lost one needs no recovery. */
  private static void addAssignment(
      ConsumerGroupHeartbeatResponseData response,
      AssignedMember member,
      ClusterMetadata metadata) {
    var assignment = new ConsumerGroupHeartbeatResponseData.Assignment();
    member.listAssignment().stream()
        .collect(
            groupingBy(StreamPartition::streamId, mapping(StreamPartition::partition, toList())))
        .forEach(
            (streamId, indexes) ->
                assignment
                    .topicPartitions()
                    .add(
                        new ConsumerGroupHeartbeatResponseData.TopicPartitions()
                            .setTopicId(metadata.getTopicId(streamId))
                            .setPartitions(indexes)));
    response.setMemberEpoch(member.epoch).setAssignment(assignment);
  }

  private static ConsumerGroupHeartbeatResponseData createError(Errors error) {
    return new ConsumerGroupHeartbeatResponseData().setErrorCode(error.code());
  }
}
