package dev.spillway.testkit.generator;

import dev.spillway.testkit.context.Target;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent producer of finished batches for one partition, on the Kafka client's network
 * layer. After a retriable error it sends all unacknowledged batches again, in order.
 */
final class PartitionWriter implements AutoCloseable {
  private static final int MAX_IN_FLIGHT = 5;
  private static final long POLL_MILLIS = 20;

  private final Target target;
  private final Metadata metadata;
  private final NetworkClient client;
  private final TopicPartition partition;
  private final long backoffMillis;
  private final NavigableMap<Long, Delivery> retriesBySequence = new TreeMap<>();
  private final AtomicLong retryCount = new AtomicLong();
  private InitProducerIdResponseData identity = new InitProducerIdResponseData().setProducerId(-1);
  private @Nullable Thread thread;
  private int inFlightCount;
  private @Nullable Node inFlightNode;
  private boolean isDraining;
  private long resumeMillis;
  private volatile boolean isClosed;

  /** A batch and the handlers of its outcome. {@code onAck} gets its arrival time. */
  record Delivery(
      long sequence, BatchPool.Batch batch, LongConsumer onAck, Consumer<String> onFailure) {}

  /** Is asked for a batch only when it can be sent at once, on the writer's thread. */
  interface BatchSource {
    boolean hasBatch();

    Delivery takeBatch(int nodeId);
  }

  /** Blocks until the table's metadata and a producer id have arrived. */
  PartitionWriter(Target target, int producerIndex) {
    this.target = target;
    Map<String, Object> serializers =
        Map.of(
            "key.serializer",
            ByteArraySerializer.class,
            "value.serializer",
            ByteArraySerializer.class);
    var config = new ProducerConfig(target.createKafkaConfig("producer", serializers));
    backoffMillis = config.getLong("retry.backoff.ms");
    var logContext = new LogContext();
    metadata =
        new Metadata(
            backoffMillis,
            config.getLong("retry.backoff.max.ms"),
            config.getLong("metadata.max.age.ms"),
            logContext,
            new ClusterResourceListeners());
    List<String> servers = config.getList("bootstrap.servers");
    metadata.bootstrap(
        ClientUtils.parseAndValidateAddresses(servers, config.getString("client.dns.lookup")));
    client =
        ClientUtils.createNetworkClient(
            config,
            servers,
            new Metrics(),
            "producer",
            logContext,
            new ApiVersions(),
            Time.SYSTEM,
            MAX_IN_FLIGHT,
            metadata,
            null,
            null);
    while (metadata.fetch().partitionCountForTopic(target.getTableName()) == null) {
      metadata.requestUpdate(false);
      pollDuringSetUp();
    }
    partition =
        new TopicPartition(
            target.getTableName(),
            producerIndex % metadata.fetch().partitionCountForTopic(target.getTableName()));
    while (identity.producerId() < 0) {
      findReadyLeader().ifPresent(this::requestIdentity);
      pollDuringSetUp();
    }
  }

  void start(BatchSource source) {
    thread =
        Thread.ofPlatform().daemon().name("partition-writer").start(() -> writeBatches(source));
  }

  /** Tells the writer that its source has a batch. Thread-safe. */
  void wakeUp() {
    client.wakeup();
  }

  long getRetryCount() {
    return retryCount.get();
  }

  @Override
  public void close() {
    isClosed = true;
    if (thread == null) {
      client.close();
    }
  }

  private void pollDuringSetUp() {
    client.poll(POLL_MILLIS, Time.SYSTEM.milliseconds());
    metadata.maybeThrowAnyException();
    if (Thread.currentThread().isInterrupted()) {
      client.close();
      throw new KafkaException("interrupted while connecting to " + target);
    }
  }

