package dev.spillway.testkit.workload;

/** Everything that determines the events of a run and their schedule. */
public record LoadSpec(
    Workload workload,
    long seed,
    RateProfile rates,
    EventSettings events,
    ProducerSettings producers) {

  /** Returns a specification with the default events and four Kafka producers. */
  public static LoadSpec of(Workload workload, long seed, RateProfile rates) {
    return new LoadSpec(
        workload,
        seed,
        rates,
        EventSettings.DEFAULT,
        ProducerSettings.of(4, ProducerSettings.Protocol.KAFKA));
  }

  public LoadSpec withEvents(EventSettings settings) {
    return new LoadSpec(workload, seed, rates, settings, producers);
  }

  public LoadSpec withProducers(ProducerSettings settings) {
    return new LoadSpec(workload, seed, rates, events, settings);
  }
}
