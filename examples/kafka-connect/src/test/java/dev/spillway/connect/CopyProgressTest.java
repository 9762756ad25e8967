package dev.spillway.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.connect.CopyProgress.Position;
import dev.spillway.connect.CopyProgress.Report;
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
    assertThat(progress.createReport(PARTITION).copiedMillis()).isZero();

    progress.acknowledge(PARTITION, new Position(0, 0, 19));
    assertThat(progress.createReport(PARTITION).copiedMillis()).isEqualTo(1000);
    progress.acknowledge(PARTITION, new Position(0, 0, 20));
    assertThat(progress.createReport(PARTITION).copiedMillis()).isEqualTo(2000);
  }

  @Test
  void anIdlePartitionThatEndsWithATransactionMarkerStaysCurrent() {
    progress.addPoll(Map.of(), Map.of(PARTITION, 8L));

    progress.addEndOffsets(1000, Map.of(PARTITION, 8L));
    progress.addEndOffsets(2000, Map.of(PARTITION, 8L));

    assertThat(progress.createReport(PARTITION).copiedMillis()).isEqualTo(2000);
  }

  @Test
  void aFilteredRecordDoesNotStandForEarlierOnesInFlight() {
    progress.startPartition(PARTITION, new Position(7, 1, 3));
    progress.addEndOffsets(1000, Map.of(PARTITION, 5L));
    progress.addPoll(Map.of(PARTITION, 2L), Map.of(PARTITION, 5L));

    progress.skipRecord(PARTITION);
    assertThat(progress.createReport(PARTITION)).isEqualTo(new Report(0, new Position(7, 1, 3)));

    progress.acknowledge(PARTITION, new Position(7, 1, 4));
    assertThat(progress.createReport(PARTITION)).isEqualTo(new Report(1000, new Position(7, 1, 4)));
  }
}
