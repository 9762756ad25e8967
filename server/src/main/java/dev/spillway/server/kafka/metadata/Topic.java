package dev.spillway.server.kafka.metadata;

import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.ResultStreams;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * A table, view or system stream as Kafka clients see it.
 *
 * @param id the table id or stream id
 */
public record Topic(String name, int id, Kind kind, int partitionCount) {
  /** What clients may do with a topic. */
  public enum Kind {
    /** Idempotent producers may write. */
    TABLE,
    /** Any producer may write. */
    AT_LEAST_ONCE_TABLE,
    /** Consumers may read. */
    STREAM
  }

  public boolean hasPartition(int partition) {
    return partition >= 0 && partition < partitionCount;
  }

  static Map<String, Topic> indexByName(ClusterView cluster) {
    Map<String, Topic> topics = new LinkedHashMap<>();
    for (TableDefinition table : cluster.catalog().tables()) {
      Kind kind = table.atLeastOnce() ? Kind.AT_LEAST_ONCE_TABLE : Kind.TABLE;
      new Topic(table.name(), table.id(), kind, cluster.settings().partitionCount()).addTo(topics);
    }
    for (ViewDefinition view : cluster.catalog().views()) {
      int partitionCount = Objects.requireNonNull(cluster.partitionCounts().get(view.id()));
      new Topic(view.name(), view.id(), Kind.STREAM, partitionCount).addTo(topics);
    }
    new Topic(ResultStreams.DEAD_LETTERS_NAME, ResultStreams.DEAD_LETTERS, Kind.STREAM, 1)
        .addTo(topics);
    new Topic(ResultStreams.WINDOW_RECEIPTS_NAME, ResultStreams.WINDOW_RECEIPTS, Kind.STREAM, 1)
        .addTo(topics);
    return topics;
  }

  private void addTo(Map<String, Topic> topics) {
    topics.put(name, this);
  }
}
