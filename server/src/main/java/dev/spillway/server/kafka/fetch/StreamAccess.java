package dev.spillway.server.kafka.fetch;

import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.ClientSecurity.User;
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
 * @param user selects the rows of a system stream
 */
public record StreamAccess(Errors error, int streamId, User user) {
  public static StreamAccess resolve(
      ClusterMetadata metadata, ClientSession session, String topicName, int partition) {
    User user = session.getUser();
    Topic topic = metadata.findTopic(topicName);
    // Tables are write-only. Consumers report this code at once, and retry most others
    // indefinitely.
    if (!user.hasRight(Right.forStream(topicName), topicName)
        || (topic != null && topic.kind() != Topic.Kind.STREAM)) {
      return new StreamAccess(Errors.TOPIC_AUTHORIZATION_FAILED, 0, user);
    }
    if (topic == null || !topic.hasPartition(partition)) {
      return new StreamAccess(
          metadata.isServing() ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.NOT_LEADER_OR_FOLLOWER,
          0,
          user);
    }
    return new StreamAccess(Errors.NONE, topic.id(), user);
  }

  /** Returns whether the user may read the rows of a view, or the dead letters of a table. */
  boolean canRead(String sourceName) {
    return user.canReadRows(streamId, sourceName);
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
