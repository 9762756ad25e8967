package dev.spillway.connect;

import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.ConnectRecord;
import org.apache.kafka.connect.transforms.Transformation;

/**
 * Lets the producer choose each record's partition. MirrorSourceConnector keeps the source's
 * partition number, and stalls on one that the table lacks.
 */
public final class ClearPartition<R extends ConnectRecord<R>> implements Transformation<R> {
  @Override
  public R apply(R record) {
    return record.newRecord(
        record.topic(),
        null,
        record.keySchema(),
        record.key(),
        record.valueSchema(),
        record.value(),
        record.timestamp());
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef();
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
