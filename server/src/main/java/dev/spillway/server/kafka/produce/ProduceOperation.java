package dev.spillway.server.kafka.produce;

import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.wire.Request;
import dev.spillway.transport.Address;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.NodeEndpoint;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;

/** Builds the response to one Produce request from the outcomes of its batches. */
final class ProduceOperation {
  private static final int FIRST_VERSION_WITH_LEADER_HINTS = 10;

  /** The one code that every client reports without a retry, and that claims no outcome. */
  private static final Errors UNKNOWN_OUTCOME = Errors.UNKNOWN_SERVER_ERROR;

  /** One batch of the request, and its part of the response. */
  record Entry(String topic, ByteBuffer batch, PartitionProduceResponse response) {}

  private final ProduceResponseData response = new ProduceResponseData();
  private final CompletableFuture<ProduceResponseData> future = new CompletableFuture<>();

  /** Pending appends, plus one until {@link #finishSubmission}. It also publishes the outcomes. */
  private final AtomicInteger pendingCount = new AtomicInteger(1);

  private final Request request;
  private final ProduceMetrics metrics;
  private final RepeatedRejections rejections;

  ProduceOperation(Request request, int throttleMillis, ProduceMetrics metrics) {
    response.setThrottleTimeMs(throttleMillis);
    this.request = request;
    this.metrics = metrics;
    rejections = RepeatedRejections.getOrCreate(request.getSession());
  }

  TopicProduceResponse addTopic(String name) {
    var topic = new TopicProduceResponse().setName(name);
    response.responses().add(topic);
    return topic;
  }

  void awaitOutcome(Entry entry, CompletableFuture<AppendResult> outcome) {
    awaitOutcome(outcome, result -> reportOutcome(entry, result));
  }

  /**
   * Redirects the batch once it is stored or refused. Any other outcome is reported, also a
   * duplicate, whose producer has just followed an error.
   */
  void redirectAfterOutcome(
      Entry entry, CompletableFuture<AppendResult> outcome, ClusterMetadata metadata) {
    awaitOutcome(
        outcome,
        result -> {
          if (result.status() == AppendResult.Status.COMMITTED
              || toError(result.status()) == Errors.NOT_ENOUGH_REPLICAS) {
            redirectBatch(entry, metadata);
          } else {
            reportOutcome(entry, result);
          }
        });
  }

  private void awaitOutcome(
      CompletableFuture<AppendResult> outcome, Consumer<AppendResult> handler) {
    pendingCount.incrementAndGet();
    var _ =
        outcome.thenAccept(
            result -> {
              handler.accept(result);
              completeOne();
            });
  }

  private void reportOutcome(Entry entry, AppendResult result) {
    entry.response.setBaseOffset(result.baseOffset());
    entry.response.setLogAppendTimeMs(result.arrivalMillis());
    Errors error = toError(result.status());
    if (result.status() == AppendResult.Status.SEQUENCE_GAP) {
      metrics.countSequenceGap();
      setError(entry.response, error, result.message());
    } else if (result.status() == AppendResult.Status.PAST_SEQUENCE && !tryAllowRetry(entry)) {
      setOutcome(entry, UNKNOWN_OUTCOME, "the batch is perhaps stored: " + result.message());
    } else {
      setOutcome(entry, error, result.message());
    }
  }

  /** Sets an outcome that the entry's own batch has caused. */
  void setOutcome(Entry entry, Errors error, String message) {
    if (error == Errors.MESSAGE_TOO_LARGE && !tryAllowRetry(entry)) {
      setOutcome(
          entry.response,
          Errors.RECORD_LIST_TOO_LARGE,
          message + "; the client does not split the batch, so lower batch.size");
    } else {
      setOutcome(entry.response, error, message);
    }
  }

  void setOutcome(PartitionProduceResponse partition, Errors error, String message) {
    metrics.countBatch(error);
    if (error != Errors.NONE) {
      setError(partition, error, message);
    }
  }

  private boolean tryAllowRetry(Entry entry) {
    return rejections.tryAllowRetry(entry.topic, entry.response.index(), entry.batch);
  }

  private void setError(PartitionProduceResponse partition, Errors error, String message) {
    partition.setErrorCode(error.code()).setErrorMessage(message);
    // A disconnect makes the client refresh its metadata, without which it would stay on a
    // partitioned or draining node for minutes.
    if (error == Errors.REQUEST_TIMED_OUT) {
      request.disconnectAfterResponse();
    }
  }

  /** Synchronized, because the event loop and the log can both add to the node endpoints. */
  synchronized void redirectBatch(Entry entry, ClusterMetadata metadata) {
    PartitionProduceResponse partition = entry.response;
    Member leader = metadata.getTableLeader(partition.index());
    setOutcome(
        partition,
        Errors.NOT_LEADER_OR_FOLLOWER,
        "partitions have moved; the leader is node " + leader.nodeId());
    if (request.getVersion() < FIRST_VERSION_WITH_LEADER_HINTS) {
      return;
    }
    partition
        .currentLeader()
        .setLeaderId(leader.nodeId())
        .setLeaderEpoch(metadata.getLeaderEpoch());
    if (response.nodeEndpoints().find(leader.nodeId()) == null) {
      Address address = leader.addresses().kafka();
      response
          .nodeEndpoints()
          .add(
              new NodeEndpoint()
                  .setNodeId(leader.nodeId())
                  .setHost(address.host())
                  .setPort(address.port()));
    }
  }

  /** kafkajs acts only on the first error of a response. No append may be pending. */
  void moveFinalErrorsFirst() {
    Comparator<PartitionProduceResponse> order =
        Comparator.comparing(
            partition ->
                Errors.forCode(partition.errorCode()).exception() instanceof RetriableException);
    response.responses().forEach(topic -> topic.partitionResponses().sort(order));
    response
        .responses()
        .sort(
            Comparator.comparing(
                topic -> topic.partitionResponses().stream().findFirst().orElse(null),
                Comparator.nullsLast(order)));
  }

  CompletableFuture<ProduceResponseData> getResponse() {
    return future;
  }

  void finishSubmission() {
    completeOne();
  }

  private void completeOne() {
    if (pendingCount.decrementAndGet() == 0) {
      future.complete(response);
    }
  }

  /**
   * NOT_ENOUGH_REPLICAS is the one code that every client retries and reads as "not stored", and
   * REQUEST_TIMED_OUT as "perhaps stored". Neither causes an epoch bump, as a gap error would.
   * DUPLICATE_SEQUENCE_NUMBER is never sent, because clients report it as success.
   */
  private static Errors toError(AppendResult.Status status) {
    return switch (status) {
      case COMMITTED, DUPLICATE -> Errors.NONE;
      case RENUMBERED, EXPIRED_KEY, OVERLAP -> UNKNOWN_OUTCOME;
      case REFUSED, SEQUENCE_GAP -> Errors.NOT_ENOUGH_REPLICAS;
      case OUT_OF_ORDER, PAST_SEQUENCE -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
      case CONFLICT -> Errors.INVALID_RECORD;
      case STALE_EPOCH -> Errors.INVALID_PRODUCER_EPOCH;
      case UNKNOWN_TABLE -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
      case UNAVAILABLE -> Errors.REQUEST_TIMED_OUT;
    };
  }
}
