package dev.spillway.server.kafka.fetch;

import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import dev.spillway.server.kafka.metadata.Topic;
import dev.spillway.server.kafka.wire.ClientSession;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Whether a client may read a partition, and from which stream.
 *
 * @param streamId defined only if {@code error} is NONE
 */
public record StreamAccess(Errors error, int streamId) {
  public static StreamAccess resolve(
      ClusterMetadata metadata, ClientSession session, String topicName, int partition) {
    Topic topic = metadata.findTopic(topicName);
    // Tables are write-only. Consumers report this code at once, and retry most others
    // indefinitely.
    if (!session.hasRight(Right.READ) || (topic != null && topic.kind() != Topic.Kind.STREAM)) {
      return new StreamAccess(Errors.TOPIC_AUTHORIZATION_FAILED, 0);
    }
    if (topic == null || !topic.hasPartition(partition)) {
      return new StreamAccess(
          metadata.isServing() ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.NOT_LEADER_OR_FOLLOWER,
          0);
    }
    return new StreamAccess(Errors.NONE, topic.id());
  }

  public boolean isGranted() {
    return error == Errors.NONE;
  }

  /** Maps a failed read to a code on which the client refreshes its metadata and retries. */
  static Errors toError(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof NoSuchElementException
        ? Errors.UNKNOWN_TOPIC_OR_PARTITION
        : Errors.NOT_LEADER_OR_FOLLOWER;
  }
}
