package dev.spillway.server.kafka.fetch;

import dev.spillway.server.api.NodeService;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.wire.ApiHandler;
import dev.spillway.server.kafka.wire.ClientSession;
import dev.spillway.server.kafka.wire.Request;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Answers Fetch with the rows of any partition, whoever leads it, and redirects a consumer that
 * would wait at a former leader. Every fetch is full: there are no sessions.
 */
public final class FetchHandler implements ApiHandler {
  /** For a consumer that sends no leader epoch: the one at its first fetch or its last redirect. */
  private static final AttributeKey<Integer> ASSUMED_EPOCH =
      AttributeKey.valueOf(FetchHandler.class, "assumedEpoch");

  /** The stream id of each topic at the connection's latest fetch of it. */
  private static final AttributeKey<Map<String, Integer>> FETCHED_STREAM_IDS =
      AttributeKey.valueOf(FetchHandler.class, "fetchedStreamIds");

  private final PublicationWaiters waiters = new PublicationWaiters();
  private final ResponseBudget budget = new ResponseBudget(System.nanoTime());
  private final NodeService node;
  private final MetadataCache cache;
  private final FetchMemory memory;

  public FetchHandler(NodeService node, MetadataCache cache, long maxResponseBytes) {
    this.memory = new FetchMemory(maxResponseBytes);
    this.node = node;
    this.cache = cache;
    node.getResults().addPublishListener(waiters::notifyWaiters);
    node.addClusterListener(waiters::notifyAllWaiters);
  }

  @Override
  public CompletableFuture<FetchResponseData> handle(Request request) {
    FetchRequestData body = request.parseBody(FetchRequestData::new);
    ClusterMetadata metadata = cache.getMetadata();
    int partitionCount = Request.checkPartitionCount(body.topics(), topic -> topic.partitions());
    int totalBytes = Math.min(body.maxBytes(), FetchOperation.MAX_RESPONSE_BYTES);
    int bytesPerPartition = Math.max(1, totalBytes / Math.max(1, partitionCount));
    Attribute<Integer> assumedEpoch = request.getSession().getAttribute(ASSUMED_EPOCH);
    assumedEpoch.setIfAbsent(metadata.getLeaderEpoch());
    Map<TopicPartition, PartitionRead> reads = new LinkedHashMap<>();
    for (var topic : body.topics()) {
      for (var partition : topic.partitions()) {
        int index = partition.partition();
        reads.put(
            new TopicPartition(topic.topic(), index),
            new PartitionRead(
                topic.topic(),
                index,
                resolveAccess(metadata, request.getSession(), topic.topic(), index),
                partition.currentLeaderEpoch() < 0
                    ? assumedEpoch.get()
                    : partition.currentLeaderEpoch(),
                partition.fetchOffset(),
                Math.clamp(partition.partitionMaxBytes(), 1, bytesPerPartition)));
      }
    }
    CompletableFuture<FetchResponseData> response =
        new FetchOperation(node, cache, budget, memory, request, body, List.copyOf(reads.values()))
            .start(waiters);
    var _ =
        response.thenAccept(
            data -> {
              if (hasRedirect(data)) {
                assumedEpoch.set(cache.getMetadata().getLeaderEpoch());
              }
            });
    return response;
  }

  /**
   * A recreated view may have more partitions, so its first fetch on a connection that read the
   * dropped view gets an error on which the consumer refreshes its metadata.
   */
  private static StreamAccess resolveAccess(
      ClusterMetadata metadata, ClientSession session, String topicName, int partition) {
    StreamAccess access = StreamAccess.resolve(metadata, session, topicName, partition);
    if (!access.isGranted()) {
      return access;
    }
    Attribute<Map<String, Integer>> streamIds = session.getAttribute(FETCHED_STREAM_IDS);
    if (streamIds.get() == null) {
      streamIds.set(new HashMap<>());
    }
    Integer previousId = streamIds.get().put(topicName, access.streamId());
    return previousId == null || previousId == access.streamId()
        ? access
        : new StreamAccess(Errors.NOT_LEADER_OR_FOLLOWER, 0, access.user());
  }

  private static boolean hasRedirect(FetchResponseData response) {
    return response.responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .anyMatch(partition -> partition.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code());
  }
}
