package dev.spillway.testkit.workload;

import java.util.List;

/**
 * Everything that determines the events of a run, their schedule and the expected rows.
 *
 * @param extraViewNames the {@link ExtraView}s that are deployed beside the workload's views
 */
public record LoadSpec(
    Workload workload,
    List<String> extraViewNames,
    long seed,
    RateProfile rates,
    EventSettings events,
    ProducerSettings producers) {

  public LoadSpec {
    if (workload.hasOverlappingWindows()
        && producers.protocol() == ProducerSettings.Protocol.PRE_ENCODED) {
      throw new IllegalArgumentException(
          "the views of sellers.sql count distinct viewers, so their events cannot be pre-encoded");
    }
  }

  /** Returns a specification with the default events and four Kafka producers. */
  public static LoadSpec of(Workload workload, long seed, RateProfile rates) {
    return new LoadSpec(
        workload,
        List.of(),
        seed,
        rates,
        EventSettings.DEFAULT,
        ProducerSettings.of(4, ProducerSettings.Protocol.KAFKA));
  }

  public List<ExtraView> createExtraViews() {
    return extraViewNames.stream().distinct().map(ExtraView::forName).toList();
  }

  public LoadSpec withEvents(EventSettings settings) {
    return new LoadSpec(workload, extraViewNames, seed, rates, settings, producers);
  }

  public LoadSpec withProducers(ProducerSettings settings) {
    return new LoadSpec(workload, extraViewNames, seed, rates, events, settings);
  }
}
