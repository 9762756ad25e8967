package dev.spillway.server.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.server.kafka.fetch.StreamAccess;
import dev.spillway.server.kafka.group.GroupStore.CommittedOffset;
import dev.spillway.server.kafka.group.GroupStore.ConsumedTopic;
import dev.spillway.server.kafka.group.GroupStore.StreamPartition;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.metadata.Topic;
import dev.spillway.server.kafka.wire.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/** Answers OffsetCommit, once the offsets are replicated, and OffsetFetch. */
public final class OffsetHandler {
  private static final int MAX_METADATA_LENGTH = 4096;
  private static final CommittedOffset NO_OFFSET = new CommittedOffset(-1, 0, "");

  private final GroupCoordinator coordinator;
  private final MetadataCache cache;
  private final InitialOffsets initialOffsets;
  private final CommitOrder commitOrder = new CommitOrder();

  public OffsetHandler(GroupCoordinator coordinator, MetadataCache cache) {
    this.coordinator = coordinator;
    this.cache = cache;
    this.initialOffsets =
        new InitialOffsets(coordinator.getStore(), coordinator.getResults(), cache);
  }

  public CompletableFuture<OffsetCommitResponseData> commitOffsets(Request request) {
    var body = request.parseBody(OffsetCommitRequestData::new);
    Request.checkPartitionCount(body.topics(), topic -> topic.partitions());
    ClusterMetadata metadata = cache.getMetadata();
    var response = new OffsetCommitResponseData();
    Map<StreamPartition, CommittedOffset> offsets = new HashMap<>();
    Map<Integer, ConsumedTopic> topicsById = new HashMap<>();
    for (var topic : body.topics()) {
      var topicResponse = new OffsetCommitResponseTopic().setName(topic.name());
      response.topics().add(topicResponse);
      for (var partition : topic.partitions()) {
        int index = partition.partitionIndex();
        var access = StreamAccess.resolve(metadata, request.getSession(), topic.name(), index);
        String text = Objects.requireNonNullElse(partition.committedMetadata(), "");
        Errors error =
            text.length() > MAX_METADATA_LENGTH ? Errors.OFFSET_METADATA_TOO_LARGE : access.error();
        if (error == Errors.NONE) {
          offsets.put(
              new StreamPartition(access.streamId(), index),
              new CommittedOffset(
                  partition.committedOffset(), coordinator.getClusterTimeMillis(), text));
          // The views of members are recorded when they read their offsets.
          if (body.memberId().isEmpty() && access.streamId() > 0) {
            topicsById.put(access.streamId(), new ConsumedTopic("", topic.name()));
          }
        }
        var entry = new OffsetCommitResponsePartition().setPartitionIndex(index);
        topicResponse.partitions().add(entry.setErrorCode(error.code()));
      }
    }
    return commitOrder
        .runCommit(
            request,
            body,
            offsets.keySet(),
            () ->
                coordinator.updateGroup(
                    request,
                    body.groupId(),
                    (group, epoch) -> saveOffsets(group, epoch, body, offsets, topicsById),
                    error -> error))
        .thenCompose(
            error ->
                error == Errors.NONE && !body.memberId().isEmpty()
                    ? acceptDroppedPartitions(response)
                    : completedFuture(applyGroupError(response, error)));
  }

  /**
   * A member commits the partitions of a dropped view before it rejoins. The Java client and
   * kafka-python would retry UNKNOWN_TOPIC_OR_PARTITION for minutes, and read no other view.
   */
  private CompletableFuture<OffsetCommitResponseData> acceptDroppedPartitions(
      OffsetCommitResponseData response) {
    short unknownCode = Errors.UNKNOWN_TOPIC_OR_PARTITION.code();
    if (response.topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .noneMatch(partition -> partition.errorCode() == unknownCode)) {
      return completedFuture(response);
    }
    // A node that is behind must not discard the offsets of a new view.
    return cache
        .awaitLatestMetadata()
        .thenApply(
            metadata -> {
              for (var topicResponse : response.topics()) {
                Topic topic = metadata.findTopic(topicResponse.name());
                topicResponse.partitions().stream()
                    .filter(partition -> partition.errorCode() == unknownCode)
                    .filter(
                        partition ->
                            topic == null || !topic.hasPartition(partition.partitionIndex()))
                    .forEach(partition -> partition.setErrorCode(Errors.NONE.code()));
              }
              return response;
            })
        .exceptionally(_ -> response);
  }

  public CompletableFuture<OffsetFetchResponseData> fetchOffsets(Request request) {
    var body = request.parseBody(OffsetFetchRequestData::new);
    if (body.topics() != null) {
      Request.checkPartitionCount(body.topics(), OffsetFetchRequestTopic::partitionIndexes);
    }
    CompletableFuture<OffsetFetchResponseData> response = fetchAsCoordinator(request, body);
    if (!request.getSession().isLibrdkafka()) {
      return response;
    }
    // After a coordinator error, librdkafka never starts its assigned partitions.
    return response
        .thenCompose(
            first ->
                hasCoordinatorError(first)
                    ? fetchAsCoordinator(request, body)
                    : completedFuture(first))
        .thenCompose(
            second ->
                hasCoordinatorError(second)
                    ? fetchAsAnyNode(request, body)
                    : completedFuture(second));
  }

