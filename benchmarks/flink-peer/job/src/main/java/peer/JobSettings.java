package peer;

import java.util.Map;
import java.util.Properties;
import org.apache.flink.connector.base.DeliveryGuarantee;

/** The settings that both jobs use. */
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

    private static Properties toProperties(Map<String, String> values) {
        Properties properties = new Properties();
        properties.putAll(values);
        return properties;
    }
}
