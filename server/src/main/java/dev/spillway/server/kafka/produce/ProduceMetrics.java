package dev.spillway.server.kafka.produce;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.apache.kafka.common.protocol.Errors;

/** Counts produced batches by error code. Clients hide retriable errors from applications. */
final class ProduceMetrics {
  private final Counter batches;
  private final CounterDataPoint acknowledgedBatches;
  private final Counter throttledRequests;

  ProduceMetrics(PrometheusRegistry registry) {
    batches =
        Counter.builder()
            .name("spillway_kafka_produced_batches_total")
            .help(
                "Batches from Kafka producers, by the error code of the response, or SEQUENCE_GAP")
            .labelNames("error")
            .withoutExemplars()
            .register(registry);
    acknowledgedBatches = batches.labelValues(Errors.NONE.name());
    throttledRequests =
        Counter.builder()
            .name("spillway_kafka_throttled_requests_total")
            .help("Produce responses that asked the producer to pause")
            .withoutExemplars()
            .register(registry);
  }

  void countThrottle(int throttleMillis) {
    if (throttleMillis > 0) {
      throttledRequests.inc();
    }
  }

  /** A gap has the error code of a refusal, but says nothing about capacity. */
  void countSequenceGap() {
    batches.labelValues("SEQUENCE_GAP").inc();
  }

  void countBatch(Errors error) {
    (error == Errors.NONE ? acknowledgedBatches : batches.labelValues(error.name())).inc();
  }
}
