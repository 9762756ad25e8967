package dev.spillway.cli.load;

import dev.spillway.testkit.workload.EventSettings;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.ProducerSettings;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define the events and their schedule. */
final class SpecOptions {
  private static final int PLAIN_EVENT_BYTES = 400;
  private static final int BURST_FACTOR = 15;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description =
          "counts (curio.sql; the default), fraud (with fraud.sql), sellers (with sellers.sql),"
              + " all, or one view of sellers.sql: bestsellers, seller_totals or category_stats.")
  private Workload workload = Workload.COUNTS;

  @Option(
      names = "--extra-views",
      split = ",",
      paramLabel = "NAME",
      description = "Deployed views to read, time and check beside those of the workload.")
  private List<String> extraViewNames = new ArrayList<>();

  @Option(names = "--seed", paramLabel = "N", description = "Default: a new one for each run.")
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(
      names = "--base-rate",
      paramLabel = "N",
      description = "Events per second outside the burst (default: ${DEFAULT-VALUE}).")
  private long baseRate = 40_000;

  @Option(
      names = "--burst-rate",
      paramLabel = "N",
      description = "Events per second in the burst (default: 15 times the base rate).")
  private @Nullable Long burstRate;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description =
          "Time at the base rate that is checked but not timed (default: ${DEFAULT-VALUE}).")
  private double warmUpSeconds = 10;

  @Option(
      names = "--lead",
      paramLabel = "SECONDS",
      description = "Time at the base rate after the warm-up (default: ${DEFAULT-VALUE}).")
  private double leadSeconds = 20;

  @Option(
      names = "--ramp",
      paramLabel = "SECONDS",
      description = "Time to reach the burst rate; 0 is a step (default: ${DEFAULT-VALUE}).")
  private double rampSeconds = 2;

  @Option(
      names = "--hold",
      paramLabel = "SECONDS",
      description = "Time at the burst rate (default: ${DEFAULT-VALUE}).")
  private double holdSeconds = 60;

  @Option(
      names = "--tail",
      paramLabel = "SECONDS",
      description = "Time at the base rate after each burst (default: ${DEFAULT-VALUE}).")
  private double tailSeconds = 30;

  @Option(
      names = "--bursts",
      paramLabel = "N",
      description = "Number of bursts; 0 ends the run after the lead (default: ${DEFAULT-VALUE}).")
  private int burstCount = 1;

  @Option(names = "--keys", paramLabel = "NAME", description = "skewed (the default) or uniform.")
  private EventSettings.Keys keys = EventSettings.Keys.SKEWED;

  @Option(
      names = "--products",
      paramLabel = "N",
      description = "Number of distinct products (default: ${DEFAULT-VALUE}).")
  private int productCount = EventSettings.DEFAULT.productCount();

  @Option(
      names = "--event-bytes",
      paramLabel = "N",
      description = "Approximate size of an event, at least 400 (default: ${DEFAULT-VALUE}).")
  private int eventBytes = PLAIN_EVENT_BYTES;

  @Option(
      names = "--shape",
      paramLabel = "NAME",
      description = "flat (the default) or nested (the members are in envelope.body).")
  private EventSettings.Shape shape = EventSettings.Shape.FLAT;

  @Option(
      names = "--bad-record-interval",
      paramLabel = "N",
      description = "Makes one of N records invalid and checks its dead letter.")
  private int badRecordInterval;

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "Number of producers over all generators (default: ${DEFAULT-VALUE}).")
  private int producerCount = 50;

  @Option(
      names = "--protocol",
      paramLabel = "NAME",
      description =
          "kafka (the default), http, or pre_encoded (Kafka batches that are compressed once and sent repeatedly, for high rates).")
  private ProducerSettings.Protocol protocol = ProducerSettings.Protocol.KAFKA;

  @Option(
      names = "--compression",
      paramLabel = "NAME",
      description = "zstd (the default), lz4, snappy, gzip or none.")
  private ProducerSettings.Compression compression = ProducerSettings.Compression.ZSTD;

  @Option(
      names = "--partitioning",
      paramLabel = "NAME",
      description =
          "sticky (no record key; the default), keyed (by viewer), hot_key (half of the"
              + " records share one key) or fixed (one partition per"
              + " producer).")
  private ProducerSettings.Partitioning partitioning = ProducerSettings.Partitioning.STICKY;

  @Option(
      names = "--linger-ms",
      paramLabel = "N",
      description = "How long a producer fills a batch (default: ${DEFAULT-VALUE}).")
  private int lingerMillis = 20;

  @Option(
      names = "--stop-at-end",
      description =
          "For overload runs: events that no producer has taken 1 s after the end of the schedule"
              + " are not sent, and count with a lower bound of their delay.")
  private boolean stopsAtEnd;

  LoadSpec toSpec() {
    if (eventBytes < PLAIN_EVENT_BYTES) {
      throw new IllegalArgumentException(
          "--event-bytes must be at least " + PLAIN_EVENT_BYTES + ", got " + eventBytes);
    }
    return new LoadSpec(
        workload,
        extraViewNames,
        seed,
        new RateProfile(
            (double) baseRate,
            (double) (burstRate == null ? BURST_FACTOR * baseRate : burstRate),
            warmUpSeconds,
            leadSeconds,
            rampSeconds,
            holdSeconds,
            tailSeconds,
            burstCount),
        new EventSettings(
            keys, productCount, eventBytes - PLAIN_EVENT_BYTES, badRecordInterval, shape),
        new ProducerSettings(
            producerCount, protocol, compression, partitioning, lingerMillis, stopsAtEnd));
  }
}
