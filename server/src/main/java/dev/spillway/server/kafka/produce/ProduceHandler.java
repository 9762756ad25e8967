package dev.spillway.server.kafka.produce;

import dev.spillway.engine.batch.RecordValues;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.kafka.metadata.Topic;
import dev.spillway.server.kafka.produce.ProduceOperation.Entry;
import dev.spillway.server.kafka.wire.ClientSession;
import dev.spillway.server.kafka.wire.Request;
import io.netty.util.AttributeKey;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers Produce and InitProducerId. Batches go to the log as slices of the request frame. */
public final class ProduceHandler {
  public static final String NO_TRANSACTIONS = ProducedBatch.NO_TRANSACTIONS;

  private static final Logger LOG = LoggerFactory.getLogger(ProduceHandler.class);
  private static final AttributeKey<Boolean> REJECTION_LOGGED =
      AttributeKey.valueOf(ProduceHandler.class, "rejectionLogged");

  /**
   * @param parts has one element, unless the batch has several source partitions
   * @param description present if the request needs a {@link PartitionCheck}
   */
  private record ValidBatch(
      List<ProducerBatch> parts, Optional<PartitionCheck.Batch> description, Entry entry) {}

  private final NodeService node;
  private final MetadataCache cache;
  private final ProducerThrottle throttle;
  private final ProduceMetrics metrics;

  public ProduceHandler(
      NodeService node,
      MetadataCache cache,
      ProducerThrottle throttle,
      PrometheusRegistry registry) {
    this.node = node;
    this.cache = cache;
    this.throttle = throttle;
    this.metrics = new ProduceMetrics(registry);
  }

  public InitProducerIdResponseData initProducerId(Request request) {
    var response = new InitProducerIdResponseData();
    if (request.parseBody(InitProducerIdRequestData::new).transactionalId() != null) {
      return response.setErrorCode(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code());
    }
    if (!request.getSession().getUser().hasRightForAnyName(Right.PRODUCE)) {
      return response.setErrorCode(Errors.CLUSTER_AUTHORIZATION_FAILED.code());
    }
    OptionalLong producerId = node.allocateProducerId();
    if (producerId.isEmpty()) {
      request.disconnectAfterResponse();
      return response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    }
    return response.setProducerId(producerId.getAsLong());
  }

  public CompletableFuture<ProduceResponseData> produce(Request request) {
    ProduceRequestData body = request.parseBody(ProduceRequestData::new);
    ClusterMetadata metadata = cache.getMetadata();
    int throttleMillis = throttle.recordRequest(request.getFrameLength(), System.nanoTime());
    metrics.countThrottle(throttleMillis);
    if (body.acks() == 0) {
      request.suppressResponse();
    }
    var operation = new ProduceOperation(request, throttleMillis, metrics);
    List<ValidBatch> batches = new ArrayList<>();
    boolean hasRejection = false;
    int entryCount = Request.checkPartitionCount(body.topicData(), topic -> topic.partitionData());
    for (var topic : body.topicData()) {
      var partitionResponses = operation.addTopic(topic.name()).partitionResponses();
      for (PartitionProduceData partition : topic.partitionData()) {
        var response = new PartitionProduceResponse().setIndex(partition.index()).setBaseOffset(-1);
        partitionResponses.add(response);
        MemoryRecords records =
            partition.records() instanceof MemoryRecords present ? present : MemoryRecords.EMPTY;
        var entry = new Entry(topic.name(), records.buffer(), response);
        try {
          batches.add(validateBatch(metadata, request, entry));
          entryCount += batches.getLast().parts().size() - 1;
        } catch (ApiException e) {
          hasRejection = true;
          operation.setOutcome(entry, Errors.forException(e), String.valueOf(e.getMessage()));
          logRejection(request, e);
        }
        Request.checkEntryCount(entryCount);
      }
    }
    // kafkajs rewinds the sequences of a whole request after an error on any of its partitions.
    if (hasRejection && PartitionCheck.canBeFromKafkaJs(request) && request.isResponseExpected()) {
      rejectBatches(operation, batches, Errors.NOT_ENOUGH_REPLICAS, "another batch was rejected");
      return operation.getResponse();
    }
    try {
      PartitionCheck.checkRequest(
          request, batches.stream().flatMap(valid -> valid.description().stream()).toList());
    } catch (ApiException e) {
      logRejection(request, e);
      rejectBatches(operation, batches, Errors.forException(e), String.valueOf(e.getMessage()));
      return operation.getResponse();
    }
    submitBatches(operation, batches, metadata, request);
    return operation.getResponse();
  }

  private static void rejectBatches(
      ProduceOperation operation, List<ValidBatch> batches, Errors error, String message) {
    batches.forEach(batch -> operation.setOutcome(batch.entry().response(), error, message));
    operation.moveFinalErrorsFirst();
    operation.finishSubmission();
  }

