package dev.spillway.simulator.checker;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.simulator.cluster.EventTimeView;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.workload.Batch;
import dev.spillway.simulator.workload.Batch.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the outages, lost nodes and refusals that the watermark had to wait for, from feature level
 * 2. An event that was on time at one of them must not be late if its writer returned in time.
 */
final class ProtectedEvents implements Checker {
  private static final long MIN_OUTAGE_MILLIS = 1200;
  private static final long UNKNOWN_WRITER_MILLIS = EventTimeView.IDLE_TIMEOUT_MILLIS;
  private static final long KNOWN_WRITER_MILLIS = UNKNOWN_WRITER_MILLIS * 7 / 2;

  /** By the time of the entry that shows a disruption, the time of the previous entry. */
  private final NavigableMap<Long, Long> startMillisByEnd = new TreeMap<>();

  private final Map<Event, NavigableSet<Long>> writerArrivalsByEvent = new HashMap<>();
  private final Map<Long, NavigableSet<Long>> arrivalsByProducerId = new HashMap<>();
  private List<Member> previousMembers = List.of();
  private long previousMillis;
  private boolean wasAtLevel2;
  private long forcedMillis;

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    ProducerKey key = batch.request().key();
    if (answer.isAcknowledged() && key.kind() != ProducerKey.Kind.KEYED) {
      NavigableSet<Long> arrivals =
          arrivalsByProducerId.computeIfAbsent(key.producerId(), _ -> new TreeSet<>());
      arrivals.add(answer.arrivalMillis());
      batch.events().stream()
          .filter(event -> event.timeMillis() != Event.NO_TIME)
          .forEach(event -> writerArrivalsByEvent.put(event, arrivals));
    }
  }

  @Override
  public void onNewState(SequencerState state) {
    Optional<Watermark> watermark = state.getWindows().findWatermark(Schema.TABLE_ID);
    if (wasAtLevel2 && !state.getWindows().getEventSteps().isEmpty() && isDisrupted(state)) {
      startMillisByEnd.putIfAbsent(state.getTimeMillis(), previousMillis);
    }
    forcedMillis = watermark.map(Watermark::getForcedMillis).orElse(0L);
    wasAtLevel2 = watermark.filter(found -> !found.isAtLevel1()).isPresent();
    previousMillis = state.getTimeMillis();
    previousMembers = state.getMembership().getResponsiveMembers();
  }

  private boolean isDisrupted(SequencerState state) {
    return state.getTimeMillis() - previousMillis > MIN_OUTAGE_MILLIS
        || previousMembers.stream()
            .anyMatch(
                member ->
                    !member.isDraining() && !state.getMembership().isResponsive(member.nodeId()))
        || state.getNodes().getReports().stream()
            .flatMap(report -> report.refusals().stream())
            .anyMatch(refusal -> refusal.tableId() == Schema.TABLE_ID);
  }

  /**
   * Returns the start of the first disruption for which the watermark still had to wait when {@code
   * event} arrived.
   */
  Optional<Long> findDisruptionStart(Event event, long arrivalMillis) {
    long minEndMillis =
        Optional.ofNullable(writerArrivalsByEvent.get(event))
            .map(arrivals -> arrivals.lower(arrivalMillis))
            .filter(lastMillis -> arrivalMillis - lastMillis < KNOWN_WRITER_MILLIS)
            .stream()
            .reduce(arrivalMillis - UNKNOWN_WRITER_MILLIS, Math::min);
    return Optional.ofNullable(startMillisByEnd.higherEntry(Math.max(minEndMillis, forcedMillis)))
        .filter(disruption -> disruption.getKey() <= arrivalMillis)
        .map(Map.Entry::getValue);
  }
}
