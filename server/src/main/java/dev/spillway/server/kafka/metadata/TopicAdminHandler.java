package dev.spillway.server.kafka.metadata;

import dev.spillway.log.ProducerBatch;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.kafka.wire.Request;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;

/** The topic requests that admin tools and frameworks send. Topics are managed with SQL. */
public final class TopicAdminHandler {
  private final MetadataCache cache;

  public TopicAdminHandler(MetadataCache cache) {
    this.cache = cache;
  }

  /** Frameworks create their topics at start-up, and accept TOPIC_ALREADY_EXISTS. */
  public CreateTopicsResponseData createTopics(Request request) {
    ClusterMetadata metadata = cache.getMetadata();
    var response = new CreateTopicsResponseData();
    var topics = request.parseBody(CreateTopicsRequestData::new).topics();
    Request.checkEntryCount(topics.size());
    for (var topic : topics) {
      var result = new CreatableTopicResult().setName(topic.name());
      if (!request.getSession().getUser().canDescribe(topic.name())) {
        result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
      } else if (metadata.findTopic(topic.name()) == null) {
        result
            .setErrorCode(Errors.POLICY_VIOLATION.code())
            .setErrorMessage("Spillway topics are created with CREATE TABLE or CREATE VIEW");
      } else {
        result
            .setErrorCode(Errors.TOPIC_ALREADY_EXISTS.code())
            .setErrorMessage(Errors.TOPIC_ALREADY_EXISTS.message());
      }
      response.topics().add(result);
    }
    return response;
  }

  public DescribeConfigsResponseData describeConfigs(Request request) {
    ClusterMetadata metadata = cache.getMetadata();
    var resources = request.parseBody(DescribeConfigsRequestData::new).resources();
    Request.checkEntryCount(resources.size());
    return new DescribeConfigsResponseData()
        .setResults(
            resources.stream()
                .map(
                    resource ->
                        describeResource(metadata, request.getSession().getUser(), resource))
                .toList());
  }

  private static DescribeConfigsResult describeResource(
      ClusterMetadata metadata, User user, DescribeConfigsResource resource) {
    var result =
        new DescribeConfigsResult()
            .setResourceType(resource.resourceType())
            .setResourceName(resource.resourceName());
    if (resource.resourceType() != ConfigResource.Type.TOPIC.id()) {
      return result;
    }
    if (!user.canDescribe(resource.resourceName())) {
      return result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    }
    Topic topic = metadata.findTopic(resource.resourceName());
    if (topic == null) {
      return result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    }
    var requestedKeys = resource.configurationKeys();
    for (var entry : new TreeMap<>(getConfiguration(metadata, topic)).entrySet()) {
      if (requestedKeys == null
          || requestedKeys.isEmpty()
          || requestedKeys.contains(entry.getKey())) {
        result
            .configs()
            .add(
                new DescribeConfigsResourceResult()
                    .setName(entry.getKey())
                    .setValue(entry.getValue())
                    .setReadOnly(true)
                    .setConfigSource(ConfigSource.DEFAULT_CONFIG.id()));
      }
    }
    return result;
  }

  private static Map<String, String> getConfiguration(ClusterMetadata metadata, Topic topic) {
    if (topic.kind() == Topic.Kind.STREAM) {
      return Map.of(
          TopicConfig.CLEANUP_POLICY_CONFIG,
          TopicConfig.CLEANUP_POLICY_DELETE,
          TopicConfig.RETENTION_MS_CONFIG,
          Long.toString(metadata.view().settings().retentionMillis()));
    }
    return Map.of(
        TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG,
        "LogAppendTime",
        TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
        Integer.toString(ProducerBatch.MAX_BYTES));
  }
}
