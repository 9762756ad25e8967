package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Assignment;
import dev.spillway.dataflow.exchange.Backoff;
import dev.spillway.dataflow.exchange.ContributionId;
import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.exchange.Outbox;
import dev.spillway.dataflow.exchange.Source;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.stage.Stage;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.window.PendingStage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Decides when one merge asks for what it lacks, and whom. A unit is hedged, by asking other nodes
 * for its shards, when it is late compared with the other units and with earlier windows.
 */
final class SourceRequests {
  /** Longer than a healthy push needs, so that a source is asked for only after a loss. */
  private static final long FIRST_RETRY_MILLIS = 100;

  private static final long MIN_HEDGE_DELAY_MILLIS = 25;

  /**
   * After a failover, the held input fills the links, and a backup or an acknowledgement can take
   * this long. Each further computation of a shard adds to that. See journal/recomputation.md.
   */
  private static final long FAILOVER_TIMEOUT_MILLIS = 250;

  /** A slice that ends long before its window is hedged later, by at most this. */
  private static final long MAX_EARLY_SLICE_DELAY_MILLIS = 200;

  /** A unit that is missing for this long is hedged even if most others are missing too. */
  private static final long STRAGGLER_TIMEOUT_MILLIS = 1000;

  /** Nodes that restart together register within this time, and each one moves the shards. */
  private static final long REGISTRATION_SPREAD_MILLIS = 100;

  /** Starting nodes suspect different peers, and would have each shard computed several times. */
  private static final long START_UP_MILLIS = 1000;

  private final NodeContext context;
  private final Outbox outbox;
  private final MergeHistory history;
  private final MergeTarget target;
  private final PendingStage stage;
  private final Map<Source, Wait> waits = new HashMap<>();
  private final Map<Source, Request> requests = new HashMap<>();

  private static final class Wait {
    final long startMillis;
    boolean isPushExpected;
    long hedgeMillis = Long.MAX_VALUE;

    Wait(long startMillis, boolean isPushExpected) {
      this.startMillis = startMillis;
      this.isPushExpected = isPushExpected;
    }
  }

  private static final class Request {
    final Member producer;
    final int attempt;
    final Backoff backoff;
    boolean isAcknowledged;

    Request(Member producer, int attempt, Backoff backoff) {
      this.producer = producer;
      this.attempt = attempt;
      this.backoff = backoff;
    }
  }

  /** Sends a request for a source to a node. */
  interface Sender {
    void request(int nodeId, Source source);
  }

  SourceRequests(
      NodeContext context,
      Outbox outbox,
      MergeHistory history,
      MergeTarget target,
      PendingStage stage) {
    this.context = context;
    this.outbox = outbox;
    this.history = history;
    this.target = target;
    this.stage = stage;
  }

  /** Starts to wait for a whole unit or for the output of an earlier merge. */
  void add(Source source, boolean isPushExpected) {
    waits.put(source, new Wait(context.getMonotonicMillis(), isPushExpected));
  }

  /** Returns the time since {@code source} was added. */
  long getWaitMillis(Source source) {
    return context.getMonotonicMillis() - Objects.requireNonNull(waits.get(source)).startMillis;
  }

  /** Makes the request for a source due at once, because its contribution was dropped. */
  void repeat(Source source) {
    requests.remove(source);
    Wait wait = waits.get(source);
    if (wait != null) {
      wait.isPushExpected = false;
    }
  }

  /** Starts all requests again, because the membership has changed. */
  void reset() {
    requests.clear();
  }

  void acknowledge(int nodeId, Source source) {
    Request request = requests.get(source);
    if (request != null && request.producer.nodeId() == nodeId) {
      request.isAcknowledged = true;
    }
  }

  /** Sends the requests that are due. */
  void poll(Collection<SourceTracker.Gap> gaps, Sender sender) {
    Assignment assignment = new Assignment(context.getState());
    for (SourceTracker.Gap gap : gaps) {
      Wait wait = Objects.requireNonNull(waits.get(gap.source));
      boolean isOverdue = !wait.isPushExpected || getWaitMillis(gap.source) >= FIRST_RETRY_MILLIS;
      switch (gap.source) {
        case Source.StageOutput(int stageIndex, int group) -> {
          PendingStage upstream = stage.getInterval().getStages().get(stageIndex);
          if (isOverdue) {
            request(gap.source, () -> assignment.listOutputProducers(upstream, group), sender);
          }
        }
        case Source.UnitPart unit -> {
          boolean acceptsWhole = gap.acceptsWholeUnit() && target.generation() == 0;
          boolean isLocal = acceptsWhole && outbox.contains(new ContributionId(target, unit));
          Optional<Member> origin = context.getMembership().findByIncarnation(unit.incarnation());
          Optional<Member> holder =
              isLocal ? context.getMembership().findByNodeId(context.getNodeId()) : origin;
          if (acceptsWhole && isOverdue && holder.isPresent()) {
            request(unit, () -> List.of(holder.get()), sender);
          }
          if (!acceptsWhole || (!isLocal && isHedgeDue(gap, wait, origin, gaps))) {
            gap.streamMissingShards()
                .mapToObj(unit::withShard)
                .forEach(
                    shard -> request(shard, () -> assignment.listShardProducers(shard), sender));
          }
        }
      }
    }
  }

