package dev.spillway.server.node;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.SequencerState;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an administrative request that has waited on this node, and whose client may have given up,
 * from overriding a change that another request has made meanwhile. Once its command is proposed, a
 * version in the command does the same. Main loop only.
 */
final class RequestOrder {
  static final long OBSERVATION_INTERVAL_MILLIS = 100;

  /** Requests within this time of each other are concurrent, and may apply in any order. */
  private static final long MAX_DELAY_MILLIS = 1_000;

  /** After a stall this long, a script also yields to one that has only restated a definition. */
  private static final long LONG_STALL_MILLIS = 3_000;

  /** What this node knew at the earliest time at which a request can have reached its host. */
  record Arrival(
      long monotonicMillis,
      long catalogVersion,
      Catalog catalog,
      Map<String, Long> revisionsBySubject) {}

  private final LongSupplier monotonicMillis;
  private @Nullable Arrival latest;
  private @Nullable Arrival beforeStall;
  private long stallEndMillis;
  private long longStallEndMillis = Long.MIN_VALUE;

  RequestOrder(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  /**
   * Returns the arrival of a request that starts now. Just after a stall of the process, it may
   * have been in a socket since the stall began. Call it also at each observation interval.
   */
  Arrival observeState(SequencerState state) {
    long nowMillis = monotonicMillis.getAsLong();
    if (latest != null && nowMillis - latest.monotonicMillis > MAX_DELAY_MILLIS) {
      beforeStall = beforeStall == null ? latest : beforeStall;
      stallEndMillis = nowMillis;
      if (nowMillis - latest.monotonicMillis > LONG_STALL_MILLIS) {
        longStallEndMillis = nowMillis;
      }
    } else if (nowMillis - stallEndMillis > MAX_DELAY_MILLIS) {
      beforeStall = null;
    }
    latest =
        new Arrival(nowMillis, state.getCatalogVersion(), state.getCatalog(), state.getRevisions());
    return beforeStall == null ? latest : beforeStall;
  }

  /** Throws {@link UnavailableException} if a request must not change {@code subject} any more. */
  void checkRevision(Arrival arrival, String subject, long revision) {
    if (isDelayed(arrival) && arrival.revisionsBySubject.getOrDefault(subject, 0L) != revision) {
      throw createConflict(subject);
    }
  }

  /**
   * Returns the catalog whose definitions a script may change, for {@link #checkDisjointChanges}.
   * Throws {@link UnavailableException} if it may change none.
   */
  Catalog getKnownCatalog(Arrival arrival, SequencerState state) {
    if (arrival.monotonicMillis < longStallEndMillis
        && arrival.catalogVersion != state.getCatalogVersion()) {
      throw createConflict("the catalog");
    }
    return isDelayed(arrival) ? arrival.catalog : state.getCatalog();
  }

  private boolean isDelayed(Arrival arrival) {
    return monotonicMillis.getAsLong() - arrival.monotonicMillis > MAX_DELAY_MILLIS;
  }

  /**
   * Throws {@link UnavailableException} if a definition differs both between {@code known} and
   * {@code base}, and between {@code base} and {@code edited}.
   */
  static void checkDisjointChanges(Catalog known, Catalog base, Catalog edited) {
    List<Catalog> versions = List.of(known, base, edited);
    for (Catalog source : List.of(base, edited)) {
      for (TableDefinition table : source.tables()) {
        checkSingleChange(
            versions, "table " + table.name(), catalog -> catalog.findTable(table.name()));
      }
      for (ViewDefinition view : source.views()) {
        checkSingleChange(
            versions, "view " + view.name(), catalog -> catalog.findView(view.name()));
      }
      for (FunctionDefinition function : source.functions()) {
        checkSingleChange(
            versions,
            "function " + function.name(),
            catalog -> catalog.findFunction(function.name()));
      }
    }
  }

  private static void checkSingleChange(
      List<Catalog> versions, String subject, Function<Catalog, Object> lookup) {
    Object base = lookup.apply(versions.get(1));
    if (!base.equals(lookup.apply(versions.getLast()))
        && !base.equals(lookup.apply(versions.getFirst()))) {
      throw createConflict(subject);
    }
  }

  static UnavailableException createConflict(String subject) {
    return new UnavailableException(
        "the request was not applied: while it was delayed, another request changed " + subject);
  }
}
