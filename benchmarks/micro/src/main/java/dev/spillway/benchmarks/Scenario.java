package dev.spillway.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.testkit.workload.EventEncoder;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.EventSettings;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A query and its input. Each differs in one respect from {@link #COUNTS}. */
public enum Scenario {
  /** curio.sql on the load generator's burst traffic, in zstd batches of 200 events. */
  COUNTS,
  BATCHES_OF_10,
  UNCOMPRESSED,
  LZ4,
  SNAPPY,
  GZIP,
  /** A million equally frequent products. */
  UNIFORM_KEYS,
  /** One view, grouped by session: nearly a group per event. */
  STRING_KEY,
  /** As {@link #STRING_KEY}, with a HAVING that few groups pass. */
  SELECTIVE_HAVING,
  /** One view, grouped by product, country and event type. */
  COMPOSITE_KEY,
  /** One view with a regular expression over a few hundred distinct user agents. */
  REGEX_REPEATED,
  /** One view with a regular expression over addresses, which rarely repeat. */
  REGEX_DISTINCT,
  /** One view, grouped by a regular expression's replacement in the address. */
  REGEX_REPLACE,
  /** One view that extracts a group from about 140 characters that never repeat. */
  REGEX_LONG,
  /** One view with decimal arithmetic, CASE, string functions, a DOUBLE sum, MIN and MAX. */
  EXPRESSIONS,
  /** The event is a ROW two levels down, beside an array of objects that no view reads. */
  NESTED,
  TWENTY_VIEWS,
  EVENTS_OF_2_KB,
  /** A new member order in every event. */
  SHUFFLED,
  /** A new member order in every batch, as if each producer had its own. */
  REORDERED,
  /** One indented member per line. */
  INDENTED,
  /** Every user agent has escapes and non-ASCII text. */
  ESCAPES,
  /** Every event is truncated, and so a dead letter. */
  INVALID;

  private static final long EPOCH_MILLIS = 1_800_000_000_000L;
  private static final String NESTED_ALIASES =
      "event_type AS envelope.body.event_type, product_id AS envelope.body.product_id,"
          + " seller_id AS envelope.body.seller_id, amount AS envelope.body.amount,";
  private static final int BATCH_SIZE = 200;
  private static final int FIRST_BURST_EVENT = 4_000_000;

  TablePlan createPlan() {
    Catalog catalog =
        new SqlPlanner(Scenario.class.getClassLoader()).apply(Catalog.EMPTY, createScript());
    return new TablePlan(catalog.tables().getFirst(), catalog.views());
  }

  private String createScript() {
    String curio = readCurioScript();
    String table = curio.substring(0, curio.indexOf("CREATE VIEW"));
    return switch (this) {
      case STRING_KEY -> table + createView(0, "session_id", "COUNT(*) AS n", "TRUE");
      case SELECTIVE_HAVING ->
          table
              + createView(0, "session_id", "COUNT(*) AS n", "TRUE")
                  .replace(";", " HAVING COUNT(*) > 2;");
      case REGEX_REPLACE ->
          table + createExpressionView("REGEXP_REPLACE(ip, '[.][0-9]+[.][0-9]+$', '')");
      case REGEX_LONG ->
          table
              + createExpressionView(
                  "REGEXP_EXTRACT(session_id || user_agent, '(Chrome|Firefox)/([0-9]+)', 2)");
      case COMPOSITE_KEY ->
          table + createView(0, "product_id, country, event_type", "COUNT(*) AS n", "TRUE");
      case REGEX_REPEATED ->
          table
              + createView(
                  0,
                  "product_id",
                  "COUNT(*) AS n",
                  "REGEXP(user_agent, '(Chrome|Firefox)/1[0-9]+')");
      case REGEX_DISTINCT ->
          table
              + createView(
                  0, "product_id", "COUNT(*) AS n", "REGEXP(ip, '[.]1[0-9]{2}[.][0-9]+$')");
      case EXPRESSIONS ->
          table
              + createView(
                  0,
                  "product_id",
                  "SUM(amount * quantity) AS a, SUM(CAST(dwell_ms AS DOUBLE) / 1000) AS b,"
                      + " MAX(UPPER(country)) AS c, MIN(CASE WHEN dwell_ms > 99 THEN viewer_id END) AS d",
                  "user_agent LIKE '%Mozilla%' OR country IN ('US', 'DE', 'JP')");
      case NESTED ->
          curio
              .replace("events (", "events (envelope ROW(body ROW(")
              .replace("dwell_ms INT,", "dwell_ms INT)), " + NESTED_ALIASES);
      case TWENTY_VIEWS ->
          table
              + IntStream.range(0, 20)
                  .mapToObj(
                      index ->
                          createView(
                              index,
                              List.of("product_id", "seller_id", "show_id", "country")
                                  .get(index % 4),
                              "COUNT(*) AS n, SUM(amount) AS total",
                              "dwell_ms >= " + index * 1000))
                  .collect(Collectors.joining());
      default -> curio;
    };
  }

  private static String createView(int number, String keys, String aggregates, String filter) {
    return """
        CREATE VIEW view_%d AS SELECT window_start, window_end, %s, %s
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
        WHERE %s GROUP BY window_start, window_end, %s;
        """
        .formatted(number, keys, aggregates, filter, keys);
  }

  private static String createExpressionView(String key) {
    return createView(0, key, "COUNT(*) AS n", "TRUE").replace(", COUNT(*)", " AS k, COUNT(*)");
  }

  private static String readCurioScript() {
    try (InputStream input = Scenario.class.getResourceAsStream("/curio.sql")) {
      return new String(Objects.requireNonNull(input).readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns an endless source of this scenario's events. */
  Supplier<byte[]> createEventSource() {
    var keys = this == UNIFORM_KEYS ? EventSettings.Keys.UNIFORM : EventSettings.Keys.SKEWED;
    var settings = new EventSettings(keys, 1_000_000, this == EVENTS_OF_2_KB ? 1640 : 0, 0);
    RateProfile rates = RateProfile.burst(200_000, 3_000_000, 0, 60, 0);
    var generator = new EventGenerator(LoadSpec.of(Workload.COUNTS, 1, rates).withEvents(settings));
    var encoder = new EventEncoder(settings, EPOCH_MILLIS);

    var nextIndex = new AtomicLong(FIRST_BURST_EVENT);
    return () -> {
      long index = nextIndex.getAndIncrement();
      byte[] event = encoder.encodeEvent(generator.generateEvent(index));
      return rewriteEvent(new String(event, UTF_8), index).getBytes(UTF_8);
    };
  }

  private String rewriteEvent(String event, long index) {
    return switch (this) {
      case NESTED ->
          "{\"envelope\":{\"hops\":[{\"id\":1,\"ok\":true},{\"id\":2}],\"body\":" + event + "}}";
      case SHUFFLED, REORDERED -> {
        List<String> members =
            Arrays.asList(event.substring(2, event.length() - 1).split(",\"", -1));
        Collections.shuffle(
            members, new SplittableRandom(this == SHUFFLED ? index : index / BATCH_SIZE));
        yield "{\"" + String.join(",\"", members) + "}";
      }
      case INDENTED ->
          event
              .replace(",\"", ",\n  \"")
              .replace("\":", "\": ")
              .replace("{", "{\n  ")
              .replace("}", "\n}");
      case ESCAPES -> event.replace("/", "\\/").replace("Mozilla", "Mözilla 浏览器 \\u00e9");
      case INVALID -> event.substring(0, event.length() - 9);
      default -> event;
    };
  }

  /** Encodes events with the Kafka client, and groups the batches into tasks. */
  List<List<BatchRange>> createTasks(int eventCount, int eventsPerTask) {
    int batchSize = this == BATCHES_OF_10 ? 10 : BATCH_SIZE;
    Supplier<byte[]> events = createEventSource();
    List<List<BatchRange>> tasks = new ArrayList<>();
    for (int offset = 0; offset < eventCount; offset += batchSize) {
      if (offset % eventsPerTask == 0) {
        tasks.add(new ArrayList<>());
      }
      SimpleRecord[] records = new SimpleRecord[batchSize];
      Arrays.setAll(records, _ -> new SimpleRecord(EPOCH_MILLIS, events.get()));
      ByteBuffer batch = MemoryRecords.withRecords(getCompression(), records).buffer();
      ByteBuffer compact = ByteBuffer.allocate(batch.remaining()).put(batch).flip();
      tasks
          .getLast()
          .add(new BatchRange(compact, 0, offset, EPOCH_MILLIS, batchSize, 0, batchSize, null));
    }
    return tasks;
  }

  private Compression getCompression() {
    return switch (this) {
      case UNCOMPRESSED -> Compression.NONE;
      case LZ4 -> Compression.lz4().build();
      case SNAPPY -> Compression.snappy().build();
      case GZIP -> Compression.gzip().build();
      default -> Compression.zstd().build();
    };
  }
}
