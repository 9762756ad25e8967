package dev.spillway.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class CopyProgressTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);

  private final CopyProgress progress = new CopyProgress();

  @Test
  void aLaggingTaskReportsWhenItsAcknowledgedRecordsWereTheLast() {
    progress.addEndOffsets(1000, Map.of(PARTITION, 10L));
    progress.addEndOffsets(2000, Map.of(PARTITION, 20L));
    progress.addPoll(Map.of(PARTITION, 20L), Map.of(PARTITION, 20L));
    assertThat(progress.getCopiedMillis(PARTITION)).isZero();

    progress.acknowledge(PARTITION, 18);
    assertThat(progress.getCopiedMillis(PARTITION)).isEqualTo(1000);
    progress.acknowledge(PARTITION, 19);
    assertThat(progress.getCopiedMillis(PARTITION)).isEqualTo(2000);
  }

  @Test
  void anIdlePartitionThatEndsWithATransactionMarkerStaysCurrent() {
    progress.addPoll(Map.of(), Map.of(PARTITION, 8L));

    progress.addEndOffsets(1000, Map.of(PARTITION, 8L));
    progress.addEndOffsets(2000, Map.of(PARTITION, 8L));

    assertThat(progress.getCopiedMillis(PARTITION)).isEqualTo(2000);
  }
}
