package dev.spillway.connect;

import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.mirror.MirrorSourceConnector;

/** Kafka's MirrorSourceConnector, with tasks that notice when a source topic reuses its offsets. */
public final class TopicSourceConnector extends MirrorSourceConnector {
  @Override
  public Class<? extends Task> taskClass() {
    return TopicSourceTask.class;
  }
}
