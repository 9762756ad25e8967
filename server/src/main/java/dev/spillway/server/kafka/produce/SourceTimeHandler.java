package dev.spillway.server.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.kafka.wire.ApiHandler;
import dev.spillway.server.kafka.wire.Request;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Takes the times up to which a Kafka Connect task has copied its partitions, which hold back a
 * table's watermark. They are committed as offsets of the group of {@link SourcePositionHandler},
 * in milliseconds since the epoch. A table without a WATERMARK answers GROUP_ID_NOT_FOUND.
 */
public final class SourceTimeHandler implements ApiHandler {
  private final NodeService node;
  private final ApiHandler groupHandler;

  /** {@code groupHandler} answers OffsetCommit for all other groups. */
  public SourceTimeHandler(NodeService node, ApiHandler groupHandler) {
    this.node = node;
    this.groupHandler = groupHandler;
  }

  @Override
  public CompletableFuture<? extends ApiMessage> handle(Request request) {
    var body = request.parseBody(OffsetCommitRequestData::new);
    if (!body.groupId().startsWith(SourcePositionHandler.GROUP_PREFIX)) {
      return groupHandler.handle(request);
    }
    Request.checkPartitionCount(body.topics(), topic -> topic.partitions());
    String tableName = body.groupId().substring(SourcePositionHandler.GROUP_PREFIX.length());
    if (!request.getSession().getUser().hasRight(Right.PRODUCE, tableName)) {
      return completedFuture(createResponse(body, Errors.GROUP_AUTHORIZATION_FAILED));
    }
    Optional<TableDefinition> table =
        node.getCluster()
            .catalog()
            .findTable(tableName)
            .filter(found -> found.watermark().isPresent());
    if (table.isEmpty()) {
      return completedFuture(createResponse(body, Errors.GROUP_ID_NOT_FOUND));
    }
    Map<Long, Long> copiedMillisBySource = new TreeMap<>();
    for (var topic : body.topics()) {
      long sourceId = HexFormat.fromHexDigitsToLong(topic.name());
      topic
          .partitions()
          .forEach(
              partition ->
                  copiedMillisBySource.put(sourceId, Math.max(0, partition.committedOffset())));
    }
    return node.reportSourceTimes(table.get().id(), copiedMillisBySource)
        .handle(
            (_, failure) ->
                createResponse(
                    body, failure == null ? Errors.NONE : Errors.COORDINATOR_NOT_AVAILABLE));
  }

  private static OffsetCommitResponseData createResponse(
      OffsetCommitRequestData body, Errors error) {
    var response = new OffsetCommitResponseData();
    for (var topic : body.topics()) {
      List<OffsetCommitResponsePartition> partitions =
          topic.partitions().stream()
              .map(
                  partition ->
                      new OffsetCommitResponsePartition()
                          .setPartitionIndex(partition.partitionIndex())
                          .setErrorCode(error.code()))
              .toList();
      response
          .topics()
          .add(new OffsetCommitResponseTopic().setName(topic.name()).setPartitions(partitions));
    }
    return response;
  }
}
