package dev.spillway.simulator.workload;

import dev.spillway.log.Leadership;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.Machine;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.environment.Host;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The connections and metadata of a Kafka client with the recommended settings. It asks a random
 * node for metadata, and a request that times out fails all requests on its connection.
 */
final class KafkaClientModel {
  static final int RETRY_BACKOFF_MILLIS = 100;
  private static final int REQUEST_TIMEOUT_MILLIS = 400;
  private static final int METADATA_AGE_MILLIS = 100;

  private final World world;
  private final Cluster cluster;
  private final Host host = new Host();
  private final Map<Integer, Set<Request>> pendingRequestsByNode = new HashMap<>();
  private final Set<Integer> disconnectedNodeIds = new HashSet<>();
  private Metadata metadata;

  /** The leaders of partitions, as the Kafka endpoint's {@code ClusterMetadata} gives them. */
  record Metadata(Membership membership, ClusterSettings settings, Leadership leadership) {
    static Metadata of(ReplicatedLog log) {
      return new Metadata(
          log.getState().getMembership(), log.getState().getSettings(), log.getLeadership());
    }

    int getTableLeaderId(int partition) {
      return membership.getPartitionLeader(partition).nodeId();
    }

    int getViewLeaderId() {
      return leadership.getStreamLeader(membership).nodeId();
    }
  }

  private static final class Request {
    final Runnable onFailure;

    Request(Runnable onFailure) {
      this.onFailure = onFailure;
    }
  }

  /** Connects to a cluster that has formed. {@code onMetadata} runs after each refresh. */
  KafkaClientModel(World world, Cluster cluster, Runnable onMetadata) {
    this.world = world;
    this.cluster = cluster;
    metadata = Metadata.of(cluster.listNodes().getFirst().getLog());
    scheduleRefresh(onMetadata);
  }

  Metadata getMetadata() {
    return metadata;
  }

  /** Runs {@code handler} on the main loop of a node. An empty answer is a retriable error. */
  <T> void send(
      int nodeId,
      Function<NodeProcess, CompletableFuture<Optional<T>>> handler,
      Consumer<T> onAnswer,
      Runnable onFailure) {
    Machine machine =
        cluster.getMachines().stream()
            .filter(other -> other.getNodeId() == nodeId)
            .findAny()
            .orElseThrow();
    Set<Request> pending =
        pendingRequestsByNode.computeIfAbsent(nodeId, _ -> new LinkedHashSet<>());
    Request request = new Request(onFailure);
    pending.add(request);
    Runnable disconnect =
        () -> {
          if (pending.contains(request)) {
            disconnectedNodeIds.add(nodeId);
            List<Request> failed = List.copyOf(pending);
            pending.clear();
            failed.forEach(other -> other.onFailure.run());
          }
        };
    Consumer<Optional<T>> receive =
        answer -> {
          if (pending.remove(request)) {
            disconnectedNodeIds.remove(nodeId);
            answer.ifPresentOrElse(onAnswer, onFailure);
          }
        };
    world.runAfter(REQUEST_TIMEOUT_MILLIS, REQUEST_TIMEOUT_MILLIS, disconnect);
    transmit(
        host,
        machine.getHost(),
        () -> {
          if (pending.contains(request)) {
            machine
                .findNode()
                .ifPresentOrElse(
                    node ->
                        node.call(
                            _ -> handler.apply(node),
                            answer ->
                                transmit(machine.getHost(), host, () -> receive.accept(answer))),
                    () -> transmit(machine.getHost(), host, disconnect));
          }
        });
  }

  private void transmit(Host sender, Host receiver, Runnable onArrival) {
    world.time().schedule(world.network().sampleDelayNanos(sender, receiver), onArrival);
  }

  private void scheduleRefresh(Runnable onMetadata) {
    world.runAfter(METADATA_AGE_MILLIS, METADATA_AGE_MILLIS, () -> refresh(onMetadata));
  }

  private void refresh(Runnable onMetadata) {
    List<Integer> nodeIds =
        metadata.membership().getLiveMembers().stream().map(Member::nodeId).toList();
    List<Integer> connectedIds =
        nodeIds.stream().filter(id -> !disconnectedNodeIds.contains(id)).toList();
    send(
        world.pick(connectedIds.isEmpty() ? nodeIds : connectedIds),
        node ->
            CompletableFuture.completedFuture(
                Optional.of(node.getLog()).filter(ReplicatedLog::isServing).map(Metadata::of)),
        answer -> {
          if (answer.membership().getEpoch() >= metadata.membership().getEpoch()) {
            metadata = answer;
            onMetadata.run();
          }
          scheduleRefresh(onMetadata);
        },
        () -> scheduleRefresh(onMetadata));
  }
}
