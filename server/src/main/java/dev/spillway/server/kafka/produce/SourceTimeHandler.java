package dev.spillway.server.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.state.command.SourcePosition;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.kafka.wire.ApiHandler;
import dev.spillway.server.kafka.wire.Request;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Takes the times up to which a Kafka Connect task has copied its partitions, which hold back a
 * table's watermark. They are committed as offsets of the group of {@link SourcePositionHandler},
 * in milliseconds since the epoch. A table without a WATERMARK answers GROUP_ID_NOT_FOUND.
 *
 * <p>The metadata is {@code SOURCE_ID,GENERATION,END_OFFSET}, the position that the task assumes.
 * Its report is ignored if the table lacks that, because it was restored or created again.
 */
public final class SourceTimeHandler implements ApiHandler {
  private final NodeService node;
  private final ApiHandler groupHandler;

  /** {@code id} names the partition for the watermark, and {@code sourceId} for its position. */
  private record Report(long id, long copiedMillis, long sourceId, int generation, long endOffset) {
    /** The connector of release 0.7.0 sends no metadata. */
    static Report parse(String topicName, OffsetCommitRequestPartition partition) {
      String metadata = Objects.requireNonNullElse(partition.committedMetadata(), "");
      String[] fields = (metadata.isEmpty() ? "0,0,0" : metadata).split(",", 3);
      if (fields.length < 3) {
        throw new IllegalArgumentException("the metadata is not SOURCE_ID,GENERATION,END_OFFSET");
      }
      return new Report(
          HexFormat.fromHexDigitsToLong(topicName),
          Math.max(0, partition.committedOffset()),
          Long.parseLong(fields[0]),
          Integer.parseInt(fields[1]),
          Long.parseLong(fields[2]));
    }

    boolean isTrueAt(@Nullable SourcePosition position) {
      return endOffset == 0
          || (position != null
              && position.generation() == generation
              && position.endOffset() >= endOffset);
    }
  }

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
    int tableId = table.get().id();
    List<Report> reports =
        body.topics().stream()
            .flatMap(
                topic ->
                    topic.partitions().stream()
                        .map(partition -> Report.parse(topic.name(), partition)))
            .toList();
    return node.getSourcePositions(
            tableId, reports.stream().map(Report::sourceId).collect(Collectors.toSet()))
        .thenCompose(
            positions -> {
              Map<Long, Long> copiedMillisById = new TreeMap<>();
              reports.stream()
                  .filter(report -> report.isTrueAt(positions.get(report.sourceId)))
                  .forEach(report -> copiedMillisById.put(report.id, report.copiedMillis));
              return node.reportSourceTimes(tableId, copiedMillisById);
            })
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
