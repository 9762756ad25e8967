package dev.spillway.server.kafka.produce;

import dev.spillway.log.state.ProducerKey;
import dev.spillway.server.kafka.wire.ClientSession;

/**
 * What a client may change when it sends records again. It decides how a batch is answered that
 * repeats stored sequences and cannot be compared. See journal/producer-retries.md.
 */
enum RetryBehavior {
  /** The Java client, librdkafka and franz-go resend the same bytes, or parts of a split batch. */
  SAME_BYTES,

  /** Each record keeps its sequence, but may get another batch and create time, as in sarama. */
  SAME_SEQUENCES,

  /** Any other client. A sequence may name other records, as after a concurrent send of kafkajs. */
  UNKNOWN;

  static RetryBehavior identify(ClientSession session, ProducerKey key) {
    String name = session.getSoftwareName();
    if (session.isJavaClient() || name.equals("kgo") || session.isLibrdkafka()) {
      return SAME_BYTES;
    }
    // After an epoch bump, sarama sends queued records with their old sequences and the new epoch.
    return name.equals("sarama") && key.epoch() == 0 ? SAME_SEQUENCES : UNKNOWN;
  }
}
