package dev.spillway.server.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.log.state.command.SourcePosition;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.kafka.wire.ApiHandler;
import dev.spillway.server.kafka.wire.Request;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Tells a Kafka Connect task its {@link SourcePosition}s, as the offsets of the group {@code
 * __spillway_sources:TABLE}. Each source is partition 0 of a topic whose name is its id in 16
 * hexadecimal digits, and its metadata is {@code GENERATION,CHECKSUM}.
 */
public final class SourcePositionHandler implements ApiHandler {
  static final String GROUP_PREFIX = "__spillway_sources:";

  private final NodeService node;
  private final ApiHandler groupHandler;

  /** {@code groupHandler} answers OffsetFetch for all other groups. */
  public SourcePositionHandler(NodeService node, ApiHandler groupHandler) {
    this.node = node;
    this.groupHandler = groupHandler;
  }

  @Override
  public CompletableFuture<? extends ApiMessage> handle(Request request) {
    var body = request.parseBody(OffsetFetchRequestData::new);
    if (!body.groupId().startsWith(GROUP_PREFIX) || body.topics() == null) {
      return groupHandler.handle(request);
    }
    String tableName = body.groupId().substring(GROUP_PREFIX.length());
    if (!request.getSession().getUser().hasRight(Right.PRODUCE, tableName)) {
      return completedFuture(createError(Errors.GROUP_AUTHORIZATION_FAILED));
    }
    Request.checkEntryCount(body.topics().size());
    Set<Long> sourceIds =
        body.topics().stream()
            .map(topic -> HexFormat.fromHexDigitsToLong(topic.name()))
            .collect(Collectors.toSet());
    return node.awaitLatestCluster()
        .thenCompose(_ -> readPositions(request, tableName, sourceIds))
        .exceptionally(_ -> createError(Errors.COORDINATOR_NOT_AVAILABLE));
  }

  private CompletableFuture<OffsetFetchResponseData> readPositions(
      Request request, String tableName, Set<Long> sourceIds) {
    return node.getCluster()
        .catalog()
        .findTable(tableName)
        .map(
            table ->
                node.getSourcePositions(table.id(), sourceIds)
                    .thenApplyAsync(
                        positions -> createResponse(sourceIds, positions), request.getEventLoop()))
        .orElseGet(() -> completedFuture(createError(Errors.GROUP_ID_NOT_FOUND)));
  }

  private static OffsetFetchResponseData createResponse(
      Set<Long> sourceIds, Map<Long, SourcePosition> positions) {
    var response = new OffsetFetchResponseData();
    for (long id : sourceIds) {
      response
          .topics()
          .add(
              new OffsetFetchResponseTopic()
                  .setName(HexFormat.of().toHexDigits(id))
                  .setPartitions(List.of(describePosition(positions.get(id)))));
    }
    return response;
  }

  private static OffsetFetchResponsePartition describePosition(@Nullable SourcePosition position) {
    var partition = new OffsetFetchResponsePartition();
    return position == null
        ? partition.setCommittedOffset(-1)
        : partition
            .setCommittedOffset(position.endOffset())
            .setCommittedLeaderEpoch(position.leaderEpoch())
            .setMetadata(position.generation() + "," + position.checksum());
  }

  private static OffsetFetchResponseData createError(Errors error) {
    return new OffsetFetchResponseData().setErrorCode(error.code());
  }
}
