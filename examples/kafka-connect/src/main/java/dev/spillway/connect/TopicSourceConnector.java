package dev.spillway.connect;

import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.mirror.MirrorSourceConnector;

/**
 * Kafka's MirrorSourceConnector, with tasks that start at the positions that the table has
 * committed.
 */
public final class TopicSourceConnector extends MirrorSourceConnector {
  @Override
  public Class<? extends Task> taskClass() {
    return TopicSourceTask.class;
  }
}
