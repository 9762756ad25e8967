package dev.spillway.systemtest.kafka;

import dev.spillway.systemtest.FrameSocket;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Stands between Kafka clients and the nodes of a local cluster, with one port per node, and
 * applies a fault of the test's choice to each Produce request. It rewrites the advertised ports,
 * so clients never bypass it.
 */
final class FaultProxy implements AutoCloseable {
  /** What happens to one Produce request. */
  enum Fault {
    NONE(true),
    /** Disconnects before the node sees the request. */
    LOSE_REQUEST(false),
    /** Answers NOT_ENOUGH_REPLICAS, so the batches behind it reach the node with a gap. */
    REFUSE(false),
    /** Answers with an error on which clients give up the batch and bump their epoch. */
    REJECT(false),
    /** Disconnects once the node has answered. */
    LOSE_RESPONSE(true),
    /** Replaces the node's answer with REQUEST_TIMED_OUT. */
    TIME_OUT(true),
    /** Holds back the answer, and all later ones on this connection. */
    WITHHOLD_RESPONSE(true),
    /** Answers the oldest withheld request as {@link #REJECT} does, and loses the other answers. */
    REJECT_WITHHELD(true);

    private final boolean reachesNode;

    Fault(boolean reachesNode) {
      this.reachesNode = reachesNode;
    }
  }

  /** The first batch of a Produce request. */
  record Attempt(int nodeId, int partition, RecordBatch batch) {}

  /** Chooses faults. Calls do not overlap. */
  interface FaultPlan {
    Fault selectFault(Attempt attempt);

    /** Runs after the node has answered and before the fault is applied. */
    default void onNodeResponse(Attempt attempt) throws Exception {}
  }

  /** The attempts that a node has acknowledged, whether or not the client learned of it. */
  final List<Attempt> acknowledgedAttempts = new CopyOnWriteArrayList<>();

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final LocalCluster cluster;
  private final FaultPlan plan;

  FaultProxy(LocalCluster cluster, FaultPlan plan) throws IOException {
    this.cluster = cluster;
    this.plan = plan;
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      listeners.add(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
    }
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      int targetId = nodeId;
      threads.execute(() -> acceptClients(targetId));
    }
  }

  String getBootstrapServers() {
    return listeners.stream()
        .map(listener -> "127.0.0.1:" + listener.getLocalPort())
        .collect(Collectors.joining(","));
  }

  /** Returns how many acknowledgements were for a batch that had been acknowledged before. */
  long countRepeatedAttempts() {
    return acknowledgedAttempts.size()
        - acknowledgedAttempts.stream()
            .map(attempt -> List.of(attempt.partition(), attempt.batch().baseSequence()))
            .distinct()
            .count();
  }

  /** An interrupt closes the socket on which a virtual thread is blocked. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void acceptClients(int nodeId) {
    try (ServerSocket listener = listeners.get(nodeId)) {
      while (true) {
        Socket client = listener.accept();
        threads.execute(() -> relayRequests(client, nodeId));
      }
    } catch (IOException expected) {
      // The proxy was closed.
    }
  }

  private void relayRequests(Socket socket, int nodeId) {
    try (var client = new FrameSocket(socket);
        var node = FrameSocket.connect(cluster.getKafkaPort(nodeId))) {
      var relay = new Relay(nodeId, client, node);
      while (relay.relayRequest(client.readFrame())) {}
    } catch (IOException expected) {
      // One side disconnected, and now both have.
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private ApiMessage rewritePorts(ApiMessage response) {
    if (response instanceof MetadataResponseData metadata) {
      metadata.brokers().forEach(broker -> broker.setPort(getPort(broker.nodeId())));
    } else if (response instanceof ProduceResponseData produce) {
      produce.nodeEndpoints().forEach(endpoint -> endpoint.setPort(getPort(endpoint.nodeId())));
    } else if (response instanceof FindCoordinatorResponseData found && found.nodeId() >= 0) {
      found.setPort(getPort(found.nodeId()));
    }
    return response;
  }

  private int getPort(int nodeId) {
    return listeners.get(nodeId).getLocalPort();
  }

  /** One client connection, relayed one request at a time. */
  private final class Relay {
    private record Produce(RequestHeader header, ProduceRequest request) {}

    private final List<Produce> withheld = new ArrayList<>();
    private final int nodeId;
    private final FrameSocket client;
    private final FrameSocket node;

    Relay(int nodeId, FrameSocket client, FrameSocket node) {
      this.nodeId = nodeId;
      this.client = client;
      this.node = node;
    }

    /** Returns whether the connection stays open. */
    boolean relayRequest(ByteBuffer frame) throws Exception {
      ByteBuffer body = frame.duplicate();
      RequestHeader header = RequestHeader.parse(body);
      if (header.apiKey() != ApiKeys.PRODUCE) {
        return respond(header, node.exchange(frame));
      }
      var produce =
          new Produce(
              header, ProduceRequest.parse(new ByteBufferAccessor(body), header.apiVersion()));
      var first = produce.request().data().topicData().iterator().next().partitionData().getFirst();
      var attempt =
          new Attempt(nodeId, first.index(), ((MemoryRecords) first.records()).firstBatch());
      Fault fault;
      synchronized (plan) {
        fault = plan.selectFault(attempt);
      }
      ApiMessage response = fault.reachesNode ? forwardAttempt(frame, attempt) : null;
      return switch (fault) {
        case NONE -> respond(header, response);
        case LOSE_REQUEST, LOSE_RESPONSE -> false;
        case REFUSE -> respondWithError(produce, Errors.NOT_ENOUGH_REPLICAS);
        case REJECT -> respondWithError(produce, Errors.POLICY_VIOLATION);
        case TIME_OUT -> respondWithError(produce, Errors.REQUEST_TIMED_OUT);
        case WITHHOLD_RESPONSE -> withheld.add(produce);
        case REJECT_WITHHELD -> {
          Produce oldest = withheld.getFirst();
          withheld.clear();
          respondWithError(oldest, Errors.POLICY_VIOLATION);
          yield false;
        }
      };
    }

    private ApiMessage forwardAttempt(ByteBuffer frame, Attempt attempt) throws Exception {
      var response = (ProduceResponseData) node.exchange(frame);
      if (response.responses().iterator().next().partitionResponses().getFirst().errorCode() == 0) {
        acknowledgedAttempts.add(attempt);
      }
      synchronized (plan) {
        plan.onNodeResponse(attempt);
      }
      return response;
    }

    private boolean respondWithError(Produce produce, Errors error) throws IOException {
      return respond(
          produce.header(), produce.request().getErrorResponse(0, error.exception()).data());
    }

    private boolean respond(RequestHeader header, ApiMessage response) throws IOException {
      if (withheld.isEmpty()) {
        client.writeResponse(header, rewritePorts(response));
      }
      return true;
    }
  }
}
