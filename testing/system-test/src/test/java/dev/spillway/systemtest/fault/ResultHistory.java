package dev.spillway.systemtest.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;

/** Every result record that any node has served. All nodes must serve the same ones for ever. */
final class ResultHistory {
  private record StoredRecord(long offset, long timestamp, String key, String value) {}

  private final FaultRun run;
  private final Map<TopicPartition, List<StoredRecord>> history = new HashMap<>();

  ResultHistory(FaultRun run) {
    this.run = run;
    for (String topic : List.of("top_products", "window_receipts", "dead_letters")) {
      history.put(new TopicPartition(topic, 0), List.of());
    }
    for (int partition = 0; partition < run.getCluster().getNodeCount(); partition++) {
      history.put(new TopicPartition("product_stats", partition), List.of());
    }
  }

  /** Reads each partition from offset 0 on each running node, and compares it with the history. */
  void assertSameOnEveryNode() {
    for (int nodeId : run.getRunningNodeIds()) {
      history.replaceAll(
          (partition, expected) -> {
            String description = partition + " on node " + nodeId;
            List<StoredRecord> actual =
                run.awaitValue(
                    expected.size() + " records of " + description,
                    () -> readRecords(nodeId, partition),
                    records -> records.size() >= Math.max(1, expected.size()));
            for (int offset = 0; offset < expected.size(); offset++) {
              assertThat(actual.get(offset)).as(description).isEqualTo(expected.get(offset));
            }
            return actual;
          });
    }
  }

  /** Checks that the history has each key of the keyed view in one partition, once per window. */
  void assertKeysKeepPartitionAndOrder() {
    Map<String, TopicPartition> partitionByKey = new HashMap<>();
    Map<String, Long> lastTimestampByKey = new HashMap<>();
    history.forEach(
        (partition, records) -> {
          if (partition.topic().equals("product_stats")) {
            for (StoredRecord record : records) {
              assertThat(partitionByKey.computeIfAbsent(record.key, _ -> partition))
                  .as("partition of %s", record)
                  .isEqualTo(partition);
              assertThat(record.timestamp)
                  .as("window of %s", record)
                  .isGreaterThan(lastTimestampByKey.getOrDefault(record.key, 0L));
              lastTimestampByKey.put(record.key, record.timestamp);
            }
          }
        });
    assertThat(partitionByKey).hasSizeGreaterThan(FaultRun.PRODUCT_COUNT / 2);
  }

  private List<StoredRecord> readRecords(int nodeId, TopicPartition partition) throws IOException {
    List<StoredRecord> records = new ArrayList<>();
    try (FetchConnection connection = new FetchConnection(run.getCluster().getKafkaPort(nodeId))) {
      PartitionData response;
      do {
        connection.sendRequest(partition, records.size());
        response = connection.receiveResponse();
        for (var record : FetchResponse.recordsOrFail(response).records()) {
          assertThat(record.offset()).as("next offset of %s", partition).isEqualTo(records.size());
          records.add(
              new StoredRecord(
                  record.offset(),
                  record.timestamp(),
                  record.hasKey() ? UTF_8.decode(record.key()).toString() : null,
                  UTF_8.decode(record.value()).toString()));
        }
      } while (records.size() < response.highWatermark());
    }
    return records;
  }
}