  private void submitBatches(
      ProduceOperation operation,
      List<ValidBatch> batches,
      ClusterMetadata metadata,
      Request request) {
    long nowNanos = System.nanoTime();
    for (ValidBatch valid : batches) {
      Entry entry = valid.entry();
      if (!request.isResponseExpected()) {
        operation.awaitOutcome(
            entry,
            UnacknowledgedAppender.appendBatch(
                request, metrics, () -> appendBatch(valid, request, /* isRedirected= */ false)));
        continue;
      }
      switch (RedirectPolicy.chooseRedirect(
          request.getSession(), metadata, valid.parts().getFirst(), nowNanos)) {
        case NONE ->
            operation.awaitOutcome(entry, appendBatch(valid, request, /* isRedirected= */ false));
        case INSTEAD_OF_APPEND -> operation.redirectBatch(entry, metadata);
        case AFTER_APPEND ->
            operation.redirectAfterOutcome(
                entry, appendBatch(valid, request, /* isRedirected= */ true), metadata);
      }
    }
    operation.finishSubmission();
  }

  private CompletableFuture<AppendResult> appendBatch(
      ValidBatch valid, Request request, boolean isRedirected) {
    ProducerBatch first = valid.parts().getFirst();
    if (first.key().kind() == ProducerKey.Kind.SOURCE) {
      return new SourceAppender(node::append, request.getEventLoop()).appendBatches(valid.parts());
    }
    if (request.getSession().isModernClient()) {
      boolean isPathChange =
          RedirectPolicy.recordPartition(request.getSession(), first) || isRedirected;
      return node.append(isPathChange ? first.toPathChange() : first);
    }
    return node.append(first)
        .thenComposeAsync(
            outcome ->
                outcome.status() == AppendResult.Status.PAST_SEQUENCE
                    ? node.append(first.withVersion3Digest())
                    : CompletableFuture.completedFuture(outcome),
            request.getEventLoop());
  }

  private ValidBatch validateBatch(ClusterMetadata metadata, Request request, Entry entry) {
    ClientSession session = request.getSession();
    String name = entry.topic();
    int partition = entry.response().index();
    if (!session.getUser().hasRight(Right.PRODUCE, name)) {
      throw Errors.TOPIC_AUTHORIZATION_FAILED.exception(
          "the user lacks the produce right for " + name);
    }
    Topic topic = metadata.findTopic(name);
    if (topic == null || !topic.hasPartition(partition)) {
      // A node that has not caught up cannot know that the topic is missing.
      throw metadata.isServing()
          ? Errors.UNKNOWN_TOPIC_OR_PARTITION.exception("the table or partition does not exist")
          : Errors.NOT_LEADER_OR_FOLLOWER.exception("this node has no current metadata");
    }
    if (topic.kind() == Topic.Kind.STREAM) {
      throw Errors.INVALID_TOPIC_EXCEPTION.exception(
          "'" + name + "' is a read-only result stream; produce to a table");
    }
    var batch = new ProducedBatch(entry.batch());
    // A producer with acks=0 cannot learn of a rejection, and has no failure to retry.
    boolean needsSafeRetries =
        request.isResponseExpected() && topic.kind() != Topic.Kind.AT_LEAST_ONCE_TABLE;
    if (needsSafeRetries && !batch.isIdempotent()) {
      node.countNonIdempotentBatch(topic.id(), request.getClientId());
      throw Errors.POLICY_VIOLATION.exception(
          "table '"
              + name
              + "' requires enable.idempotence=true (kafkajs: idempotent: true), because a retry"
              + " could be counted twice; or declare the table WITH ('delivery' ="
              + " 'at-least-once')");
    }
    ProducerKey key = batch.getProducerKey();
    if (batch.isIdempotent() && SourceBatches.hasSourceOffsets(entry.batch())) {
      List<ProducerBatch> parts = SourceBatches.splitBySource(topic.id(), partition, batch);
      parts.forEach(part -> request.addDerivedBytes(part.batch().capacity()));
      return new ValidBatch(parts, Optional.empty(), entry);
    }
    Optional<RecordValues> values =
        batch.isIdempotent() && !session.resendsSameBytes()
            ? RecordValues.read(entry.batch(), batch.getRecordCount())
            : Optional.empty();
    var part =
        ProducerBatch.forKafka(
            topic.id(), partition, key, batch.getRecordCount(), entry.batch(), values);
    return new ValidBatch(
        List.of(part),
        PartitionCheck.canBeFromKafkaJs(request)
            ? Optional.of(
                PartitionCheck.Batch.describe(
                    part, values, topic.partitionCount(), needsSafeRetries))
            : Optional.empty(),
        entry);
  }

  /** Responses before Produce 8 carry no message, so the log has it, once per connection. */
  private static void logRejection(Request request, ApiException rejection) {
    ClientSession session = request.getSession();
    if (!(rejection instanceof RetriableException)
        && session.getAttribute(REJECTION_LOGGED).setIfAbsent(true) == null) {
      LOG.warn("Rejected a Kafka batch from {}: {}", session.getHost(), rejection.getMessage());
    }
  }
}