  private boolean isHedgeDue(
      SourceTracker.Gap gap,
      Wait wait,
      Optional<Member> origin,
      Collection<SourceTracker.Gap> gaps) {
    long waitMillis = getWaitMillis(gap.source);
    if (!wait.isPushExpected && waitMillis < FAILOVER_TIMEOUT_MILLIS && hasCopy(gap, gaps)) {
      return false;
    }
    if (origin.filter(Member::isResponsive).isEmpty()) {
      return (wait.isPushExpected || waitMillis >= MIN_HEDGE_DELAY_MILLIS)
          && !context.hasRegisteredWithin(REGISTRATION_SPREAD_MILLIS);
    }
    if (history.isSuspected(origin.get())) {
      return true;
    }
    if (wait.hedgeMillis == Long.MAX_VALUE
        && (waitMillis >= STRAGGLER_TIMEOUT_MILLIS || isStraggler(gap, gaps))) {
      long leadMillis = stage.getInterval().getWindow().getCloseMillis() - gap.sliceEndMillis;
      long expectedMillis = Math.max(waitMillis, history.getTypicalWaitMillis(target.outputId()));
      wait.hedgeMillis =
          wait.startMillis
              + Math.max(waitMillis + MIN_HEDGE_DELAY_MILLIS, expectedMillis * 3 / 2)
              + Math.min(leadMillis / 3, MAX_EARLY_SLICE_DELAY_MILLIS);
    }
    return context.getMonotonicMillis() >= wait.hedgeMillis;
  }

  /**
   * Returns whether the unit has been computed and delivered, so that a new or a hedged merge can
   * get it from its origin or a backup, or need not finish. Two failed nodes may have lost it.
   */
  private boolean hasCopy(SourceTracker.Gap gap, Collection<SourceTracker.Gap> gaps) {
    return gap.source instanceof Source.UnitPart unit
        && history.wasDelivered(unit)
        && (!hasFailedOrigin(unit)
            || gaps.stream()
                .noneMatch(
                    other ->
                        other.source instanceof Source.UnitPart part
                            && part.incarnation() != unit.incarnation()
                            && hasFailedOrigin(part)));
  }

  private boolean hasFailedOrigin(Source.UnitPart part) {
    return context
        .getMembership()
        .findByIncarnation(part.incarnation())
        .filter(Member::isResponsive)
        .isEmpty();
  }

  /**
   * Returns whether at most a quarter of the nodes owe their unit of the same slice. Otherwise the
   * cluster or this node is slow. A group of origins has too few units to tell.
   */
  private boolean isStraggler(SourceTracker.Gap gap, Collection<SourceTracker.Gap> gaps) {
    long missingCount =
        gaps.stream().filter(other -> other.sliceEndMillis == gap.sliceEndMillis).count();
    return stage.getDefinition().getSpread() != Stage.Spread.BY_ORIGIN
        && missingCount <= Math.max(1, context.getMembership().getLiveMembers().size() / 4);
  }

  /** Repeats a request while its producer acknowledges it, and otherwise asks the next node. */
  private void request(Source source, Supplier<List<Member>> producers, Sender sender) {
    long nowMillis = context.getMonotonicMillis();
    Request request = requests.get(source);
    if (request == null
        && source instanceof Source.UnitPart part
        && part.isShard()
        && hasFailedOrigin(part)) {
      // No node declines a recomputation, so all owners must ask the same one.
      request =
          new Request(
              producers.get().getFirst(), 0, new Backoff(nowMillis, FAILOVER_TIMEOUT_MILLIS));
    } else if (request == null) {
      request = assign(producers.get(), 0, new Backoff(nowMillis, FIRST_RETRY_MILLIS));
    } else if (!request.backoff.tryRetry(nowMillis)) {
      return;
    } else if (!request.isAcknowledged) {
      request = assign(producers.get(), request.attempt + 1, request.backoff);
    }
    request.isAcknowledged = false;
    requests.put(source, request);
    sender.request(request.producer.nodeId(), source);
  }

  private Request assign(List<Member> producers, int attempt, Backoff backoff) {
    List<Member> ordered = new ArrayList<>(producers);
    if (attempt > 0 || !context.hasRegisteredWithin(START_UP_MILLIS)) {
      ordered.sort(Comparator.comparing(history::isSuspected));
    }
    return new Request(ordered.get(attempt % ordered.size()), attempt, backoff);
  }
}
