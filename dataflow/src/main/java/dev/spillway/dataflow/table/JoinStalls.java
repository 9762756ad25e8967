package dev.spillway.dataflow.table;

import dev.spillway.engine.mirror.MirrorPosition;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Stall;
import dev.spillway.log.state.window.TableLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds the keyed tables whose rows this node has lacked for seconds. The views that join them then
 * become {@link dev.spillway.log.state.WaitingViews}, so that their events are still accepted for
 * the other views. Main loop only.
 */
public final class JoinStalls {
  /** Exceeds the lag of a table during a bulk load, and the time in which a mirror is loaded. */
  private static final long MIN_STALL_MILLIS = 6_000;

  private static final String LATE_REASON =
      "it joins table %s, whose rows are behind, unavailable or still loading";
  private static final String STORAGE_REASON =
      "the node cannot store the columns that it joins of table %s; see the node's log";

  private final TableReader reader;
  private final MirrorFeed mirrors;

  /** Since when each mirror has lacked the current version, by name. */
  private Map<String, Long> lateMillisByName = Map.of();

  public JoinStalls(TableReader reader, MirrorFeed mirrors) {
    this.reader = reader;
    this.mirrors = mirrors;
  }

  /** Call it several times a second. {@code nowMillis} is monotonic. */
  public List<Stall> listStalls(SequencerState state, long nowMillis) {
    Map<Integer, String> reasonsByTableId = new TreeMap<>();
    reader
        .listTableIdsOfReads(state.getTimeMillis() - MIN_STALL_MILLIS)
        .forEach(tableId -> reasonsByTableId.put(tableId, LATE_REASON));
    Map<String, Long> lateMillis = new HashMap<>();
    for (var projection : mirrors.listLateProjections()) {
      long sinceMillis = lateMillisByName.getOrDefault(projection.name(), nowMillis);
      lateMillis.put(projection.name(), sinceMillis);
      if (nowMillis - sinceMillis >= MIN_STALL_MILLIS) {
        boolean hasFailed =
            mirrors.getLocalPosition(projection.name()).equals(MirrorPosition.FAILED);
        reasonsByTableId.put(projection.tableId(), hasFailed ? STORAGE_REASON : LATE_REASON);
      }
    }
    lateMillisByName = lateMillis;
    List<Stall> stalls = new ArrayList<>();
    reasonsByTableId.forEach(
        (tableId, reason) ->
            state
                .getWindows()
                .findTableLog(tableId)
                .map(TableLog::getName)
                .map(
                    name ->
                        new Stall(
                            Stall.Cause.JOINED_TABLE,
                            state.getWindows().listJoiningViewIds(tableId),
                            reason.formatted(name),
                            Optional.empty()))
                .ifPresent(stalls::add));
    return stalls;
  }
}