  private void requestIdentity(Node node) {
    if (!client.hasInFlightRequests()) {
      var request = new InitProducerIdRequestData().setTransactionalId(null);
      sendRequest(
          node,
          new InitProducerIdRequest.Builder(request.setTransactionTimeoutMs(Integer.MAX_VALUE)),
          response -> {
            if (response.responseBody() instanceof InitProducerIdResponse body) {
              identity = body.data();
            }
          });
    }
  }

  private void writeBatches(BatchSource source) {
    try (client) {
      while (!isClosed) {
        isDraining &= inFlightCount > 0;
        while (!retriesBySequence.isEmpty() || source.hasBatch()) {
          Optional<Node> leader = findReadyLeader();
          if (leader.isEmpty()) {
            break;
          }
          sendBatch(
              leader.get(),
              retriesBySequence.isEmpty()
                  ? source.takeBatch(leader.get().id())
                  : retriesBySequence.pollFirstEntry().getValue());
        }
        client.poll(POLL_MILLIS, Time.SYSTEM.milliseconds());
      }
    }
  }

  /** A new leader gets nothing while the old one has requests, which keeps the batches in order. */
  private Optional<Node> findReadyLeader() {
    long nowMillis = Time.SYSTEM.milliseconds();
    Optional<Node> leader = metadata.currentLeader(partition).leader;
    if (leader.isEmpty() || client.connectionFailed(leader.get())) {
      metadata.requestUpdate(false);
    }
    return leader
        .filter(node -> !isDraining && nowMillis >= resumeMillis)
        .filter(node -> inFlightCount == 0 || node.equals(inFlightNode))
        .filter(node -> client.ready(node, nowMillis));
  }

  private void sendBatch(Node node, Delivery delivery) {
    int sequence = (int) (delivery.sequence() & Integer.MAX_VALUE);
    var records =
        new ProduceRequestData.PartitionProduceData()
            .setIndex(partition.partition())
            .setRecords(
                delivery
                    .batch()
                    .createRecords(identity.producerId(), identity.producerEpoch(), sequence));
    var request =
        new ProduceRequestData().setAcks((short) -1).setTimeoutMs(target.requestTimeoutMillis());
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(partition.topic())
                .setTopicId(metadata.topicIds().get(partition.topic()))
                .setPartitionData(List.of(records)));
    inFlightCount++;
    inFlightNode = node;
    sendRequest(
        node, ProduceRequest.builder(request), response -> handleResponse(delivery, response));
  }

  private void sendRequest(
      Node node, AbstractRequest.Builder<?> request, RequestCompletionHandler handler) {
    long nowMillis = Time.SYSTEM.milliseconds();
    client.send(
        client.newClientRequest(
            node.idString(), request, nowMillis, true, target.requestTimeoutMillis(), handler),
        nowMillis);
  }

  private void handleResponse(Delivery delivery, ClientResponse response) {
    inFlightCount--;
    PartitionProduceResponse outcome =
        response.responseBody() instanceof ProduceResponse body
            ? body.data().responses().iterator().next().partitionResponses().getFirst()
            : new PartitionProduceResponse().setErrorCode(Errors.NETWORK_EXCEPTION.code());
    Errors error = Errors.forCode(outcome.errorCode());
    if (error == Errors.NONE && outcome.logAppendTimeMs() > 0) {
      delivery.onAck().accept(outcome.logAppendTimeMs());
    } else if (error.exception() instanceof RetriableException
        || (isDraining && error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER)) {
      retriesBySequence.put(delivery.sequence(), delivery);
      retryCount.addAndGet(delivery.batch().events().count());
      isDraining = true;
      resumeMillis = Time.SYSTEM.milliseconds() + backoffMillis;
      metadata.requestUpdate(false);
      if (error == Errors.NOT_LEADER_OR_FOLLOWER) {
        // A node holds a Java client's later batches until this one is resent, so abort them.
        client.disconnect(response.destination());
      }
    } else {
      delivery.onFailure().accept(error + " without an arrival time: " + outcome.errorMessage());
    }
  }
}