  private CompletableFuture<OffsetFetchResponseData> fetchAsCoordinator(
      Request request, OffsetFetchRequestData body) {
    return coordinator.accessGroup(
        request.getSession(),
        body.groupId(),
        (group, epoch) -> readOffsets(request, body, epoch, true, group.listMemberIds()),
        error -> createFetchResponse(body, Map.of(), error));
  }

  /**
   * The reads are barriers, and any node may record the group's views, so this needs no
   * coordinator.
   */
  private CompletableFuture<OffsetFetchResponseData> fetchAsAnyNode(
      Request request, OffsetFetchRequestData body) {
    return coordinator
        .loadMemberIds(body.groupId())
        .thenComposeAsync(
            memberIds ->
                readOffsets(
                    request,
                    body,
                    cache.getMetadata().view().membership().getEpoch(),
                    false,
                    memberIds),
            request.getEventLoop())
        .exceptionallyAsync(
            _ -> {
              request.disconnectAfterResponse();
              return createFetchResponse(body, Map.of(), Errors.COORDINATOR_LOAD_IN_PROGRESS);
            },
            request.getEventLoop());
  }

  private CompletableFuture<OffsetFetchResponseData> readOffsets(
      Request request,
      OffsetFetchRequestData body,
      int epoch,
      boolean isCoordinator,
      List<String> memberIds) {
    return initialOffsets
        .resolveOffsets(
            epoch, isCoordinator, body.groupId(), memberIds, listRequestedViews(request, body))
        .thenApplyAsync(
            offsets -> createFetchResponse(body, offsets, Errors.NONE), request.getEventLoop());
  }

  private static boolean hasCoordinatorError(OffsetFetchResponseData response) {
    Errors error = Errors.forCode(response.errorCode());
    return error == Errors.NOT_COORDINATOR || error == Errors.COORDINATOR_NOT_AVAILABLE;
  }

  /** Returns the views that {@code body} names and that the user may read. */
  private List<Topic> listRequestedViews(Request request, OffsetFetchRequestData body) {
    ClusterMetadata metadata = cache.getMetadata();
    return Stream.ofNullable(body.topics())
        .flatMap(List::stream)
        .map(OffsetFetchRequestTopic::name)
        .distinct()
        .filter(name -> StreamAccess.resolve(metadata, request.getSession(), name, 0).isGranted())
        .map(name -> Objects.requireNonNull(metadata.findTopic(name)))
        .filter(topic -> topic.id() > 0)
        .toList();
  }

  private CompletableFuture<Errors> saveOffsets(
      ConsumerGroup group,
      int epoch,
      OffsetCommitRequestData body,
      Map<StreamPartition, CommittedOffset> offsets,
      Map<Integer, ConsumedTopic> topicsById) {
    Errors error = group.validateCommit(body, offsets.keySet());
    if (error != Errors.NONE || offsets.isEmpty()) {
      return completedFuture(error);
    }
    return coordinator
        .getStore()
        .saveOffsets(epoch, body.groupId(), offsets, topicsById)
        .thenApply(stored -> stored ? Errors.NONE : Errors.INVALID_COMMIT_OFFSET_SIZE);
  }

  private static OffsetCommitResponseData applyGroupError(
      OffsetCommitResponseData response, Errors error) {
    if (error != Errors.NONE) {
      response.topics().forEach(t -> t.partitions().forEach(p -> p.setErrorCode(error.code())));
    }
    return response;
  }

  /** Version 1 has no error code for the whole response, so each partition carries it too. */
  private OffsetFetchResponseData createFetchResponse(
      OffsetFetchRequestData body, Map<StreamPartition, CommittedOffset> offsets, Errors error) {
    ClusterMetadata metadata = cache.getMetadata();
    var response = new OffsetFetchResponseData().setErrorCode(error.code());
    Set<TopicPartition> answered = new HashSet<>();
    for (var requested : body.topics() == null ? listCommitted(metadata, offsets) : body.topics()) {
      Topic topic = metadata.findTopic(requested.name());
      var topicResponse = new OffsetFetchResponseTopic().setName(requested.name());
      response.topics().add(topicResponse);
      for (int index : requested.partitionIndexes()) {
        if (!answered.add(new TopicPartition(requested.name(), index))) {
          // Each repetition would repeat the stored metadata.
          continue;
        }
        CommittedOffset committed =
            topic == null
                ? NO_OFFSET
                : offsets.getOrDefault(new StreamPartition(topic.id(), index), NO_OFFSET);
        topicResponse
            .partitions()
            .add(
                new OffsetFetchResponsePartition()
                    .setPartitionIndex(index)
                    .setCommittedOffset(committed.offset())
                    .setMetadata(committed.metadata())
                    .setErrorCode(error.code()));
      }
    }
    return response;
  }

  private static List<OffsetFetchRequestTopic> listCommitted(
      ClusterMetadata metadata, Map<StreamPartition, CommittedOffset> offsets) {
    List<OffsetFetchRequestTopic> topics = new ArrayList<>();
    for (Topic topic : metadata.topics().values()) {
      List<Integer> indexes =
          IntStream.range(0, topic.partitionCount())
              .filter(index -> offsets.containsKey(new StreamPartition(topic.id(), index)))
              .boxed()
              .toList();
      if (!indexes.isEmpty()) {
        topics.add(
            new OffsetFetchRequestTopic().setName(topic.name()).setPartitionIndexes(indexes));
      }
    }
    return topics;
  }
}
