package dev.spillway.server.node;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.state.SequencerState;
import dev.spillway.server.api.ClusterStatus.RejectedProducer;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells operators about producers that this node turns away, which clients often hide. Those that
 * lack idempotence are shared through the key-value store, so that every node's status lists them.
 * Thread-safe.
 */
final class ProducerRejections {
  static final long SHARE_INTERVAL_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(ProducerRejections.class);
  private static final String KEY_PREFIX = "rejected-producers/v1/";
  private static final int MAX_CLIENT_COUNT = 64;
  private static final int MAX_CLIENT_ID_LENGTH = 100;
  private static final Duration RETENTION = Duration.ofHours(1);
  private static final Duration LOG_INTERVAL = Duration.ofMinutes(1);

  private record Key(int tableId, String clientId) {}

  /** The least recently rejected is first. */
  private final LinkedHashMap<Key, RejectedProducer> producers =
      new LinkedHashMap<>(16, 0.75f, true);

  private final Map<Integer, Long> lastLogMillisByTable = new HashMap<>();
  private boolean isChanged;

  synchronized void countNonIdempotentBatch(int tableId, String clientId) {
    Key key =
        new Key(tableId, clientId.substring(0, Math.min(clientId.length(), MAX_CLIENT_ID_LENGTH)));
    producers.merge(
        key,
        new RejectedProducer(tableId, key.clientId, 1, System.currentTimeMillis()),
        ProducerRejections::combine);
    if (producers.size() > MAX_CLIENT_COUNT) {
      producers.pollFirstEntry();
    }
    isChanged = true;
  }

  synchronized void logProducerLimit(Catalog catalog, int tableId, String cause) {
    long nowMillis = System.currentTimeMillis();
    if (nowMillis - lastLogMillisByTable.getOrDefault(tableId, 0L) >= LOG_INTERVAL.toMillis()) {
      lastLogMillisByTable.put(tableId, nowMillis);
      catalog.tables().stream()
          .filter(table -> table.id() == tableId)
          .map(TableDefinition::name)
          .forEach(name -> LOG.warn("Refusing new producers of table {}: {}", name, cause));
    }
  }

  /** Returns the entry to write to the key-value store, if it has changed since the last call. */
  synchronized Optional<Map<String, String>> pollChange(int nodeId) {
    if (!isChanged) {
      return Optional.empty();
    }
    isChanged = false;
    WireWriter writer = new WireWriter().writeList(producers.values(), ProducerRejections::write);
    return Optional.of(
        Map.of(KEY_PREFIX + nodeId, Base64.getEncoder().encodeToString(writer.toArray())));
  }

  /** Returns the recent rejections of all nodes, the latest first. */
  static List<RejectedProducer> readAll(SequencerState state, long nowMillis) {
    return state.getValues().getByPrefix(KEY_PREFIX).values().stream()
        .map(value -> new WireReader(Base64.getDecoder().decode(value)))
        .flatMap(reader -> reader.readList(ProducerRejections::read).stream())
        .filter(producer -> nowMillis - producer.lastMillis() < RETENTION.toMillis())
        .collect(
            Collectors.toMap(
                producer -> new Key(producer.tableId(), producer.clientId()),
                producer -> producer,
                ProducerRejections::combine))
        .values()
        .stream()
        .sorted(Comparator.comparingLong(RejectedProducer::lastMillis).reversed())
        .toList();
  }

  private static RejectedProducer combine(RejectedProducer first, RejectedProducer second) {
    return new RejectedProducer(
        first.tableId(),
        first.clientId(),
        first.batchCount() + second.batchCount(),
        Math.max(first.lastMillis(), second.lastMillis()));
  }

  private static void write(RejectedProducer producer, WireWriter writer) {
    writer.writeVarInt(producer.tableId()).writeString(producer.clientId());
    writer.writeVarLong(producer.batchCount()).writeVarLong(producer.lastMillis());
  }

  private static RejectedProducer read(WireReader reader) {
    return new RejectedProducer(
        reader.readVarInt(), reader.readString(), reader.readVarLong(), reader.readVarLong());
  }
}
