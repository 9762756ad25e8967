package dev.spillway.connect;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.mirror.MirrorSourceConnector;

/**
 * Kafka's MirrorSourceConnector, with tasks that start at the positions that the table has
 * committed.
 */
public final class TopicSourceConnector extends MirrorSourceConnector {
  @Override
  public void start(Map<String, String> settings) {
    Map<String, String> withDefaults = new HashMap<>(settings);
    // Kafka's default is 10 minutes, but a watermark waits only 5 for an added partition.
    withDefaults.putIfAbsent("refresh.topics.interval.seconds", "30");
    super.start(withDefaults);
  }

  @Override
  public Class<? extends Task> taskClass() {
    return TopicSourceTask.class;
  }
}
