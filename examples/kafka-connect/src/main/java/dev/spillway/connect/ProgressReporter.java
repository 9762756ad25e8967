package dev.spillway.connect;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Reports a task's {@link CopyProgress} to its tables, whose watermarks wait for it. A report that
 * fails is not repeated, because the next one replaces it.
 */
final class ProgressReporter implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 100;

  /** The interval for a table without a WATERMARK, which could get one. */
  private static final long UNUSED_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final KafkaClusters clusters;
  private final CopyProgress progress;
  private final Map<String, List<TopicPartition>> partitionsByTopic;
  private final Map<String, Long> unusedNanosByTopic = new HashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          task -> {
            Thread thread = new Thread(task, "spillway-progress");
            thread.setDaemon(true);
            return thread;
          });

  ProgressReporter(KafkaClusters clusters, CopyProgress progress, Set<TopicPartition> partitions) {
    this.clusters = clusters;
    this.progress = progress;
    partitionsByTopic = partitions.stream().collect(Collectors.groupingBy(TopicPartition::topic));
  }

  void start() {
    var unused =
        timer.scheduleWithFixedDelay(
            this::reportTopics, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void reportTopics() {
    unusedNanosByTopic
        .values()
        .removeIf(nanos -> System.nanoTime() - nanos > UNUSED_INTERVAL_NANOS);
    partitionsByTopic.forEach(
        (topic, partitions) -> {
          try {
            if (!unusedNanosByTopic.containsKey(topic) && !tryReport(topic, partitions)) {
              unusedNanosByTopic.put(topic, System.nanoTime());
            }
          } catch (KafkaException e) {
            System.getLogger(getClass().getName())
                .log(System.Logger.Level.DEBUG, "cannot report the progress of " + topic, e);
          }
        });
  }

  /** Returns false if the table has no WATERMARK. */
  private boolean tryReport(String topic, List<TopicPartition> partitions) {
    progress.addEndOffsets(System.currentTimeMillis(), clusters.readEndOffsets(partitions));
    return clusters.commitCopiedTimes(
        topic,
        partitions.stream()
            .collect(Collectors.toMap(partition -> partition, progress::createReport)));
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
