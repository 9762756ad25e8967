package dev.spillway.server.kafka.metadata;

import dev.spillway.log.state.command.Member;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.kafka.wire.ApiHandler;
import dev.spillway.server.kafka.wire.ClientSession;
import dev.spillway.server.kafka.wire.Request;
import dev.spillway.transport.Address;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/** Answers Metadata: the responsive nodes, the topics and their leaders. */
public final class MetadataHandler implements ApiHandler {
  private static final int FIRST_VERSION_WITH_NULL_NAMES = 12;

  /** MirrorMaker 2 writes to such a topic of its source, and copies nothing while it waits. */
  private static final String OFFSET_SYNCS_PREFIX = "mm2-offset-syncs.";

  private final MetadataCache cache;
  private final OutageHold outageHold;

  public MetadataHandler(MetadataCache cache, OutageHold outageHold) {
    this.outageHold = outageHold;
    this.cache = cache;
  }

  @Override
  public CompletableFuture<MetadataResponseData> handle(Request request) {
    ClusterMetadata metadata = cache.getMetadata();
    if (!metadata.isServing() && !outageHold.allowsLastMetadata(request, metadata)) {
      // A disconnect makes the client ask another node. A stale answer could keep it here.
      return CompletableFuture.failedFuture(new IOException("this node has no current metadata"));
    }
    var response =
        new MetadataResponseData()
            .setClusterId(metadata.view().formatClusterId())
            .setControllerId(metadata.view().nodeId());
    for (Member member : metadata.view().membership().getResponsiveMembers()) {
      Address address = member.addresses().kafka();
      response
          .brokers()
          .add(
              new MetadataResponseBroker()
                  .setNodeId(member.nodeId())
                  .setHost(address.host())
                  .setPort(address.port()));
    }
    List<MetadataRequestTopic> requested = request.parseBody(MetadataRequestData::new).topics();
    short version = request.getVersion();
    ClientSession session = request.getSession();
    if (requested == null || (version == 0 && requested.isEmpty())) {
      metadata.topics().values().stream()
          .filter(topic -> session.getUser().canDescribe(topic.name()))
          .forEach(t -> response.topics().add(describeTopic(metadata, session, t)));
    } else {
      Request.checkEntryCount(requested.size());
      requested.stream()
          .distinct()
          .forEach(
              entry -> response.topics().add(describeRequested(metadata, session, entry, version)));
    }
    return CompletableFuture.completedFuture(response);
  }

  private static MetadataResponseTopic describeRequested(
      ClusterMetadata metadata,
      ClientSession session,
      MetadataRequestTopic requested,
      short version) {
    User user = session.getUser();
    boolean byId = requested.name() == null || requested.name().isEmpty();
    for (Topic topic : metadata.topics().values()) {
      if ((byId
              ? metadata.getTopicId(topic.id()).equals(requested.topicId())
              : topic.name().equals(requested.name()))
          && user.canDescribe(topic.name())) {
        return describeTopic(metadata, session, topic);
      }
    }
    Errors error =
        byId && version >= FIRST_VERSION_WITH_NULL_NAMES
            ? Errors.UNKNOWN_TOPIC_ID
            : Errors.UNKNOWN_TOPIC_OR_PARTITION;
    if (!byId && !user.canDescribe(requested.name())) {
      error = Errors.TOPIC_AUTHORIZATION_FAILED;
    } else if (!byId
        && (requested.name().startsWith(OFFSET_SYNCS_PREFIX)
            || metadata.view().catalog().findQuery(requested.name()).isPresent())) {
      // A client would wait for an unknown topic to appear, and these never do.
      error = Errors.INVALID_TOPIC_EXCEPTION;
    }
    return new MetadataResponseTopic()
        .setErrorCode(error.code())
        .setName(Objects.requireNonNullElse(requested.name(), ""))
        .setTopicId(requested.topicId());
  }

  private static MetadataResponseTopic describeTopic(
      ClusterMetadata metadata, ClientSession session, Topic topic) {
    Member soleLeader =
        topic.kind() == Topic.Kind.STREAM || session.isModernClient()
            ? null
            : selectSoleLeader(metadata, session, topic);
    var description =
        new MetadataResponseTopic()
            .setName(topic.name())
            .setTopicId(metadata.getTopicId(topic.id()));
    for (int partition = 0; partition < topic.partitionCount(); partition++) {
      int leaderId =
          (soleLeader == null ? metadata.getLeader(topic, partition) : soleLeader).nodeId();
      List<Integer> replicaIds = metadata.listReplicaIds(topic, partition);
      description
          .partitions()
          .add(
              new MetadataResponsePartition()
                  .setPartitionIndex(partition)
                  .setLeaderId(leaderId)
                  .setLeaderEpoch(metadata.getLeaderEpoch())
                  .setReplicaNodes(replicaIds)
                  .setIsrNodes(replicaIds));
    }
    return description;
  }

  /**
   * kafkajs retries a send only on the nodes that have not answered it, so it omits a partition
   * that has moved to one that has. With one leader, a send is one request. The node that such a
   * client negotiates with names another one, because it asks only connected nodes for metadata.
   * See journal/bugs/w11-kafkajs-send-across-partitions.md.
   */
  private static Member selectSoleLeader(
      ClusterMetadata metadata, ClientSession session, Topic table) {
    List<Member> leaders =
        IntStream.range(0, table.partitionCount())
            .mapToObj(metadata::getTableLeader)
            .distinct()
            .toList();
    List<Member> preferred =
        leaders.stream()
            .filter(leader -> metadata.isLocal(leader) != session.hasNegotiatedVersions())
            .toList();
    List<Member> candidates = preferred.isEmpty() ? leaders : preferred;
    return candidates.get(Math.floorMod(session.hashCode(), candidates.size()));
  }
}
