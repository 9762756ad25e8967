package dev.spillway.server.kafka.fetch;

import static java.util.Objects.requireNonNull;

import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.ResultStreams.TimedOffset;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.metadata.Topic;
import dev.spillway.server.kafka.wire.ApiHandler;
import dev.spillway.server.kafka.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Answers ListOffsets: the earliest offset, the latest, or the first at or after a time. The answer
 * includes every row that was published before the request, also if only another node has served
 * it.
 */
public final class ListOffsetsHandler implements ApiHandler {
  private static final int UNKNOWN = -1;

  private final NodeService node;
  private final ResultStreams results;
  private final MetadataCache cache;

  public ListOffsetsHandler(NodeService node, MetadataCache cache) {
    this.node = node;
    this.results = node.getResults();
    this.cache = cache;
  }

  @Override
  public CompletableFuture<ListOffsetsResponseData> handle(Request request) {
    var topics = request.parseBody(ListOffsetsRequestData::new).topics();
    Request.checkPartitionCount(topics, ListOffsetsTopic::partitions);
    return node.awaitLatestCluster()
        .handle((_, failure) -> failure == null)
        .thenComposeAsync(
            isCurrent -> listOffsets(request, topics, isCurrent), request.getEventLoop());
  }

  private CompletableFuture<ListOffsetsResponseData> listOffsets(
      Request request, List<ListOffsetsTopic> topics, boolean isCurrent) {
    ClusterMetadata metadata = cache.getMetadata();
    var response = new ListOffsetsResponseData();
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    for (var topic : topics) {
      var topicResponse = new ListOffsetsTopicResponse().setName(topic.name());
      response.topics().add(topicResponse);
      for (var partition : topic.partitions()) {
        int index = partition.partitionIndex();
        var entry = new ListOffsetsPartitionResponse().setPartitionIndex(index);
        topicResponse.partitions().add(entry);
        var access = StreamAccess.resolve(metadata, request.getSession(), topic.name(), index);
        Topic table = metadata.findTopic(topic.name());
        boolean isTable =
            table != null
                && table.kind() != Topic.Kind.STREAM
                && access.user().canDescribe(table.name());
        if (!isTable && !access.isGranted()) {
          entry.setErrorCode(access.error().code());
        } else if (!isCurrent || !metadata.isServing()) {
          entry.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
        } else {
          lookups.add(
              (isTable
                      ? findTableOffset(requireNonNull(table), index, partition.timestamp())
                      : findOffset(access.streamId(), index, partition.timestamp()))
                  .thenApply(
                      found ->
                          entry.setOffset(found.offset()).setTimestamp(found.timestampMillis()))
                  .exceptionally(
                      failure -> entry.setErrorCode(StreamAccess.toError(failure).code())));
        }
      }
    }
    return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> response);
  }

  /** A table has no record to read, as if each were deleted when it commits. */
  private CompletableFuture<TimedOffset> findTableOffset(
      Topic table, int partition, long timestamp) {
    return node.getTableEndOffset(table.id(), partition)
        .thenApply(endOffset -> new TimedOffset(timestamp >= 0 ? UNKNOWN : endOffset, UNKNOWN));
  }

  private CompletableFuture<TimedOffset> findOffset(int streamId, int partition, long timestamp) {
    if (timestamp >= 0) {
      return results
          .findOffset(streamId, partition, timestamp)
          .thenApply(found -> found.orElse(new TimedOffset(UNKNOWN, UNKNOWN)));
    }
    boolean earliest = timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP;
    return results
        .getOffsetRange(streamId, partition)
        .thenApply(
            range -> new TimedOffset(earliest ? range.startOffset() : range.endOffset(), UNKNOWN));
  }
}
