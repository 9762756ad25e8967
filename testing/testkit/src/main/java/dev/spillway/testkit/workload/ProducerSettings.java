package dev.spillway.testkit.workload;

/**
 * How events are sent. Producer {@code p} sends the events with index modulo count equal to p.
 *
 * @param stopsAtEnd whether the events that are still waiting for their producer at the end of the
 *     schedule are left unsent, which bounds the duration of an overload run
 */
public record ProducerSettings(
    int count,
    Protocol protocol,
    Compression compression,
    Partitioning partitioning,
    int lingerMillis,
    boolean stopsAtEnd) {

  /** The ingest protocol. Results are always read with the Kafka protocol. */
  public enum Protocol {
    KAFKA,
    HTTP,
    /** The Kafka protocol, with batches that are compressed once and sent repeatedly. */
    PRE_ENCODED
  }

  /** The codec of a batch or a request body. */
  public enum Compression {
    NONE,
    GZIP,
    SNAPPY,
    LZ4,
    ZSTD
  }

  /** How a Kafka producer chooses the partition. */
  public enum Partitioning {
    /** No record key: the client's default partitioner. */
    STICKY,
    /** The viewer id is the record key. */
    KEYED,
    /** As {@link #KEYED}, but all even viewer ids share one key, and so one partition. */
    HOT_KEY,
    /** Producer {@code p} uses only partition {@code p} modulo the partition count. */
    FIXED
  }

  public ProducerSettings {
    EventSettings.checkRange("the producer count", count, 1, 100_000);
    EventSettings.checkRange("lingerMillis", lingerMillis, 0, 60_000);
    if (protocol == Protocol.HTTP
        && (compression == Compression.SNAPPY || compression == Compression.LZ4)) {
      throw new IllegalArgumentException(
          "compression must be NONE, GZIP or ZSTD for HTTP, got " + compression);
    }
  }

  /** Returns the settings of the main job: zstd, no record key and a linger of 20 ms. */
  public static ProducerSettings of(int count, Protocol protocol) {
    return new ProducerSettings(count, protocol, Compression.ZSTD, Partitioning.STICKY, 20, false);
  }
}
