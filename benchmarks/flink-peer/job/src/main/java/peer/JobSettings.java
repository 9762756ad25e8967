package peer;

import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.apache.flink.connector.base.DeliveryGuarantee;

/** The settings that all jobs use. */
record JobSettings(String bootstrapServers, DeliveryGuarantee guarantee, String workload) {
    static final int SUSPICIOUS_SCORE = 700;

    boolean hasFraudView() {
        return workload.equals("fraud");
    }

    Properties getConsumerProperties() {
        return toProperties(Map.of(
                "bootstrap.servers", bootstrapServers,
                "group.id", "flink-peer",
                "commit.offsets.on.checkpoint", "false",
                "max.poll.records", "2000",
                "receive.buffer.bytes", "-1"));
    }

    Properties getProducerProperties() {
        return toProperties(Map.of(
                "bootstrap.servers", bootstrapServers,
                "linger.ms", "2",
                "batch.size", "131072",
                "compression.type", "lz4",
                "retry.backoff.ms", "5",
                "transaction.timeout.ms", "600000"));
    }

    /** Returns the options of a Kafka sink table. */
    Map<String, String> getSinkOptions(String topic) {
        // The fixed partitioner maps each subtask to one partition, which preserves the window order per key.
        Map<String, String> options = new HashMap<>(Map.of(
                "topic", topic,
                "format", "json",
                "json.timestamp-format.standard", "ISO-8601",
                "sink.partitioner", "fixed",
                "sink.delivery-guarantee", guarantee.toString(),
                "sink.transactional-id-prefix", topic,
                "sink.transaction-naming-strategy", "POOLING"));
        getProducerProperties().forEach((name, value) -> options.put("properties." + name, value.toString()));
        return options;
    }

    private static Properties toProperties(Map<String, String> values) {
        Properties properties = new Properties();
        properties.putAll(values);
        return properties;
    }
}
